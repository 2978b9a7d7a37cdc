package dev.ledgerline.spark;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/**
 * The streams whose checkpoints are in tests/golden/connectors. They use only what every release
 * has. To add a release, run this with that release's classes and a new folder.
 */
final class GoldenQueries {
  private GoldenQueries() {}

  /** Runs each until it has read all that there is. */
  static void drain(SparkSession spark, Path folder) throws Exception {
    spark.conf().set("spark.sql.shuffle.partitions", 1);
    Dataset<Row> log = spark.readStream().table("log");
    drain(log, "append", "log_copy", folder);
    drain(log.groupBy("id").sum("kg").toDF("id", "kg"), "update", "sums", folder);
    Dataset<Row> changes = spark.readStream().table("lake.default.log.changes");
    drain(changes.select("id", "kg"), "append", "log_changes", folder);
  }

  private static void drain(Dataset<Row> rows, String mode, String table, Path folder)
      throws Exception {
    rows.writeStream()
        .outputMode(mode)
        .option("checkpointLocation", folder.resolve(table).toString())
        .trigger(Trigger.AvailableNow())
        .toTable(table)
        .awaitTermination();
  }

  /** Leaves a lake and three checkpoints. Two lack the end of their last batch, which is saved. */
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]).toAbsolutePath();
    try (Lake lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE);
        SparkSession spark = WithSpark.session(folder)) {
      Table log = lake.createTable("log", Fixtures.PAIRS);
      lake.createTable("log_copy", Fixtures.PAIRS);
      lake.createTable("log_changes", Fixtures.PAIRS);
      lake.createTable("sums", Fixtures.PAIRS, Fixtures.KEYED);
      for (long kg : List.of(1L, 10L)) {
        WithSpark.write(log::append, 1, kg, 2, 2 * kg);
        drain(spark, folder);
      }
      for (String table : List.of("log_copy", "sums")) {
        Files.delete(folder.resolve(table + "/commits/1"));
        Files.delete(folder.resolve(table + "/commits/.1.crc"));
      }
    }
  }
}
