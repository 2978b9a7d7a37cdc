package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Isolation;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

class InputsTest extends WithSpark {
  private static final String ADD_ONE = "SELECT id, kg + 1 AS kg FROM t";
  private static final String INSERT_FIVE =
      "MERGE INTO t USING (SELECT 5L AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, kg) VALUES (s.id, meanwhile(s.id))";

  @Test
  void anUpsertKeepsWhatItLeavesOutAndStoresTheNullsThatItGives() throws Exception {
    sql("CREATE TABLE t (id BIGINT PRIMARY KEY, depot STRING, kg INT, s STRUCT<a: INT, b: INT>)");
    sql("INSERT INTO t SELECT id, 'oslo', 0, struct(1, 2) FROM range(7)");
    sql("SET spark.ledgerline.onDuplicateKey = replace");
    sql("INSERT INTO t (kg, id) VALUES (1, 0), (1, 9)");
    sql("WITH s AS (SELECT 1 AS id, 1 AS kg) INSERT INTO t BY NAME SELECT * FROM s");
    spark.sql("SELECT id, 1 AS kg FROM range(2, 3)").cache().writeTo("t").append();
    spark.sql("SELECT 3 AS ID, 1 AS KG").write().mode("append").saveAsTable("t");
    sql("INSERT INTO t (id, depot) SELECT 4, NULL");
    spark.range(5, 6).withColumn("depot", lit(null).cast("string")).writeTo("t").append();
    refuses("INSERT INTO t BY NAME SELECT 6 AS id, named_struct('a', 7) AS s", "CANNOT_FIND_DATA");
    assertThat(sql("SELECT * FROM t"))
        .containsExactly(
            "0 oslo 1 [1,2]",
            "1 oslo 1 [1,2]",
            "2 oslo 1 [1,2]",
            "3 oslo 1 [1,2]",
            "4 null 0 [1,2]",
            "5 null 0 [1,2]",
            "6 oslo 0 [1,2]",
            "9 null 1 null");
  }

  @Test
  void anUpsertStoresANullThatAlreadyHasItsType() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("ALTER TABLE t ADD COLUMN depot STRING");
    sql("UPDATE t SET depot = 'oslo'");
    sql("INSERT INTO t WITH (onDuplicateKey = 'replace') (id, kg) SELECT 1, DEFAULT");
    assertThat(Fixtures.rows(table)).containsExactly("1 null oslo");
  }

  @Test
  void anUpsertThatReadsItsTableLosesNoRacingWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("SET spark.ledgerline.onDuplicateKey = replace");
    String add = "INSERT INTO t SELECT 1, meanwhile(sum(kg)) + 1 FROM t";
    meanwhile(() -> write(table::upsert, 1, 100));
    refuses(add, "ConflictException");
    meanwhile(() -> write(table::upsert, 5, 55));
    refuses(INSERT_FIVE, "ConflictException");
    meanwhile(() -> write(table::upsert, 5, 5));
    sql(add);
    assertThat(Fixtures.rows(table)).containsExactly("1 156", "5 5");

    table.alter(List.of(Alteration.isolation(Isolation.SERIALIZABLE)));
    meanwhile(() -> write(table::upsert, 5, 3));
    refuses(add, "conflicts");
    sql(add);
    assertThat(Fixtures.rows(table)).containsExactly("1 160", "5 3");
  }

  @Test
  void aMergeWithNoKeyInsertsNothingTwice() {
    Table table = table("t", TableOptions.DEFAULT, 1, 10);
    sql("SET spark.ledgerline.onDuplicateKey = replace");
    meanwhile(() -> write(table::append, 5, 55));
    refuses(INSERT_FIVE, "ConflictException");
    sql("DELETE FROM t WHERE id = 5");
    sql("CACHE TABLE t");
    write(table::append, 5, 56);
    refuses(INSERT_FIVE, "ConflictException");
    sql("REFRESH TABLE t");
    sql(INSERT_FIVE);
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "5 56");
  }

  @Test
  void aCopyOfATableUndoesNoWriteThatItMissed() {
    spark.sparkContext().setCheckpointDir(folder.resolve("checkpoints").toString());
    Map<String, UnaryOperator<Dataset<Row>>> copies =
        Map.of(
            "cache", Dataset::cache,
            "two caches", it -> it.repartition(2).cache().distinct().cache(),
            "checkpoint", Dataset::checkpoint,
            "lazy checkpoint", it -> it.distinct().localCheckpoint(false),
            "RDD", it -> spark.createDataFrame(it.javaRDD(), it.schema()));
    copies.forEach(
        (name, copy) -> {
          Table table = table("t", Fixtures.KEYED, 1, 10);
          copy.apply(spark.sql(ADD_ONE)).createOrReplaceTempView("copy");
          assertThat(sql("SELECT * FROM copy")).containsExactly("1 11");
          forgetReads();
          write(table::upsert, 1, 500);
          String label = " -- " + name;
          refuses("INSERT OVERWRITE t SELECT * FROM copy" + label, "unpersist");
          refuses("REPLACE TABLE t AS SELECT * FROM copy" + label, "unpersist");
          refuses("UPDATE t SET kg = (SELECT max(kg) FROM copy)" + label, "unpersist");
          refuses(
              "MERGE INTO t USING copy ON t.id = copy.id WHEN MATCHED THEN UPDATE SET *" + label,
              "unpersist");
          refuses(
              "INSERT INTO t WITH (onDuplicateKey = 'replace') SELECT * FROM copy" + label,
              "ConflictException");
          spark.catalog().clearCache();
          copy.apply(spark.sql(ADD_ONE)).createOrReplaceTempView("copy");
          assertThat(sql("SELECT * FROM copy")).containsExactly("1 501");
          table.alter(List.of(Alteration.property("team", "ops")));
          sql("INSERT OVERWRITE t SELECT * FROM copy");
          assertThat(Fixtures.rows(table)).as(name).containsExactly("1 501");
          sql("DROP TABLE t");
        });
  }

  @Test
  void anOverwriteOfARangeClaimsItsKeys() {
    Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    meanwhile(() -> write(table::upsert, 7, 5));
    refuses(
        "INSERT INTO t REPLACE WHERE kg > 15 SELECT 7, meanwhile(id) FROM range(70, 71)",
        "ConflictException");
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20", "7 5");
  }

  @Test
  void aCopyIsTracedWhereverItsPlanReadsTheTable() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    refusesEachStaleCopy(table);
    sql("SET spark.sql.adaptive.enabled = false");
    refusesEachStaleCopy(table);
  }

  private void refusesEachStaleCopy(Table table) {
    String counted = "SELECT 1L AS id, count(*) AS kg FROM t";
    String joined = "SELECT /*+ BROADCAST(t) */ id, kg FROM range(9) JOIN t USING (id)";
    String none = "SELECT * FROM t WHERE id > 9";
    String nested = "SELECT 1L AS id, (SELECT max(kg) FROM t) AS kg";
    Map<String, UnaryOperator<Dataset<Row>>> copies =
        Map.of(
            "cache", Dataset::cache,
            "checkpoint", Dataset::localCheckpoint,
            "RDD", it -> spark.createDataFrame(it.javaRDD(), it.schema()));
    for (String query :
        List.of(
            counted, none, none + " ORDER BY 2", joined, joined + " WHERE kg % 99 = 98", nested)) {
      copies.forEach(
          (name, copy) -> {
            copy.apply(spark.sql(query)).createOrReplaceTempView("copy");
            sql("SELECT * FROM copy");
            forgetReads();
            write(table::upsert, 2, table.version());
            refuses("INSERT OVERWRITE t TABLE copy -- " + name + " of " + query, "unpersist");
            spark.catalog().clearCache();
          });
    }
  }

  @Test
  void aCachedTableIsChangedAsItIsNow() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("CACHE TABLE t");
    write(table::upsert, 1, 500);
    sql("UPDATE t SET kg = kg + 1");
    write(table::upsert, 2, 20);
    sql(
        "MERGE INTO t USING (SELECT * FROM range(1, 3)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = kg + 1");
    write(table::upsert, 3, 1);
    refuses("DELETE FROM t WHERE kg <= (SELECT min(kg) FROM t)", "unpersist");
    assertThat(Fixtures.rows(table)).containsExactly("1 502", "2 21", "3 1");
    sql("DELETE FROM t");
    assertThat(sql("TABLE t")).isEmpty();
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  @Test
  void aMergeThatOnlyInsertsNeitherReplacesNorDoublesARow() {
    Table table = table("t", Fixtures.KEYED, 5, 50);
    meanwhile(null);
    for (String duplicates : List.of("replace", "keep")) {
      sql("SET spark.ledgerline.onDuplicateKey = " + duplicates);
      refuses(INSERT_FIVE.replace(" WHEN", " AND t.kg > 99 WHEN"), "duplicate key");
    }
    sql("INSERT INTO t SELECT t.* FROM range(9) JOIN t USING (id)");
    assertThat(Fixtures.rows(table)).containsExactly("5 50", "5 50");
  }

  @Test
  void aCopyBringsBackNoDroppedColumn() {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    spark.table("t").localCheckpoint().createOrReplaceTempView("copy");
    sql("ALTER TABLE t DROP COLUMN kg");
    sql("ALTER TABLE t ADD COLUMN kg BIGINT");
    refuses("INSERT OVERWRITE t TABLE copy", "the column \"kg\"");
    refuses("INSERT INTO t WITH (onDuplicateKey = 'replace') TABLE copy", "the column \"kg\"");
    assertThat(Fixtures.rows(table)).containsExactly("1 null");
  }

  @Test
  void anRddThatCutItsLineageUndoesNoWrite() {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    var rows = spark.table("t").javaRDD();
    rows.rdd().localCheckpoint().count();
    spark.createDataFrame(rows, spark.table("t").schema()).createOrReplaceTempView("copy");
    write(table::upsert, 1, 500);
    refuses("INSERT OVERWRITE t TABLE copy", "unpersist");
  }

  @Test
  void aJobUpsertsNoKeyTwice() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("SET spark.ledgerline.onDuplicateKey = replace");
    for (Isolation isolation : Isolation.values()) {
      table.alter(List.of(Alteration.isolation(isolation)));
      for (int tasks : List.of(1, 2)) {
        String rows = " FROM range(0, 2, 1, " + tasks + ")";
        refuses("INSERT INTO t SELECT 1, id" + rows, "duplicate key");
        refuses("INSERT INTO t (id) SELECT (SELECT max(id) FROM t)" + rows, "duplicate key");
        sql("INSERT INTO t (id) SELECT id + (SELECT min(id) FROM t)" + rows);
      }
    }
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 null");
  }

  @Test
  void aMergeFromACopyConflictsOnlyOnItsOwnKeys() {
    String merge = "MERGE INTO t USING copy ON t.id = copy.id WHEN MATCHED THEN UPDATE SET *";
    String mirror =
        merge + " WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE";
    for (TableOptions options : List.of(TableOptions.DEFAULT, Fixtures.KEYED)) {
      for (String missed :
          List.of(
              "UPDATE t SET kg = 500",
              "DELETE FROM t WHERE id = 1",
              "TRUNCATE TABLE t",
              "INSERT INTO t VALUES (2, 20)",
              "INSERT INTO t WITH (onDuplicateKey = 'keep') SELECT id, 0 FROM range(2, 99)",
              "INSERT INTO t WITH (onDuplicateKey = 'keep') VALUES (2, 20)")) {
        sql("DROP TABLE IF EXISTS t");
        table("t", options, 1, 10);
        spark.sql(ADD_ONE).localCheckpoint().createOrReplaceTempView("copy");
        sql(missed);
        refuses(mirror + " -- after " + missed, "unpersist");
      }
    }
    sql(merge);
    assertThat(sql("TABLE t")).containsExactly("1 11", "2 20");
  }

  @Test
  void aSavedOverwriteFromACopyMayBeRepeated() throws Exception {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    var writer =
        spark
            .sql(ADD_ONE)
            .localCheckpoint()
            .writeTo("t")
            .option("writer", "w")
            .option("sequence", 1);
    writer.overwrite(lit(true));
    write(table::append, 2, 20);
    writer.overwrite(lit(true));
    writer.replace();
    assertThat(Fixtures.rows(table)).containsExactly("1 11", "2 20");
  }

  @Test
  void anRddIsTracedToAScanThatGaveNoRows() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("CREATE TEMPORARY VIEW absent AS SELECT * FROM t WHERE id = 3");
    for (String query :
        List.of(
            "SELECT id, 1 + coalesce(kg, 0) AS kg FROM range(3, 4) LEFT JOIN absent USING (id)",
            "SELECT id, 1L AS kg FROM range(3, 4) ANTI JOIN absent USING (id)",
            "SELECT /*+ REPARTITION(2) */ id, 1L FROM range(3, 4) ANTI JOIN absent USING (id)",
            "SELECT DISTINCT * FROM absent UNION ALL SELECT id, 1 FROM range(3, 4)")) {
      Dataset<Row> rows = spark.sql(query);
      spark.createDataFrame(rows.javaRDD(), rows.schema()).createOrReplaceTempView("copy");
      forgetReads();
      write(table::upsert, 3, 500);
      refuses("INSERT OVERWRITE t TABLE copy -- " + query, "unpersist");
      refuses("INSERT INTO t WITH (onDuplicateKey = 'replace') TABLE copy", "ConflictException");
      assertThat(Fixtures.rows(table)).containsExactly("1 10", "3 500");
      sql("DELETE FROM t WHERE id = 3");
    }
  }

  @Test
  void anInsertThatJoinsItsOwnViewIsNoMerge() {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    spark.table("t").createOrReplaceTempView("v");
    sql("SET spark.ledgerline.onDuplicateKey = replace");
    sql("INSERT INTO v SELECT s.id, kg + 1 FROM range(2) s JOIN v ON s.id = v.id");
    sql("INSERT INTO v SELECT id, 21 FROM range(2, 3) s ANTI JOIN v ON s.id = v.id AND kg > 99");
    refuses(
        "MERGE INTO t USING v s ON t.id = s.id AND t.kg > 99 WHEN NOT MATCHED THEN INSERT *",
        "duplicate key");
    assertThat(Fixtures.rows(table)).containsExactly("1 11", "2 21");
  }
}
