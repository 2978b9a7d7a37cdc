package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole clusters, as processes that are killed or frozen around their commits. */
class KillsTest {
  @TempDir Path folder;
  private Lake lake;
  private final List<Process> processes = new ArrayList<>();

  @BeforeEach
  void create() {
    lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE);
    Pipeline.create(lake);
  }

  @AfterEach
  void stop() throws Exception {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    lake.close();
  }

  /** Starts the job from its latest checkpoint, and waits until it saves rows of its own. */
  private Process start(int parallelism) throws Exception {
    var arguments =
        new ArrayList<>(
            List.of(
                Pipeline.class.getName(),
                folder.resolve("lake").toString(),
                folder.resolve("checkpoints").toString(),
                "" + parallelism));
    latestCheckpoint().ifPresent(it -> arguments.add(it.toString()));
    long version = lake.table("events").version();
    File log = folder.resolve("log-" + processes.size()).toFile();
    Process process = Fixtures.java(arguments.toArray(String[]::new)).redirectOutput(log).start();
    processes.add(process);
    Fixtures.await(
        "commits",
        () -> {
          assertThat(process.isAlive()).as(() -> contentOf(log)).isTrue();
          Pipeline.check(lake);
          return lake.table("events").version() >= version + 3;
        });
    return process;
  }

  /** Flink gives a checkpoint's metadata its name as the last step of completing it. */
  private Optional<Path> latestCheckpoint() {
    return list(folder.resolve("checkpoints").toFile())
        .flatMap(KillsTest::list)
        .filter(it -> new File(it, "_metadata").exists())
        .max(Comparator.comparing(it -> Long.parseLong(it.getName().substring("chk-".length()))))
        .map(File::toPath);
  }

  private static Stream<File> list(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
  }

  private static void spinUntilChanged(Supplier<Object> watched) {
    Object first = watched.get();
    while (first.equals(watched.get()) && !Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }

  @Test
  void killedBeforeDuringAndAfterCommits() throws Exception {
    Table events = lake.table("events");
    for (int round = 0; round < 3; round++) {
      Process process = start(1 + round);
      spinUntilChanged(round < 2 ? this::latestCheckpoint : events::version);
      Thread.sleep(round == 1 ? ThreadLocalRandom.current().nextInt(5, 40) : 0);
      process.destroyForcibly().waitFor();
      Pipeline.check(lake);
    }
    start(2);
  }

  @Test
  void zombiesAreRefused() throws Exception {
    Process zombie = start(2);
    spinUntilChanged(this::latestCheckpoint);
    Fixtures.signal("STOP", zombie);
    final Process successor = start(3);
    Fixtures.signal("CONT", zombie);
    Fixtures.await(
        "the zombie's end",
        () -> {
          Pipeline.check(lake);
          return !zombie.isAlive();
        });
    assertThat(folder.resolve("log-0")).content().contains("is older than the table");
    Pipeline.awaitMore(lake, 100);
    assertThat(successor.isAlive()).isTrue();
  }
}
