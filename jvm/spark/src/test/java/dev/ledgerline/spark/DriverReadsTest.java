package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that pass through the program count as read. These tests look at tables without Spark. */
class DriverReadsTest extends WithSpark {
  private static final String REFUSAL = "CALL forget_reads()";
  private static final String UPSERT = "INSERT INTO t WITH (onDuplicateKey = 'replace') VALUES ";
  private static final List<String> WRITES =
      List.of(
          "INSERT OVERWRITE t VALUES (1, 11)",
          "INSERT INTO t REPLACE WHERE id = 1 VALUES (1, 11)",
          "REPLACE TABLE t AS SELECT 1L id, 11L kg",
          "REPLACE TABLE t AS SELECT 1L id, 11L kg, 22 lb",
          "REPLACE TABLE t (id BIGINT)",
          "UPDATE t SET kg = 11",
          "UPDATE t SET kg = 11 WHERE id = 1",
          "DELETE FROM t WHERE id = 1",
          "DELETE FROM t",
          "TRUNCATE TABLE t",
          "MERGE INTO t USING (SELECT 1L id, 11L kg) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *");

  private void look(String query) {
    spark.sql(query).collectAsList();
  }

  private void run(String statement) {
    spark.sql(statement);
  }

  /** Runs a statement as another program would. */
  private void elsewhere(String statement) {
    session(folder).sql(statement);
    SparkSession.setActiveSession(spark);
  }

  private void isRefused(String statement) {
    assertThatThrownBy(() -> run(statement), statement).hasStackTraceContaining(REFUSAL);
  }

  @Test
  void rowsThatWereCollectedUndoNoWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    Dataset<Row> rows = spark.table("t");
    spark.createDataFrame(rows.collectAsList(), rows.schema()).createOrReplaceTempView("copy");
    write(table::upsert, 1, 500);
    isRefused("INSERT OVERWRITE t TABLE copy");
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
  }

  @Test
  void aValueThatWasBroadcastUndoesNoWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kg = context.broadcast(spark.table("t").first().getLong(1));
    spark.udf().register("known", (UDF0<Long>) kg::value, DataTypes.LongType);
    write(table::upsert, 1, 500);
    isRefused("INSERT OVERWRITE t SELECT 1, known() + 1");
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
  }

  @Test
  void everyActionCounts() {
    Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    run("DECLARE a BIGINT");
    run("DECLARE b BIGINT");
    Map<String, Runnable> actions =
        Map.of(
            "count", () -> spark.table("t").count(),
            "tail", () -> spark.table("t").tail(1),
            "iterator", () -> spark.table("t").toLocalIterator().next(),
            "aggregate", () -> look("SELECT id, sum(kg) FROM t GROUP BY id"),
            "empty join", () -> look("SELECT * FROM t JOIN range(9) r ON t.kg % 7 = r.id + 50"),
            "rdd", () -> spark.table("t").javaRDD().collect(),
            "checkpoint", () -> spark.table("t").localCheckpoint().first(),
            "variable", () -> run("SET VAR a = (SELECT max(kg) FROM t)"),
            "variables", () -> run("SET VAR (a, b) = (SELECT id, kg FROM t WHERE id = 1)"),
            "changes", () -> look("TABLE lake.default.t.changes"));
    actions.forEach(
        (name, action) -> {
          action.run();
          write(table::upsert, 1, 500);
          assertThatThrownBy(() -> run(UPSERT + "(1, 11)"), name).hasStackTraceContaining(REFUSAL);
          run("CALL forget_reads()");
          run(UPSERT + "(1, 10)");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyWriteThatTakesRowsAwayIsChecked(boolean hasKey) {
    final Table table = table("t", hasKey ? Fixtures.KEYED : TableOptions.DEFAULT, 1, 10);
    look("TABLE t");
    elsewhere("UPDATE t SET kg = 500");
    // Neither a later read, nor a refusal, nor a write that lands forgets the first read.
    look("TABLE t");
    run("INSERT INTO t VALUES (2, 20)");
    run("DELETE FROM t WHERE id = 2");
    run("REFRESH TABLE t");
    WRITES.forEach(this::isRefused);
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
    run("CALL lake.forget_reads()");
    run(WRITES.get(0));
    assertThat(Fixtures.rows(table)).containsExactly("1 11");
  }

  @Test
  void aWriteThatLandsKeepsTheReadForLaterOnes() {
    Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    look("TABLE t");
    run(UPSERT + "(2, 21)");
    write(table::upsert, 1, 500);
    isRefused(UPSERT + "(1, 11)");
    assertThat(Fixtures.rows(table)).containsExactly("1 500", "2 21");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOnlyWriterIsNeverRefused(boolean hasKey) throws Exception {
    table("t", hasKey ? Fixtures.KEYED : TableOptions.DEFAULT, 1, 10);
    for (String statement : WRITES) {
      look("TABLE t");
      run(statement);
      run(
          "REPLACE TABLE t %s AS SELECT 1L id, 10L kg"
              .formatted(hasKey ? "TBLPROPERTIES ('primary-key' = 'id')" : ""));
      run("INSERT INTO t VALUES (2, 20)");
      command("compact t");
    }
    assertThat(Fixtures.rows(lake.table("t"))).containsExactly("1 10", "2 20");
  }

  @Test
  void aJobKeepsItsOwnRowOfSharedState() {
    Table table = table("t", Fixtures.KEYED, 1, 0, 2, 0);
    for (int round = 1; round <= 20; round++) {
      long kg = spark.sql("SELECT kg FROM t WHERE id = 1").first().getLong(0);
      write(table::upsert, 2, round);
      run(
          round % 2 == 0
              ? UPSERT + "(1, %d)".formatted(kg + 1)
              : "UPDATE t SET kg = %d WHERE id = 1".formatted(kg + 1));
    }
    assertThat(Fixtures.rows(table)).containsExactly("1 20", "2 20");
  }

  @Test
  void aJobThatHasCountedOverwritesItsOwnPartitions() throws Exception {
    run("CREATE TABLE t (id BIGINT, kg BIGINT) PARTITIONED BY (id)");
    Table table = lake.table("t");
    for (int round = 1; round <= 5; round++) {
      spark.table("t").count();
      write(table::append, 2, round);
      spark.sql("SELECT 1L id, %dL kg".formatted(round)).writeTo("t").overwritePartitions();
    }
    assertThat(Fixtures.rows(table)).hasSize(6).contains("1 5");
    assertThatThrownBy(spark.sql("SELECT 2L id, 0L kg").writeTo("t")::overwritePartitions)
        .hasStackTraceContaining(REFUSAL);
  }

  @Test
  void whatStaysInSparkOrIsOfThePastDoesNotCount() {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    spark.table("t").groupBy("id").count().localCheckpoint();
    spark.table("t").write().parquet(folder.resolve("files").toString());
    run("CREATE TABLE u AS SELECT (SELECT max(kg) FROM t) kg FROM t GROUP BY id");
    look("EXPLAIN TABLE t");
    run("CACHE TABLE t");
    look("SELECT * FROM t VERSION AS OF 1");
    write(table::upsert, 1, 500);
    run(WRITES.get(0));
    assertThat(Fixtures.rows(table)).containsExactly("1 11");
  }

  @Test
  void manyReadsAreKeptAsOne() {
    Table table = table("t", Fixtures.KEYED, 0, 10);
    for (int id = 0; id < 70; id++) {
      look("SELECT * FROM t WHERE id = " + id);
    }
    write(table::upsert, 0, 500);
    isRefused(UPSERT + "(0, 11)");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 140})
  void aRowThatOnlyALaterLookHasSeenStaysDeleted(int moreLooks) {
    Table table = table("t", Fixtures.KEYED);
    String query = "SELECT * FROM t WHERE id = 1";
    look(query);
    write(table::upsert, 1, 10);
    look(query);
    elsewhere("DELETE FROM t WHERE id = 1");
    for (int round = 0; round < moreLooks; round++) {
      look(query);
      write(table::upsert, 2, round);
    }
    isRefused("INSERT INTO t REPLACE WHERE id = 1 VALUES (1, 11)");
    isRefused(UPSERT + "(1, 11)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "SELECT id, kg FROM t ORDER BY id"})
  void rowsThatWereCollectedFromTheCacheUndoNoWrite(String query) {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    spark.sql(query).cache().collectAsList();
    write(table::upsert, 1, 500);
    isRefused(UPSERT + "(1, 11)");
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
  }

  @Test
  void theOnlyWriterMayCountWhatItHasWritten() throws Exception {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    for (int round = 0; round < 3; round++) {
      Dataset<Row> copy = spark.sql("SELECT id, kg + 1 AS kg FROM t").localCheckpoint();
      copy.writeTo("t").overwrite(lit(true));
      copy.count();
    }
    assertThat(Fixtures.rows(table)).containsExactly("1 13");
    write(table::upsert, 1, 500);
    isRefused(UPSERT + "(1, 11)");
  }

  @Test
  void manyReadsLeaveOutTheirOwnCommitsToo() {
    final Table table = table("t", Fixtures.KEYED, 0, 10);
    for (int id = 0; id < 70; id++) {
      look("SELECT * FROM t WHERE id = " + id);
      if (id % 23 == 0) {
        run(UPSERT + "(0, %d)".formatted(id));
      }
    }
    assertThat(Fixtures.rows(table)).containsExactly("0 69");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "SELECT sum(kg) FROM t"})
  void aThreadAnswersForItsLookAtAnothersCache(String query) throws Exception {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    run("CACHE TABLE t");
    var other = Executors.newSingleThreadExecutor();
    try {
      other.submit(() -> look(query)).get();
      run("UPDATE t SET kg = 500");
      other.submit(() -> isRefused("UPDATE t SET kg = 11")).get();
    } finally {
      other.shutdown();
    }
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
  }

  @Test
  void twoThreadsOfOneSessionUndoNothing() throws Exception {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    var other = Executors.newSingleThreadExecutor();
    try {
      look("SELECT sum(kg) FROM t");
      other
          .submit(() -> List.of(UPSERT + "(1, 11)", "CALL forget_reads()").forEach(this::run))
          .get();
      isRefused(UPSERT + "(1, 12)");
      run("CALL forget_reads()");
      look("TABLE t");
      write(table::upsert, 1, 500);
      other.submit(() -> isRefused(UPSERT + "(1, 13)")).get();
    } finally {
      other.shutdown();
    }
    assertThat(Fixtures.rows(table)).containsExactly("1 500");
  }

  @Test
  void aSerializableTableIsMindedByWritesOfOthers() {
    final Table rates = table("rates", Fixtures.KEYED, 1, 10);
    final Table table = table("t", Fixtures.KEYED);
    run("ALTER TABLE rates SET TBLPROPERTIES ('isolation' = 'serializable')");
    look("SELECT * FROM rates WHERE id = 1");
    write(rates::upsert, 2, 20);
    run("INSERT INTO t VALUES (1, 10)");
    run("UPDATE rates SET kg = 11 WHERE id = 1");
    run("INSERT INTO rates WITH (onDuplicateKey = 'keep') VALUES (3, 30)");
    write(rates::upsert, 1, 500);
    List.of("INSERT INTO t VALUES (2, 10)", UPSERT + "(2, 10)", "CREATE TABLE u AS SELECT 10 kg")
        .forEach(this::isRefused);
    assertThat(Fixtures.rows(table)).containsExactly("1 10");
  }

  @Test
  void aBatchThatWasSavedMayBeRepeated() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    look("TABLE t");
    var batches =
        List.of(
            "INSERT OVERWRITE t WITH (writer = 'a', sequence = '1') VALUES (1, 11)",
            "INSERT INTO t WITH (writer = 'b', sequence = '1', onDuplicateKey = 'replace') VALUES (1, 12)",
            "INSERT INTO t WITH (writer = 'c', sequence = '1') VALUES (2, 20)");
    batches.forEach(this::run);
    write(table::upsert, 1, 500);
    batches.forEach(this::run);
    assertThat(Fixtures.rows(table)).containsExactly("1 500", "2 20");
  }

  @Test
  void foreachBatchAnswersForItsOwnReadsInEitherSession() throws Exception {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    table("log", Fixtures.KEYED, 1, 1);
    look("TABLE t");
    write(table::upsert, 1, 20);
    VoidFunction2<Dataset<Row>, Long> add =
        (batch, id) -> {
          batch.write().mode("append").option("onDuplicateKey", "replace").saveAsTable("t");
          long kg = spark.table("t").first().getLong(1);
          write(table::upsert, 1, kg + 500);
          batch.withColumn("kg", col("kg").plus(kg)).writeTo("t").overwrite(lit(true));
        };
    var query =
        spark
            .readStream()
            .table("log")
            .writeStream()
            .foreachBatch(add)
            .trigger(Trigger.AvailableNow())
            .start();
    assertThatThrownBy(query::awaitTermination).hasStackTraceContaining(REFUSAL);
    assertThat(Fixtures.rows(table)).containsExactly("1 501");
  }
}
