package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.apache.spark.api.java.function.FlatMapGroupsWithStateFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.GroupStateTimeout;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams into a table with a key, whose rows have no order. */
class UnorderedTest extends WithSpark {
  private static final String REFUSAL = "two different rows";

  private StreamingQuery drain(Dataset<Row> rows, String mode, String checkpoint) throws Exception {
    StreamingQuery query =
        rows.writeStream()
            .outputMode(mode)
            .option("checkpointLocation", folder.resolve(checkpoint).toString())
            .trigger(Trigger.AvailableNow())
            .toTable("b");
    query.awaitTermination();
    return query;
  }

  private void drainThrough(String step) throws Exception {
    Dataset<Row> rows = spark.readStream().table("a");
    FlatMapGroupsWithStateFunction<Long, Row, Long, Row> passOn = (kg, group, state) -> group;
    Dataset<Row> unordered =
        switch (step) {
          case "join" -> rows.join(spark.readStream().table("a").select("kg"), "kg");
          case "limit" -> rows.limit(99);
          case "aggregate" -> rows.groupBy("kg", "id").count().drop("count");
          default ->
              rows.groupByKey((MapFunction<Row, Long>) it -> it.getLong(1), Encoders.LONG())
                  .flatMapGroupsWithState(
                      passOn,
                      OutputMode.Append(),
                      Encoders.LONG(),
                      Encoders.row(rows.schema()),
                      GroupStateTimeout.NoTimeout());
        };
    drain(unordered, step.equals("aggregate") ? "update" : "append", "live");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "aggregate", "state", "limit"})
  void onlyABatchThatGivesAKeyTwoDifferentRowsFails(String step) throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10, 2, 20, 1, 10);
    Table target = table("b", Fixtures.KEYED);
    drainThrough(step);
    write(source::append, 1, 11, 3, 30);
    drainThrough(step);
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20", "3 30");
    write(source::append, 2, 21, 4, 40, 2, 22);
    assertThatThrownBy(() -> drainThrough(step)).hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20", "3 30");
  }

  private Dataset<Row> splitAndJoined(String how) {
    Dataset<Row> rows = spark.readStream().table("a");
    Dataset<Row> again = how.equals("read twice") ? spark.readStream().table("a") : rows;
    Dataset<Row> both = rows.where("kg % 100 > 50").union(again.where("kg % 100 <= 50"));
    return switch (how) {
      case "shuffled" -> both.repartition(3).dropDuplicates("kg").observe("seen", count("id"));
      case "joined" -> spark.range(999).toDF("kg").hint("merge").join(both, "kg");
      case "nested" -> both.repartition(2).union(rows.where("id < 0"));
      default -> both;
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "read twice", "shuffled", "joined", "nested"})
  void onlyBranchesThatEndInDifferentRowsOfAKeyFail(String how) throws Exception {
    Table source = table("a", TableOptions.DEFAULT);
    for (long kg = 500; kg >= 0; kg -= 100) {
      write(source::append, 1, kg + 11, 2, kg + 61, 1, kg + 10, 2, kg + 60);
    }
    Table target = table("b", Fixtures.KEYED);
    drain(splitAndJoined(how), "append", "live");
    assertThat(Fixtures.rows(target)).containsExactly("1 10", "2 60");
    write(source::append, 1, 70);
    drain(splitAndJoined(how), "append", "live");
    write(source::append, 2, 20, 3, 30, 2, 80);
    assertThatThrownBy(() -> drain(splitAndJoined(how), "append", "live"))
        .hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).containsExactly("1 70", "2 60");
  }

  @Test
  void soTheyDoIfTheirSourceIsNoLakes() throws Exception {
    Table target = table("b", Fixtures.KEYED);
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve("1.csv"), "1,10\n1,20\n");
    var reader = spark.readStream().schema("id LONG, kg LONG");
    Dataset<Row> split =
        reader
            .csv(files.toString())
            .where("kg > 15")
            .union(reader.csv(files.toString()).where("kg <= 15"));
    assertThatThrownBy(() -> drain(split, "append", "split")).hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).isEmpty();
  }

  @Test
  void branchesLoseNoRowIfTheStreamKeepsDuplicates() throws Exception {
    table("a", TableOptions.DEFAULT, 1, 10, 1, 20, 1, 60);
    Table target = table("b", Fixtures.KEYED);
    splitAndJoined("plain")
        .writeStream()
        .option("checkpointLocation", folder.resolve("live").toString())
        .option("onDuplicateKey", "keep")
        .trigger(Trigger.AvailableNow())
        .toTable("b")
        .awaitTermination();
    assertThat(Fixtures.rows(target)).containsExactly("1 10", "1 20", "1 60");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "shuffled", "map", "metadata", "union"})
  void theNewerFileWinsWhateverItsSize(String how) throws Exception {
    table("a", TableOptions.DEFAULT, 3, 30);
    Table target = table("b", Fixtures.KEYED);
    Path files = Files.createDirectory(folder.resolve("files"));
    long now = System.currentTimeMillis();
    List<String> texts = List.of("1,1\n3,30\n", "1,2\n2,999\n2,998\n2,997\n", "1,9\n1,3\n2,4\n");
    for (int at = 0; at < texts.size(); at++) {
      Path file = Files.writeString(files.resolve((9 - at) + ".csv"), texts.get(at));
      Files.setLastModifiedTime(file, FileTime.fromMillis(now - 60_000 + at * 1000));
    }
    Dataset<Row> rows = spark.readStream().schema("id LONG, kg LONG").csv(files.toString());
    drain(
        switch (how) {
          case "shuffled" -> rows.repartition(3).where("kg > 0");
          case "map" -> rows.map((MapFunction<Row, Row>) it -> it, Encoders.row(rows.schema()));
          case "metadata" -> rows.where("_metadata.file_size > 0");
          case "union" -> rows.union(spark.readStream().table("a"));
          default -> rows;
        },
        "append",
        "live");
    assertThat(Fixtures.rows(target)).containsExactly("1 3", "2 4", "3 30");
  }

  @Test
  void soItDoesAmongPartitionedParquetFiles() throws Exception {
    Table target = table("b", Fixtures.KEYED);
    String files = folder.resolve("files").toString();
    for (long kg : new long[] {5, 9, 7}) {
      spark
          .range(kg % 3 * 100 + 1)
          .selectExpr("named_struct('id', id, 'x', 0) AS box", kg + "L AS kg")
          .coalesce(1)
          .write()
          .mode("append")
          .partitionBy("kg")
          .parquet(files);
    }
    var rows = spark.readStream().schema("box STRUCT<id: LONG, x: INT>, kg LONG").parquet(files);
    drain(rows.selectExpr("box.id", "kg").where("id IN (0, 200)"), "append", "live");
    assertThat(Fixtures.rows(target)).containsExactly("0 7", "200 5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsKeepTheNamesOfTheirFiles(boolean observes) throws Exception {
    Table target = table("b", Fixtures.KEYED);
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve("7.csv"), "1\n");
    Files.writeString(files.resolve("8.csv"), "2\n");
    Dataset<Row> rows = spark.readStream().schema("id LONG").csv(files.toString());
    drain(
        (observes ? rows.observe("seen", count("id")) : rows)
            .selectExpr("id", "bigint(ascii(right(input_file_name(), 5)) - 48) AS kg"),
        "append",
        "live");
    assertThat(Fixtures.rows(target)).containsExactly("1 7", "2 8");
  }

  /** Spark puts partitions together by where they lie, and not by their order. */
  @Test
  void coalescingKeepsTheOrder() throws Exception {
    Table target = table("b", Fixtures.KEYED);
    Path files = Files.createDirectory(folder.resolve("files"));
    for (int kg = 10; kg < 40; kg++) {
      Path file = Files.writeString(files.resolve(kg + ".csv"), kg / 5 + "," + kg + "\n");
      Files.setLastModifiedTime(file, FileTime.fromMillis(System.currentTimeMillis()));
    }
    spark.conf().set("spark.sql.shuffle.partitions", 8);
    spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
    Dataset<Row> rows = spark.readStream().schema("id LONG, kg LONG").csv(files.toString());
    Dataset<Row> same = rows.map((MapFunction<Row, Row>) it -> it, Encoders.row(rows.schema()));
    drain(same.coalesce(2), "append", "live");
    assertThat(Fixtures.rows(target))
        .containsExactly("2 14", "3 19", "4 24", "5 29", "6 34", "7 39");
  }

  @Test
  void theLaterOfTwoSourcesWins() throws Exception {
    table("a", TableOptions.DEFAULT, 1, 10, 1, 11, 2, 20);
    Table target = table("b", Fixtures.KEYED);
    Path files = Files.createDirectory(folder.resolve("files"));
    Files.writeString(files.resolve("1.csv"), "2,22\n2,21\n");
    Dataset<Row> both =
        spark
            .readStream()
            .table("a")
            .union(spark.readStream().schema("id LONG, kg LONG").csv(files.toString()));
    drain(both, "append", "live");
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 21");
    // The folder has nothing for this batch.
    write(lake.table("a")::append, 1, 13, 1, 12);
    drain(both, "append", "live");
    assertThat(Fixtures.rows(target)).containsExactly("1 12", "2 21");
  }

  @Test
  void theRowsOfADoubledKeyHaveNoOrder() throws Exception {
    Table source = table("a", Fixtures.KEYED, 1, 10, 2, 20);
    write(source::append, 1, 11);
    Table target = table("b", Fixtures.KEYED);
    Dataset<Row> rows = spark.readStream().table("a");
    assertThatThrownBy(() -> drain(rows, "append", "all")).hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).isEmpty();
    drain(rows.where("kg > 10"), "append", "some");
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"union", "observe"})
  void puttingRowsInOrderRunsNoStepTwice(String step) throws Exception {
    Table source = table("a", TableOptions.DEFAULT);
    for (long kg = 0; kg < 12; kg += 2) {
      write(source::append, 1, kg, 1, kg + 1);
    }
    Table target = table("b", Fixtures.KEYED);
    Dataset<Row> distinct = spark.readStream().table("a").dropDuplicates("kg");
    Dataset<Row> rows =
        step.equals("union")
            ? distinct.union(spark.readStream().table("a").where("id < 0"))
            : distinct.observe("seen", count("id"));
    var progress = drain(rows, "append", "live").recentProgress()[0];
    assertThat(progress.stateOperators()[0].numRowsTotal()).isEqualTo(12);
    assertThat(Fixtures.rows(target)).containsExactly("1 11");
  }
}
