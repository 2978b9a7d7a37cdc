package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Drivers in processes of their own, which copy a growing table while they are killed and frozen.
 */
class KillsTest {
  @TempDir Path folder;
  private final List<Process> drivers = new ArrayList<>();
  private int started;
  private long next;

  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]);
    try (SparkSession spark = WithSpark.session(folder)) {
      spark.table("a");
      if (System.in.read() < 0) {
        return;
      }
      spark
          .readStream()
          .table("a")
          .writeStream()
          .option("checkpointLocation", folder.resolve("checkpoint").toString())
          .toTable("b")
          .awaitTermination();
    }
  }

  @AfterEach
  void killAll() throws Exception {
    for (Process driver : drivers) {
      driver.destroyForcibly().waitFor();
    }
  }

  /** Spark takes most of the test's time to load, so the drivers do that side by side. */
  private void load() throws IOException {
    var log = folder.resolve("driver-" + drivers.size()).toFile();
    drivers.add(
        Fixtures.java(KillsTest.class.getName(), folder.toString()).redirectOutput(log).start());
  }

  /** Has the next driver start its query. */
  private Process start() throws IOException {
    Process driver = drivers.get(started++);
    try (var input = driver.getOutputStream()) {
      input.write(1);
    }
    return driver;
  }

  /** Adds a row, and returns the moment that the copy has it. */
  private void copyOne(Table source, Table copy) throws Exception {
    WithSpark.write(source::append, ++next, 1);
    Fixtures.await("row " + next, () -> copy.latest().scan().count() >= next);
  }

  /** Adds a row, and returns the moment that its batch has begun. */
  private void beginOne(Table source) throws Exception {
    var offsets = folder.resolve("checkpoint/offsets").toFile();
    int begun = offsets.list((parent, name) -> name.matches("\\d+")).length;
    WithSpark.write(source::append, ++next, 1);
    Fixtures.await("batch " + begun, () -> Files.exists(offsets.toPath().resolve("" + begun)));
  }

  @Test
  void noRowIsLostOrDoubled() throws Exception {
    try (Lake lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE)) {
      Table source = lake.createTable("a", Fixtures.PAIRS);
      Table copy = lake.createTable("b", Fixtures.PAIRS);
      for (int driver = 0; driver < 4; driver++) {
        load();
      }
      Process first = start();
      copyOne(source, copy);
      first.destroyForcibly().waitFor();

      Process zombie = start();
      copyOne(source, copy);
      beginOne(source);
      Fixtures.signal("STOP", zombie);

      Process third = start();
      copyOne(source, copy);
      copyOne(source, copy);
      Fixtures.signal("CONT", zombie);
      Fixtures.await("the zombie to fail", () -> !zombie.isAlive());
      copyOne(source, copy);
      beginOne(source);
      third.destroyForcibly().waitFor();

      start();
      copyOne(source, copy);
      killAll();
      assertThat(Fixtures.rows(copy)).isEqualTo(Fixtures.rows(source));
    }
  }
}
