package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.Examples;
import dev.ledgerline.Fixtures;
import dev.ledgerline.HistoryEntry;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import dev.ledgerline.Transaction;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

class SqlTest extends WithSpark {
  private static final String MERGE =
      """
      MERGE INTO t USING (VALUES (1L, 1L), (2L, 0L), (5L, 50L) AS v(id, kg)) s ON t.id = s.id
      WHEN MATCHED AND s.kg = 0 THEN DELETE
      WHEN MATCHED THEN UPDATE SET kg = meanwhile(t.kg + s.kg)
      WHEN NOT MATCHED THEN INSERT *""";

  @Test
  void tablesAreCreatedAlteredAndDropped() {
    sql(
        "CREATE TABLE t (id BIGINT, n INT, at TIMESTAMP, s STRUCT<a: INT>, PRIMARY KEY (ID)) PARTITIONED BY (days(at), bucket(4, id)) TBLPROPERTIES (retention = '2d', team = 'ops')");
    TableOptions settings = lake.table("t").latest().settings();
    assertThat(settings.key()).containsExactly("id");
    assertThat(settings.partitionBy()).containsExactly("day(at)", "bucket(4, id)");
    assertThat(settings.retention()).hasDays(2);
    assertThat(sql("SHOW CREATE TABLE t").get(0))
        .contains("days(at), bucket(4, id)", "'team' = 'ops'");
    sql("INSERT INTO t VALUES (1, 2, NULL, struct(3))");
    sql("ALTER TABLE t ADD COLUMNS (note STRING, s.b INT)");
    sql("ALTER TABLE t RENAME COLUMN n TO kg");
    sql("ALTER TABLE t ALTER COLUMN kg TYPE BIGINT");
    sql("ALTER TABLE t DROP COLUMN note");
    sql("ALTER TABLE t RENAME TO u");
    assertThat(sql("SELECT *, s.a FROM lake.default.u")).containsExactly("1 2 null [3,null] 3");
    assertThat(sql("SELECT s.b FROM u")).containsExactly("null");
    assertThat(sql("SHOW TABLES")).containsExactly("default u false");
    refuses("CREATE TABLE u (id INT)", "ALREADY_EXISTS");
    refuses("CREATE TABLE other.u (id INT)", "SCHEMA_NOT_FOUND");
    refuses("CREATE TABLE v (id INT CHECK (id > 0))", "no constraint like");
    sql("DROP TABLE u");
    sql("DROP TABLE IF EXISTS u");
    refuses("SELECT * FROM u", "TABLE_OR_VIEW_NOT_FOUND");
  }

  @Test
  void aTableIsCreatedOrReplacedWithItsRowsOrNotAtAll() {
    refuses("CREATE TABLE t AS SELECT 1 / (id - 5) AS n FROM range(9)", "DIVIDE_BY_ZERO");
    refuses(
        "CREATE TABLE t TBLPROPERTIES ('primary-key' = 'n') AS SELECT mod(id, 8) AS n FROM range(9)",
        "duplicate key");
    assertThat(lake.tables()).isEmpty();
    sql("CREATE OR REPLACE TABLE t AS SELECT id FROM range(3)");
    sql("CREATE OR REPLACE TABLE t AS SELECT id + 10 AS id FROM t");
    refuses("CREATE OR REPLACE TABLE t AS SELECT string(1 / (id - 11)) AS id FROM t", "BY_ZERO");
    assertThat(sql("SELECT * FROM t")).containsExactly("10", "11", "12");
    spark.range(1).write().mode("overwrite").saveAsTable("t");
    assertThat(sql("SELECT * FROM t")).containsExactly("0");
    assertThat(sql("SELECT * FROM t VERSION AS OF 1")).containsExactly("0", "1", "2");
    Instant second = lake.table("t").at(2).timestamp();
    assertThat(sql("SELECT min(id) FROM t TIMESTAMP AS OF '" + second + "'")).containsExactly("10");
    refuses("SELECT * FROM t VERSION AS OF 9", "NotFoundException");
  }

  @Test
  void overwritesReplaceOnlyTheirRange() throws Exception {
    sql("CREATE TABLE t (id INT, p STRING) PARTITIONED BY (p)");
    sql("INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL)");
    sql("INSERT OVERWRITE t PARTITION (p = 'a') VALUES (4)");
    sql("INSERT INTO t REPLACE WHERE id = 2 VALUES (2, 'c')");
    refuses("INSERT INTO t REPLACE WHERE id = 2 VALUES (7, 'c')", "lie outside");
    refuses("INSERT INTO t REPLACE WHERE id + 1 = 2 VALUES (1, 'c')", "columns with constants");
    assertThat(sql("SELECT * FROM t")).containsExactly("2 c", "3 null", "4 a");
    spark
        .sql("SELECT * FROM VALUES (5, NULL), (6, 'c') AS v(id, p)")
        .writeTo("t")
        .overwritePartitions();
    spark.table("t").limit(0).writeTo("t").overwritePartitions();
    assertThat(sql("SELECT * FROM t")).containsExactly("4 a", "5 null", "6 c");
    sql("INSERT OVERWRITE t SELECT id + 1, p FROM t WHERE p = 'a'");
    assertThat(sql("SELECT * FROM t")).containsExactly("5 a");
    sql("TRUNCATE TABLE t");
    assertThat(sql("SELECT count(*) FROM t")).containsExactly("0");
  }

  @Test
  void rowsAreChangedWithAndWithoutAKey() {
    for (TableOptions options : List.of(TableOptions.DEFAULT, Fixtures.KEYED)) {
      Table table = table("t", options, 1, 10, 2, 20, 3, 30, 4, 40);
      meanwhile(null);
      sql("CACHE TABLE t");
      sql(MERGE);
      sql("UPDATE t SET id = id + 1 WHERE id >= 4");
      sql("DELETE FROM t WHERE kg IN (SELECT min(kg) FROM t WHERE id > 1)");
      assertThat(sql("SELECT * FROM t")).containsExactly("1 11", "5 40", "6 50");
      assertThat(table.history(3))
          .extracting(HistoryEntry::operation)
          .containsExactly("delete", "update", "merge");
      // Spark cannot plan this for a cached table of any catalog.
      sql("UNCACHE TABLE t");
      sql("DELETE FROM t");
      assertThat(Fixtures.rows(table)).isEmpty();
      sql("DROP TABLE t");
    }
  }

  @Test
  void noStatementPutsAKeyInTwoRowsUnlessAsked() {
    table("t", Fixtures.KEYED, 1, 10, 2, 20);
    refuses("INSERT INTO t VALUES (1, 11)", "already has a row with id = 1");
    refuses("INSERT INTO t SELECT 7, id FROM range(0, 2, 1, 2)", "duplicate key");
    refuses("UPDATE t SET id = 2 WHERE id = 1", "duplicate key");
    refuses("INSERT INTO t REPLACE WHERE kg > 15 VALUES (1, 16)", "duplicate key");
    refuses("INSERT INTO t WITH (onDuplicateKey = 'skip') VALUES (1, 11)", "must be one of");
    sql("INSERT INTO t WITH (onDuplicateKey = 'replace') VALUES (1, 11)");
    for (int attempt = 0; attempt < 2; attempt++) {
      sql("INSERT INTO t WITH (writer = 'job', sequence = '1') VALUES (3, 30)");
    }
    sql("INSERT INTO t WITH (onDuplicateKey = 'keep') VALUES (2, 21)");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 11", "2 20", "2 21", "3 30");
  }

  @Test
  void aMergeConflictsByKeyAndMayYield() {
    Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20, 3, 30);
    for (long key : new long[] {1, 2, 5}) {
      meanwhile(() -> write(table::upsert, key, 100));
      refuses(MERGE, "ConflictException");
    }
    meanwhile(() -> write(table::upsert, 3, 31, 4, 40));
    sql(MERGE);
    assertThat(Fixtures.rows(table)).containsExactly("1 101", "3 31", "4 40", "5 150");

    sql("SET spark.ledgerline.onConflict = yield");
    meanwhile(() -> write(table::upsert, 1, 7));
    sql(MERGE.replace("(2L, 0L), ", ""));
    assertThat(Fixtures.rows(table)).containsExactly("1 7", "3 31", "4 40", "5 200");
  }

  @Test
  void twoMergesNeverInsertTheSameRow() {
    String inserts =
        "MERGE INTO t USING (SELECT 5L AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, kg) VALUES (s.id, meanwhile(s.id))";
    for (TableOptions options : List.of(TableOptions.DEFAULT, Fixtures.KEYED)) {
      for (String merge : List.of(MERGE, inserts)) {
        Table table = table("t", options, 1, 10);
        meanwhile(() -> write(options.key().isEmpty() ? table::append : table::upsert, 5, 55));
        refuses(merge, "ConflictException");
        assertThat(Fixtures.rows(table)).containsExactly("1 10", "5 55");
        lake.dropTable("t");
      }
    }
  }

  @Test
  void aJobIsCheckedAgainstTheColumnsThatItRead() {
    Table table = table("t", TableOptions.DEFAULT, 1, 10);
    final Dataset<Row> planned = spark.table("t");
    meanwhile(() -> table.alter(List.of(Alteration.renameColumn("kg", "lb"))));
    sql("INSERT INTO t SELECT id, meanwhile(id) FROM range(2, 3)");
    meanwhile(
        () ->
            table.alter(
                List.of(
                    Alteration.renameColumn("lb", "old"),
                    Alteration.addColumn(Field.nullable("lb", Fixtures.LONG)),
                    Alteration.addColumn(Field.nullable("kg", Fixtures.LONG)))));
    refuses("INSERT INTO t SELECT id, meanwhile(id) FROM range(3, 4)", "ConflictException");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 10 null null", "2 2 null null");
    assertThat(rows(planned.select("id"))).containsExactly("1", "2");
    assertThatThrownBy(() -> rows(planned)).hasMessageContaining("the column \"kg\"");
    assertThatThrownBy(() -> rows(planned.where("kg > 1").select("id")))
        .hasMessageContaining("the column \"kg\"");
    lake.dropTable("t");
    table("t", TableOptions.DEFAULT);
    assertThatThrownBy(planned::count).hasMessageContaining("not the table");
  }

  @Test
  void aQueryReadsAllItsTablesAtOneSnapshot() {
    List<Table> tables =
        List.of(table("a", Fixtures.KEYED, 1, 0), table("b", Fixtures.KEYED, 1, 0));
    spark.table("a").createOrReplaceTempView("early");
    var isDone = new AtomicBoolean();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (long kg = 1; !isDone.get(); kg++) {
                try (Transaction both = lake.transaction()) {
                  for (Table table : tables) {
                    write(both.join(table)::upsert, 1, kg);
                  }
                  both.commit();
                }
              }
            });
    try {
      var seen = new HashSet<Long>();
      while (seen.size() < 4 && !writer.isDone()) {
        for (String query :
            List.of(
                "SELECT early.kg, b.kg FROM early JOIN b USING (id)",
                "SELECT kg, (SELECT max(x.kg) FROM a x JOIN a y USING (id)) FROM b")) {
          Row row = spark.sql(query).collectAsList().get(0);
          assertThat(row.getLong(0)).as(query).isEqualTo(row.getLong(1));
          seen.add(row.getLong(0));
        }
      }
    } finally {
      isDone.set(true);
      writer.join();
    }
  }

  @Test
  void tasksThatFailHalfWayLeaveNoRows() {
    Table table = table("t", Fixtures.KEYED);
    UDF1<Long, Long> flaky =
        id -> {
          if (id % 40_000 == 39_999 && TaskContext.get().attemptNumber() == 0) {
            throw new IOException("as asked");
          }
          return id;
        };
    spark.udf().register("flaky", flaky, DataTypes.LongType);
    sql("INSERT INTO t SELECT flaky(id), 1 FROM range(0, 80000, 1, 2)");
    sql("UPDATE t SET kg = kg + 1 + flaky(id) - id WHERE id < 40000");
    assertThat(sql("SELECT count(id), sum(kg) FROM t")).containsExactly("80000 120000");
    assertThat(table.version()).isEqualTo(2);
  }

  @Test
  void theExampleRuns() throws Exception {
    List<String> last = List.of();
    for (String statement : Examples.blocks("spark.md", "sql").get(0).split(";\n")) {
      last = sql(statement);
    }
    assertThat(last).isEqualTo(Examples.blocks("spark.md", "text").get(0).lines().toList());
  }

  @Test
  void aViewOfACachedTableCanBeEmptied() {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    sql("CACHE TABLE t");
    spark.table("t").where("id = 1").createOrReplaceTempView("some");
    assertThatThrownBy(() -> sql("DELETE FROM some"));
    assertThat(Fixtures.rows(table)).hasSize(2);
    spark.table("t").createOrReplaceTempView("whole");
    sql("DELETE FROM whole");
    assertThat(Fixtures.rows(table)).isEmpty();
    assertThat(sql("TABLE t")).isEmpty();
  }

  @Test
  void explainingAMergeAddsNoColumn() {
    final Table table = table("t", Fixtures.KEYED, 1, 10);
    String merge =
        "MERGE %s INTO t USING (SELECT 2L id, 20L kg, 'a' more) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *";
    sql("EXPLAIN " + merge.formatted(""));
    refuses("EXPLAIN " + merge.formatted("WITH SCHEMA EVOLUTION"), "would add the columns");
    spark.table("t").createOrReplaceTempView("v");
    for (String target : List.of("IDENTIFIER('t')", "IDENTIFIER('' || 't')", "v")) {
      String named = merge.replace("INTO t", "INTO " + target + " t");
      refuses("EXPLAIN " + named.formatted("WITH SCHEMA EVOLUTION"), "would add the columns");
    }
    assertThat(table.version()).isOne();
    sql(merge.formatted("WITH SCHEMA EVOLUTION"));
    assertThat(Fixtures.rows(table)).containsExactly("1 10 null", "2 20 a");
  }

  @Test
  void aPartialUpsertChoosesNoneOfADoubledKeysRowsAfterAMerge() {
    for (String source : List.of("(1), (9)", "(9), (1)")) {
      for (String rest : List.of("", "WHEN NOT MATCHED BY SOURCE THEN DELETE")) {
        table("t", Fixtures.KEYED);
        sql("ALTER TABLE t ADD COLUMN note STRING");
        sql("INSERT INTO t VALUES (1, 9, 'old'), (2, 5, 'other')");
        sql("INSERT INTO t WITH (onDuplicateKey = 'keep') VALUES (1, 1, 'new')");
        sql(
            """
            MERGE INTO t USING (SELECT * FROM VALUES %s AS v(k)) s ON t.kg = s.k
            WHEN MATCHED THEN UPDATE SET kg = 0
            WHEN NOT MATCHED THEN INSERT (id, kg, note) VALUES (k + 100, 0, '') %s"""
                .formatted(source, rest));
        refuses(
            "INSERT INTO t WITH (onDuplicateKey = 'replace') (id, kg) VALUES (1, 77)",
            "a key is in several rows");
        assertThat(sql("SELECT * FROM t WHERE id = 1")).containsExactly("1 0 new", "1 0 old");
        sql("DROP TABLE t");
      }
    }
  }
}
