package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.Rows;
import dev.ledgerline.Servers;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.arrow.memory.RootAllocator;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.util.ArrowUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A test with a lake in a folder, and a session of its own in the JVM's one Spark. */
abstract class WithSpark {
  @TempDir Path folder;
  Lake lake;
  SparkSession spark;

  static SparkSession session(Path folder) {
    SparkSession spark =
        SparkSession.builder()
            .master("local[3, 2]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", 3)
            .config("spark.sql.warehouse.dir", folder.resolve("warehouse").toString())
            .getOrCreate()
            .newSession();
    spark.conf().set("spark.sql.catalog.lake", LakeCatalog.class.getName());
    spark.conf().set("spark.sql.catalog.lake.uri", folder.resolve("lake").toString());
    spark.conf().set("spark.sql.defaultCatalog", "lake");
    SparkSession.setActiveSession(spark);
    return spark;
  }

  @BeforeEach
  void open() {
    // The drivers that run in other processes keep the default.
    System.setProperty("spark.serializer", "org.apache.spark.serializer.KryoSerializer");
    lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE);
    spark = session(folder);
  }

  @AfterEach
  void close() throws Exception {
    for (StreamingQuery query : spark.streams().active()) {
      query.stop();
    }
    new Address(folder.resolve("lake").toString(), LakeOptions.DEFAULT).lake().close();
    lake.close();
    Fixtures.await("Arrow's memory", () -> ArrowUtils.rootAllocator().getAllocatedMemory() == 0);
  }

  /** Each row as its values with spaces between them, sorted. */
  List<String> sql(String statement) {
    return rows(spark.sql(statement));
  }

  /** Leaves a write to be judged by its own inputs, whatever the test has looked at. */
  void forgetReads() {
    spark.sql("CALL lake.forget_reads()");
  }

  static List<String> rows(Dataset<Row> frame) {
    return frame.collectAsList().stream().map(it -> it.mkString(" ")).sorted().toList();
  }

  void refuses(String statement, String why) {
    assertThatThrownBy(() -> sql(statement), statement).hasStackTraceContaining(why);
  }

  Table table(String name, TableOptions options, long... pairs) {
    Table table = lake.createTable(name, Fixtures.PAIRS, options);
    if (pairs.length > 0) {
      write(table::append, pairs);
    }
    return table;
  }

  static void write(Consumer<Rows> how, long... pairs) {
    try (var allocator = new RootAllocator();
        var batch = Fixtures.pairs(allocator, pairs)) {
      how.accept(Rows.of(batch));
    }
  }

  private static final AtomicReference<Runnable> MEANWHILE = new AtomicReference<>();

  /**
   * Has the first task that calls {@code meanwhile(x)} do this, while its statement is under way.
   */
  void meanwhile(Runnable action) {
    MEANWHILE.set(action);
    UDF1<Long, Long> identity =
        value -> {
          Optional.ofNullable(MEANWHILE.getAndSet(null)).ifPresent(Runnable::run);
          return value;
        };
    spark.udf().register("meanwhile", identity, DataTypes.LongType);
  }

  /** Runs the command on the test's lake. */
  void command(String words) throws IOException {
    var arguments = new ArrayList<>(List.of(words.split(" ")));
    arguments.add("--lake=" + folder.resolve("lake"));
    Servers.command(arguments.toArray(String[]::new));
  }
}
