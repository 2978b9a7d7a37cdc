package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import dev.ledgerline.Transaction;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.commons.io.FileUtils;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamReader;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamsTest extends WithSpark {
  private static final String ALL_WEIGHTS = "SELECT /*+ MERGE(w) */ id FROM range(999) w";

  private DataStreamWriter<Row> writer(Dataset<Row> rows, String checkpoint) {
    return rows.writeStream().option("checkpointLocation", folder.resolve(checkpoint).toString());
  }

  private DataStreamWriter<Row> copy(String checkpoint) {
    return writer(spark.readStream().table("a"), checkpoint);
  }

  private static void drain(DataStreamWriter<Row> writer) throws Exception {
    writer.trigger(Trigger.AvailableNow()).toTable("b").awaitTermination();
  }

  private void goTo(String name) {
    spark = session(folder);
    spark.conf().set("spark.sql.catalog.lake.uri", folder.resolve(name).toString());
  }

  private void drainToFiles() throws Exception {
    copy("live")
        .trigger(Trigger.AvailableNow())
        .start(folder.resolve("files").toString())
        .awaitTermination();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noAppendIsSkippedAfterGoingBackToTheBackup(boolean isBehind) throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10);
    command("backup " + folder.resolve("backup"));
    write(source::append, 2, 20);
    if (!isBehind) {
      command("backup " + folder.resolve("backup"));
    }
    drainToFiles();
    goTo("backup");
    for (int id = 7; id <= 8; id++) {
      sql("INSERT INTO a VALUES (%d, 0)".formatted(id));
      if (isBehind) {
        assertThatThrownBy(this::drainToFiles).hasStackTraceContaining("ExpiredException");
      } else {
        drainToFiles();
      }
    }
    if (isBehind) {
      // The refusals have left the checkpoint as it was.
      goTo("lake");
      write(source::append, 3, 30);
      drainToFiles();
    }
    assertThat(spark.read().parquet(folder.resolve("files").toString()).count())
        .isEqualTo(isBehind ? 3 : 4);
  }

  @Test
  void aSinkWhoseTableHasNoneOfItsBatchesIsRefused() throws Exception {
    table("a", TableOptions.DEFAULT, 1, 10);
    table("b", TableOptions.DEFAULT);
    command("backup " + folder.resolve("backup"));
    drain(copy("live"));
    goTo("backup");
    sql("INSERT INTO a VALUES (2, 20)");
    assertThatThrownBy(() -> drain(copy("live")))
        .hasMessageContaining("has no batch of this query");
    assertThat(sql("TABLE b")).isEmpty();
    drain(copy("live").option("replayAs", "again"));
    assertThat(sql("TABLE b")).containsExactly("2 20");
  }

  @Test
  void aSinkThatWasTakenBackToItsStartSkipsNoBatch() throws Exception {
    Table source = table("a", TableOptions.DEFAULT);
    final Table sink = table("b", TableOptions.DEFAULT);
    // An empty batch counts as one that the table has.
    drain(copy("live"));
    write(source::append, 1, 10);
    drain(copy("live"));
    command("restore b --version 0");
    sink.resumeJobs(false);
    write(source::append, 2, 20);
    assertThatThrownBy(() -> drain(copy("live")))
        .hasMessageContaining("has no batch of this query");
    assertThat(sql("TABLE b")).isEmpty();
    drain(copy("afresh"));
    assertThat(sql("TABLE b")).containsExactly("1 10", "2 20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "lake.default.b.changes"})
  void aStreamIntoItsOwnTableUndoesNoWrite(String source) throws Exception {
    Table table = table("b", Fixtures.KEYED, 1, 10);
    Dataset<Row> rows = spark.readStream().table(source).selectExpr("id", "kg + 1 AS kg");
    assertThatThrownBy(() -> drain(writer(rows, "sink")))
        .hasMessageContaining("this stream follows");
    for (boolean races : List.of(false, true)) {
      VoidFunction2<Dataset<Row>, Long> upsert =
          (batch, id) -> {
            if (races) {
              write(table::upsert, 1, 500);
            }
            batch.limit(1).writeTo("b").option("onDuplicateKey", "replace").append();
          };
      var query =
          writer(rows, "" + races).foreachBatch(upsert).trigger(Trigger.AvailableNow()).start();
      if (races) {
        assertThatThrownBy(query::awaitTermination).hasStackTraceContaining("forget_reads");
      } else {
        query.awaitTermination();
      }
      assertThat(Fixtures.rows(table)).containsExactly(races ? "1 500" : "1 11");
    }
  }

  @Test
  void onlyARepeatOfTheLastBatchPassesForAReplay() throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10);
    drain(copy("live"));
    FileUtils.copyDirectory(folder.resolve("live").toFile(), folder.resolve("old").toFile());
    write(source::append, 2, 20);
    drain(copy("live"));

    // The driver died after the commit, and before its checkpoint knew.
    Files.delete(folder.resolve("live/commits/1"));
    Files.delete(folder.resolve("live/commits/.1.crc"));
    write(source::append, 3, 30);
    assertThatThrownBy(() -> drain(copy("old"))).hasMessageContaining("latest checkpoint");
    drain(copy("live"));
    assertThatThrownBy(() -> drain(copy("old"))).hasMessageContaining("replayAs");
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2", "3");

    drain(copy("old").option("replayAs", "again"));
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2", "2", "3", "3");
    drain(copy("fresh"));
    assertThat(sql("SELECT count(*) FROM b")).containsExactly("8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact a", "compact a --sort-by=depot"})
  void aKeysNewestRowWinsAfterCompaction(String compaction) throws Exception {
    sql(
        "CREATE TABLE a (id BIGINT, kg BIGINT, depot INT)"
            + (compaction.contains("sort") ? "" : " PARTITIONED BY (depot)"));
    table("b", Fixtures.KEYED);
    for (int kg = 0; kg < 6; kg++) {
      sql("INSERT INTO a SELECT id, %1$d, (id + %1$d) %% 3 FROM range(0, 3, 1, 1)".formatted(kg));
    }
    command(compaction);
    assertThat(lake.table("a").latest().scan().isInOrder()).isFalse();
    Dataset<Row> rows = spark.readStream().table("a").where("kg > 0").select("id", "kg");
    drain(writer(rows, "live"));
    assertThat(sql("SELECT * FROM b")).containsExactly("0 5", "1 5", "2 5");
    sql("INSERT INTO a VALUES (1, 9, 0)");
    drain(writer(rows, "live"));
    assertThat(sql("SELECT * FROM b")).containsExactly("0 5", "1 9", "2 5");
    drain(writer(rows.groupBy("id").sum("kg").toDF("id", "kg"), "sums").outputMode("update"));
    assertThat(sql("SELECT * FROM b")).containsExactly("0 15", "1 24", "2 15");
  }

  @ParameterizedTest
  @ValueSource(strings = {"inner broadcast", "left merge", "semi shuffle_hash"})
  void aKeysNewestRowWinsThroughJoins(String join) throws Exception {
    sql("CREATE TABLE a (id BIGINT, kg BIGINT, depot INT) PARTITIONED BY (depot)");
    table("b", Fixtures.KEYED);
    for (int kg = 0; kg < 6; kg++) {
      sql("INSERT INTO a SELECT id, %1$d, (id + %1$d) %% 3 FROM range(0, 3, 1, 1)".formatted(kg));
    }
    command("compact a");
    String[] how = join.split(" ");
    Dataset<Row> rows =
        spark
            .readStream()
            .table("a")
            .selectExpr("id", "kg", "explode(array(depot)) AS depot", "timestamp_seconds(kg) AS at")
            .withWatermark("at", "1 hour")
            .join(spark.range(3).toDF("depot").hint(how[1]), "depot", how[0]);
    drain(writer(spark.range(3).join(rows, "id").select("id", "kg"), "live"));
    assertThat(sql("SELECT * FROM b")).containsExactly("0 5", "1 5", "2 5");
  }

  private Dataset<Row> shuffled(Dataset<Row> rows, String step) {
    Dataset<Row> weights = spark.range(999).toDF("kg");
    return switch (step) {
      case "repartition" -> rows.repartition(3);
      case "coalesce" -> rows.coalesce(2);
      case "distinct" -> rows.dropDuplicates("kg");
      case "recent" ->
          rows.selectExpr("*", "timestamp_seconds(kg + 1) AS at")
              .withWatermark("at", "1 day")
              .dropDuplicatesWithinWatermark("kg")
              .drop("at");
      case "map" -> rows.map((MapFunction<Row, Row>) it -> it, Encoders.row(rows.schema()));
      case "union" -> rows.unionByName(spark.readStream().table("a").where("id < 0"));
      case "in" -> rows.where("kg IN (%s)".formatted(ALL_WEIGHTS));
      case "case" ->
          rows.selectExpr("id", "if(998 - kg IN (%s), kg, -1) AS kg".formatted(ALL_WEIGHTS));
      case "on" ->
          rows.join(
                  spark.range(1).toDF("zero").hint("broadcast"),
                  expr("zero <= kg AND 998 - kg IN (%s)".formatted(ALL_WEIGHTS)),
                  "left")
              .drop("zero");
      case "both" ->
          rows.hint("broadcast").join(weights.orderBy(expr("-kg")).hint("broadcast"), "kg");
      case "join" -> weights.join(rows, "kg");
      default -> rows.join(weights.hint(step), "kg");
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "merge",
        "join",
        "in",
        "case",
        "case in repartition case",
        "on",
        "broadcast",
        "repartition broadcast coalesce",
        "both",
        "distinct",
        "recent",
        "map repartition map shuffle_hash",
        "merge union"
      })
  void aKeysNewestRowWinsThroughShuffles(String steps) throws Exception {
    Table source = table("a", TableOptions.DEFAULT);
    table("b", Fixtures.KEYED);
    Dataset<Row> rows = spark.readStream().table("a");
    for (String step : steps.split(" ")) {
      rows = shuffled(rows, step);
    }
    for (long kg = 0; kg < 60; kg += 3) {
      write(source::append, kg % 5, kg, (kg + 1) % 5, kg + 1, kg % 5, kg + 2);
      if (kg % 30 == 27) {
        StreamingQuery query = writer(rows, "live").trigger(Trigger.AvailableNow()).toTable("b");
        query.awaitTermination();
        assertThat(sql("SELECT * FROM b")).isEqualTo(sql("SELECT id, max(kg) FROM a GROUP BY id"));
        assertThat(query.recentProgress()[0].numInputRows())
            .isEqualTo(steps.contains("union") ? 60 : 30);
      }
    }
  }

  @Test
  void rowIdsAreRefusedBeforeAStreamStarts() {
    table("a", TableOptions.DEFAULT, 1, 10);
    Dataset<Row> rows = spark.readStream().table("a");
    assertThatThrownBy(() -> rows.select("_row_id")).hasMessageContaining("has no _row_id");
    assertThatThrownBy(() -> rows.where("_row_id > 0")).hasMessageContaining("has no _row_id");
    Dataset<Row> joined = rows.crossJoin(spark.table("a").as("t"));
    assertThat(joined.select("t._row_id").columns()).containsExactly("_row_id");
  }

  @Test
  void aRunShutsOutTheOneBeforeIt() throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10);
    meanwhile(null);
    Dataset<Row> rows = spark.readStream().table("a").selectExpr("id", "meanwhile(kg) AS kg");
    StreamingQuery zombie = writer(rows, "live").toTable("b");
    zombie.processAllAvailable();
    meanwhile(() -> lake.table("b").claimWriter("spark-" + zombie.id()));
    write(source::append, 2, 20);
    assertThatThrownBy(zombie::awaitTermination).hasStackTraceContaining("FencedException");
    assertThat(sql("SELECT id FROM b")).containsExactly("1");
    drain(writer(rows, "live"));
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2");
  }

  @Test
  void aQueryThatIsStoppedHasNotFailed() throws Exception {
    table("a", TableOptions.DEFAULT, 1, 10);
    sql("SET spark.sql.streaming.pollingDelay = 0");
    for (int run = 0; run < 5; run++) {
      StreamingQuery query = copy("live").toTable("b");
      query.processAllAvailable();
      query.stop();
      query.awaitTermination();
    }
    assertThat(sql("SELECT id FROM b")).containsExactly("1");
  }

  @Test
  void aSourceStartsAtAnyVersionInItsOwnColumns() throws Exception {
    Table source = table("a", Fixtures.KEYED, 1, 10);
    write(source::append, 2, 20);
    write(source::append, 3, 30);
    sql("ALTER TABLE a RENAME COLUMN kg TO lb");
    sql("ALTER TABLE a ADD COLUMN note STRING");
    sql("INSERT INTO a VALUES (4, 40, 'new')");
    DataStreamReader reader =
        spark.readStream().option("startingVersion", 2).option("maxBytesPerTrigger", 1);
    drain(writer(reader.table("a"), "live"));
    assertThat(sql("SELECT id, lb, note FROM b"))
        .containsExactly("2 20 null", "3 30 null", "4 40 new");
    assertThat(lake.table("b").version()).isEqualTo(3);

    sql("DELETE FROM a WHERE id = 2");
    sql("INSERT INTO a VALUES (5, 50, NULL)");
    assertThatThrownBy(() -> drain(writer(reader.table("a"), "live")))
        .hasMessageContaining("version 7 of \"a\"");
    drain(writer(reader.option("skipChangeCommits", true).table("a"), "live"));
    assertThat(sql("SELECT id FROM b")).containsExactly("2", "3", "4", "5");
    sql("DROP TABLE a");
    sql("CREATE TABLE a AS SELECT * FROM b");
    assertThatThrownBy(() -> drain(copy("live"))).hasMessageContaining("another table");
  }

  @Test
  void changesKeepTotalsUpToDate() throws Exception {
    Table source = table("a", Fixtures.KEYED, 1, 10, 2, 20, 3, 30);
    for (String mode : List.of("update", "complete")) {
      table("b", Fixtures.KEYED);
      spark.readStream().table("lake.default.a.changes").createOrReplaceTempView("c");
      Dataset<Row> totals =
          spark.sql(
              "SELECT id % 2 AS id, sum(if(_change_type IN ('delete', 'update_preimage'), -kg, kg)) AS kg FROM c GROUP BY 1");
      drain(writer(totals, mode).outputMode(mode));
      write(source::upsert, 1, source.version());
      drain(writer(totals, mode).outputMode(mode));
      assertThat(sql("SELECT * FROM b")).isEqualTo(sql("SELECT id % 2, sum(kg) FROM a GROUP BY 1"));
      lake.dropTable("b");
    }
    assertThat(
            sql(
                "SELECT kg, _change_type, _commit_version FROM lake.default.a.changes WITH (startingVersion = 2, endingVersion = 2, oldRows = false)"))
        .containsExactly("1 upsert 2");
  }

  @Test
  void aCommitThatTakesNoRowAwayIsAnAppend() throws Exception {
    table("a", Fixtures.KEYED, 1, 10);
    drain(copy("live"));
    sql("INSERT INTO a SELECT id, 0 FROM range(1, 3) WHERE id NOT IN (SELECT id FROM a)");
    sql(
        "MERGE INTO a USING (SELECT 3 AS id, 0 AS kg) s ON a.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT *");
    sql("INSERT INTO a REPLACE WHERE id = 4 VALUES (4, 0)");
    sql("DELETE FROM a WHERE id = 9");
    drain(copy("live"));
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void anAdoptionThatMayHoldAppendsIsNotSkipped() throws Exception {
    String files = folder.resolve("files").toString();
    DataStreamReader reader = spark.readStream().option("skipChangeCommits", true);
    for (int id = 0; id < 2; id++) {
      spark.range(id, id + 1).coalesce(1).write().mode("append").parquet(files);
      command("adopt a " + files);
      drain(writer(reader.table("a"), "live"));
    }
    spark.range(3).coalesce(1).write().mode("overwrite").parquet(files);
    command("adopt a " + files);
    assertThatThrownBy(() -> drain(writer(reader.table("a"), "live")))
        .hasMessageContaining("adopted rewritten files");
    assertThat(sql("SELECT id FROM b")).containsExactly("0", "1");
  }

  @Test
  void aBatchThatARestoreHasUndoneDoesNotPassForSaved() throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10);
    drain(copy("live"));
    FileUtils.copyDirectory(folder.resolve("live").toFile(), folder.resolve("old").toFile());
    write(source::append, 2, 20);
    drain(copy("live"));
    command("restore b --version 1");
    assertThatThrownBy(() -> drain(copy("old"))).hasMessageContaining("replayAs");
    drain(copy("old").option("replayAs", "again"));
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2");

    String insert = "INSERT INTO b WITH (writer = 'job', sequence = '1') VALUES (3, 30)";
    sql(insert);
    command("restore b --version 4");
    refuses(insert, "has undone this batch");
    command("restore b --version 5");
    sql(insert);
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2", "3");
  }

  private void transfer(long id) {
    try (Transaction both = lake.transaction()) {
      write(both.table("x")::append, id, 1);
      write(both.table("y")::append, id, -1);
      both.commit();
    }
  }

  private DataStreamWriter<Row> summing(DataStreamReader reader, List<Long> sums) {
    VoidFunction2<Dataset<Row>, Long> sum =
        (rows, batch) ->
            sums.add(rows.collectAsList().stream().mapToLong(it -> it.getLong(1)).sum());
    return writer(reader.table("x").union(reader.table("y")), "live").foreachBatch(sum);
  }

  @Test
  void aBatchHasAllOfATransactionOrNone() throws Exception {
    table("x", TableOptions.DEFAULT);
    table("y", TableOptions.DEFAULT);
    var sums = new CopyOnWriteArrayList<Long>();
    StreamingQuery query = summing(spark.readStream(), sums).start();
    for (long id = 0; sums.size() < 25 && query.isActive(); id++) {
      transfer(id);
    }
    query.processAllAvailable();
    assertThat(sums).containsOnly(0L);
  }

  @Test
  void aLimitOnBytesCutsNoTransaction() throws Exception {
    Table busy = table("x", TableOptions.DEFAULT);
    table("y", TableOptions.DEFAULT);
    var sums = new CopyOnWriteArrayList<Long>();
    DataStreamReader reader =
        spark.readStream().option("startingVersion", 1).option("maxBytesPerTrigger", 1);
    for (long run = 0; run < 2; run++) {
      write(busy::append, run, 0);
      transfer(run);
      transfer(run);
      summing(reader, sums).trigger(Trigger.AvailableNow()).start().awaitTermination();
    }
    assertThat(sums).hasSize(6).containsOnly(0L);
  }

  @Test
  void aStreamThatLooksUpItsKeysRunsBesideWritesOfOthers() throws Exception {
    table("a", TableOptions.DEFAULT, 1, 11, 2, 20);
    Table target = table("b", Fixtures.KEYED, 1, 10);
    meanwhile(() -> write(target::upsert, 3, 30));
    Dataset<Row> fresh = spark.readStream().table("a").join(spark.table("b"), "id", "anti");
    drain(
        writer(fresh.selectExpr("id", "meanwhile(kg) AS kg"), "live")
            .option("onDuplicateKey", "refuse"));
    assertThat(Fixtures.rows(target)).containsExactly("1 10", "2 20", "3 30");
  }

  @Test
  @SuppressWarnings("deprecation") // Jobs still use Trigger.Once.
  void aRunOfOneBatchReadsEverythingWhateverItsLimit() throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10);
    write(source::append, 2, 20);
    write(source::append, 3, 30);
    table("c", TableOptions.DEFAULT, 4, 40);
    DataStreamReader reader = spark.readStream().option("startingVersion", 1);
    Dataset<Row> rows = reader.table("c").union(reader.option("maxBytesPerTrigger", 1).table("a"));
    writer(rows, "live").trigger(Trigger.Once()).toTable("b").awaitTermination();
    assertThat(sql("SELECT id FROM b")).containsExactly("1", "2", "3", "4");
  }
}
