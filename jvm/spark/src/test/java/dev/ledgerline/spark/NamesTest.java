package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.SqlView;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Namespaces, a lake's views, and tables that are replaced. */
class NamesTest extends WithSpark {
  @Test
  void aNamespaceIsTheStartOfAName() {
    table("raw.t", Fixtures.KEYED, 1, 10);
    refuses("CREATE TABLE marts.u (id INT)", "SCHEMA_NOT_FOUND");
    sql("CREATE NAMESPACE marts.eu WITH PROPERTIES ('team' = 'a')");
    sql("CREATE NAMESPACE IF NOT EXISTS raw");
    sql("ALTER NAMESPACE marts.eu SET PROPERTIES ('by' = 'b')");
    sql("ALTER NAMESPACE marts.eu UNSET PROPERTIES ('team')");
    assertThat(lake.namespaces().get("marts.eu").properties()).isEqualTo(Map.of("by", "b"));
    assertThat(sql("SHOW NAMESPACES")).containsExactly("default", "marts", "raw");
    assertThat(sql("SHOW NAMESPACES IN marts")).containsExactly("marts.eu");

    sql("CREATE TABLE marts.eu.u AS SELECT * FROM raw.t");
    sql("ALTER TABLE marts.eu.u RENAME TO v");
    assertThat(lake.tables()).containsExactly("marts.eu.v", "raw.t");
    assertThat(sql("SHOW TABLES IN marts.eu")).containsExactly("marts.eu v false");
    assertThat(sql("SHOW TABLES")).isEmpty();
    for (String name : List.of("raw.t", "`raw.t`", "raw.t VERSION AS OF 1", "lake.marts.eu.v")) {
      assertThat(sql("SELECT * FROM " + name)).containsExactly("1 10");
    }
    assertThat(sql("SELECT id FROM raw.t.changes WITH (startingVersion = 1)")).containsExactly("1");
    refuses("SELECT * FROM `marts.eu`.v", "TABLE_OR_VIEW_NOT_FOUND");
    refuses("ALTER TABLE raw.t RENAME TO nowhere.t", "no namespace named");
    refuses("DROP NAMESPACE marts.eu", "SCHEMA_NOT_EMPTY");
    refuses("DROP NAMESPACE marts.eu CASCADE", "drop each table");
    sql("ALTER TABLE marts.eu.v RENAME TO lake.raw.changes");
    assertThat(sql("SELECT * FROM raw.changes")).containsExactly("1 10");
    sql("DROP NAMESPACE marts.eu");
    assertThat(lake.namespaces()).containsOnlyKeys("default", "raw");
  }

  @Test
  void aViewKeepsItsNamespaceAndItsColumns() {
    Table table = table("raw.t", TableOptions.DEFAULT, 1, 10, 2, 20);
    sql("USE raw");
    sql("CREATE VIEW default.v (n, weight) COMMENT 'big' AS SELECT * FROM t WHERE kg > 10");
    sql("USE default");
    table("t", TableOptions.DEFAULT, 9, 90);
    sql("CREATE VIEW w AS WITH t AS (SELECT n FROM v) SELECT n + 1 AS n FROM t");
    sql("CREATE VIEW IF NOT EXISTS w AS SELECT 0 AS n");
    write(table::append, 3, 30);
    sql("ALTER TABLE raw.t ADD COLUMN note STRING");
    spark.range(1).createOrReplaceTempView("t");
    assertThat(sql("SELECT weight FROM v")).containsExactly("20", "30");
    assertThat(sql("WITH v AS (SELECT 7 AS n) SELECT * FROM w")).containsExactly("3", "4");
    assertThat(sql("SHOW VIEWS")).containsExactly("default v false", "default w false");
    assertThat(sql("SHOW VIEWS IN lake.default LIKE 'w*'")).containsExactly("default w false");
    assertThat(sql("DESCRIBE v")).containsExactly("n bigint null", "weight bigint null");
    assertThat(lake.view("v").texts()).isEqualTo(Map.of("spark", "SELECT * FROM t WHERE kg > 10"));

    refuses("CREATE VIEW x AS SELECT * FROM t", "INVALID_TEMP_OBJ_REFERENCE");
    refuses("CREATE OR REPLACE VIEW v AS SELECT * FROM w", "RECURSIVE_VIEW");
    refuses("CREATE OR REPLACE VIEW v AS SELECT (SELECT max(n) FROM w) AS n", "RECURSIVE_VIEW");
    refuses("CREATE VIEW v AS SELECT 1 AS n", "AlreadyExists");
    sql("CREATE OR REPLACE VIEW v AS SELECT 1 / (id - 1) AS n FROM raw.t");
    refuses("SELECT * FROM v", "DIVIDE_BY_ZERO");
    sql("ALTER VIEW v RENAME TO raw.v");
    refuses("SELECT * FROM w", "TABLE_OR_VIEW_NOT_FOUND");
    sql("DROP VIEW t");
    sql("DROP VIEW raw.v");
    sql("DROP VIEW IF EXISTS raw.v");
    assertThat(lake.namespaces().get("raw").views()).isEmpty();
    assertThat(sql("TABLE t")).containsExactly("9 90");
  }

  @Test
  void aStarMeansTheColumnsThatItMeant() {
    sql("CREATE TABLE s AS SELECT 1 AS a, 2 AS b");
    sql("CREATE VIEW plain AS SELECT * FROM s");
    var queries =
        List.of(
            "SELECT 1 AS a, 2 AS b UNION SELECT * FROM s",
            "SELECT 1 AS a, 2 AS b UNION TABLE lake.default.s",
            "SELECT 1 AS a, 2 AS b UNION SELECT * FROM s TIMESTAMP AS OF now()",
            "SELECT a, b FROM (SELECT 1 AS a, 2 AS b UNION TABLE s)",
            "SELECT a, b FROM (SELECT 1 AS a, 2 AS b UNION FROM s |> WHERE a = 1)",
            "SELECT a, b FROM (SELECT 1 AS a, 2 AS b INTERSECT TABLE s)",
            "SELECT DISTINCT a, b FROM s WHERE hash(*) = hash(1, 2)",
            "SELECT DISTINCT a, b FROM s, LATERAL (SELECT hash(s.*) h) WHERE h = hash(1, 2)",
            "SELECT DISTINCT a, b FROM s NATURAL JOIN range(5, 6)",
            "SELECT DISTINCT x, y FROM (WITH w (x, y) AS (TABLE s) TABLE w)",
            "SELECT DISTINCT * FROM s",
            "SELECT DISTINCT x, y FROM s AS z (x, y)",
            "SELECT DISTINCT x, y FROM plain AS z (x, y)",
            "WITH w (x, y) AS (SELECT lake.default.s.* FROM s) SELECT DISTINCT * FROM w",
            "SELECT 1 AS a, 2 AS b WHERE (1, 2) IN (SELECT * FROM s)",
            "SELECT DISTINCT concat_ws(' ', array(*)::ARRAY<STRING>) AS both FROM s",
            "SELECT DISTINCT s.* FROM s, s VERSION AS OF 1 AS old WHERE s._row_id >= 0");
    for (int at = 0; at < queries.size(); at++) {
      sql("CREATE VIEW v" + at + " AS " + queries.get(at));
    }
    sql("CREATE VIEW counted AS SELECT count(*) AS n FROM s");
    sql("REPLACE TABLE s AS SELECT b, a, id FROM s, range(2)");
    sql("CREATE OR REPLACE VIEW plain AS SELECT * FROM s");
    for (int at = 0; at < queries.size(); at++) {
      assertThat(sql("TABLE v" + at)).as(queries.get(at)).containsExactly("1 2");
    }
    assertThat(sql("SELECT s.* FROM s, v0")).containsExactly("2 1 0", "2 1 1");
    sql("ALTER TABLE s DROP COLUMN b");
    assertThat(sql("TABLE counted")).containsExactly("2");
    refuses("TABLE v3", "UNRESOLVED_COLUMN");

    sql("CREATE TABLE u AS SELECT 7 AS a");
    sql("CREATE VIEW among AS SELECT a FROM s WHERE a IN (SELECT * FROM u)");
    sql("ALTER TABLE u RENAME COLUMN a TO z");
    refuses("TABLE among", "UNRESOLVED_COLUMN");
  }

  @Test
  void aViewThatSpreadsMovedFieldsIsRefused() {
    String struct = "SELECT named_struct(%s) AS p, array(named_struct(%1$s)) AS list, 3 AS n";
    sql("CREATE TABLE s AS " + struct.formatted("'a', 1, 'b', 2"));
    sql("CREATE VIEW star AS SELECT 1 AS a, 2 AS b UNION SELECT p.* FROM s");
    sql("CREATE VIEW spread AS SELECT a, b FROM s LATERAL VIEW inline(list) x AS a, b");
    sql("CREATE VIEW named AS SELECT p.a, p.b FROM s");
    sql("REPLACE TABLE s AS SELECT n, list, p FROM s");
    for (String view : List.of("star", "spread", "named")) {
      assertThat(sql("TABLE " + view)).containsExactly("1 2");
    }
    sql("REPLACE TABLE s AS " + struct.formatted("'b', 2, 'a', 1"));
    refuses("TABLE star", "has other fields now");
    refuses("TABLE spread", "has other fields now");
    assertThat(sql("TABLE named")).containsExactly("1 2");
    refuses("CREATE VIEW v AS SELECT * FROM IDENTIFIER('s' || '')", "over IDENTIFIER");
  }

  @Test
  void aNameDoesNotPassBetweenQueries() {
    sql("CREATE TABLE s AS SELECT 1 AS id, 5 AS kg, 7 AS n");
    sql("CREATE TABLE u AS SELECT 1 AS id, 0 AS kg");
    String view =
        "CREATE VIEW %s AS SELECT id FROM s WHERE EXISTS (SELECT 1 FROM u WHERE u.id = s.id AND %s)";
    sql(view.formatted("own", "kg = 5"));
    sql(view.formatted("taken", "n = 7"));
    sql("REPLACE TABLE u AS SELECT 0L AS kg, 1L AS id");
    assertThat(sql("TABLE own")).isEmpty();
    assertThat(sql("TABLE taken")).containsExactly("1");
    sql("REPLACE TABLE u AS SELECT 1 AS id, 0 AS n");
    refuses("TABLE own", "a name has passed");
    refuses("TABLE taken", "a name has passed");
  }

  @Test
  void aViewChangesNoValueToKeepItsTypes() {
    sql("CREATE TABLE s AS SELECT 0.5D AS x, 1L AS n, 1L AS m");
    List.of("x", "n", "m").forEach(it -> sql("CREATE VIEW %s AS SELECT %1$s FROM s".formatted(it)));
    sql("REPLACE TABLE s AS SELECT 9007199254740993L AS x, now() AS n, 2 AS m");
    refuses("TABLE x", "is now of the type BIGINT");
    refuses("TABLE n", "is now of the type TIMESTAMP");
    assertThat(sql("TABLE m")).containsExactly("2");
  }

  @Test
  void aFrameFromBeforeTheReplaceCountsNothing() {
    sql("CREATE TABLE s (id BIGINT, kg BIGINT NOT NULL)");
    var old = spark.table("s");
    sql("ALTER TABLE s ADD COLUMN n INT");
    assertThat(old.count()).isZero();
    sql("REPLACE TABLE s AS SELECT 1L AS id, CAST(NULL AS BIGINT) AS kg");
    for (var rows :
        List.of(old.selectExpr("count(kg)"), old.where("kg IS NULL").groupBy().count())) {
      assertThatThrownBy(rows::collect).hasStackTraceContaining("has been replaced");
    }
  }

  @Test
  void aNameThatMayMeanChangesIsRefused() {
    sql("CREATE NAMESPACE raw");
    sql("CREATE TABLE raw.orders AS SELECT 1L AS id");
    write(lake.createTable("raw.orders.changes", Fixtures.PAIRS)::append, 7, 70);
    refuses("TABLE raw.orders.changes", "names both");
    assertThat(sql("SELECT id FROM default.`raw.orders.changes`")).containsExactly("7");
    assertThat(sql("SELECT id FROM default.`raw.orders`.changes")).containsExactly("1");
  }

  @Test
  void aViewWhoseFieldsHaveMovedIsRefused() {
    sql("CREATE TABLE s AS SELECT array(named_struct('a', 1, 'b', 2)) AS p, 3 AS n");
    sql("CREATE VIEW v AS SELECT p FROM s");
    sql("CREATE VIEW w AS SELECT n FROM s");
    assertThat(sql("SELECT p[0].a FROM v")).containsExactly("1");
    sql("REPLACE TABLE s AS SELECT array(named_struct('b', 2, 'a', 1)) AS p, n FROM s");
    assertThat(sql("TABLE w")).containsExactly("3");
    for (String start : List.of("", "CREATE TABLE u AS ", "INSERT INTO s (n) ")) {
      refuses(start + "SELECT (SELECT max(p[0].a) FROM v) AS n", "has other fields now");
    }
  }

  @Test
  void aViewThatAnotherReplacesKeepsNothingOfItsOldText() {
    table("t", TableOptions.DEFAULT, 1, 10);
    sql("CREATE VIEW v AS SELECT kg, id FROM (SELECT * FROM t)");
    sql("ALTER TABLE t ADD COLUMN n INT");
    var texts = Map.of("spark", "SELECT * FROM t WHERE n IS NULL");
    lake.saveView(
        "v", new SqlView(Fixtures.PAIRS, texts, null, List.of("default"), Map.of()), true);
    assertThat(sql("SELECT id, kg FROM v")).containsExactly("1 10");
  }

  @Test
  void aViewIsNeverTakenForATable() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    sql("CREATE VIEW v AS SELECT * FROM t");
    for (String statement :
        List.of(
            "INSERT INTO v VALUES (2, 20)",
            "DELETE FROM v",
            "UPDATE v SET kg = 0",
            "MERGE INTO v USING t ON v.id = t.id WHEN MATCHED THEN DELETE",
            "TRUNCATE TABLE v",
            "DROP TABLE v",
            "DROP TABLE IF EXISTS v",
            "ALTER TABLE v ADD COLUMN n INT",
            "ALTER TABLE v RENAME TO w",
            "CREATE TABLE v (id INT)",
            "CREATE OR REPLACE TABLE v AS SELECT 1 AS id",
            "CREATE OR REPLACE VIEW t AS SELECT 1 AS id",
            "DROP VIEW IF EXISTS t",
            "SELECT * FROM v VERSION AS OF 0",
            "SELECT * FROM v.changes",
            "SELECT * FROM v WITH (startingVersion = 2)",
            "SELECT * FROM v WITH (versionAsOf = 0)")) {
      refuses(statement, "");
    }
    for (String mode : List.of("append", "overwrite", "error")) {
      assertThatThrownBy(() -> spark.table("t").write().mode(mode).saveAsTable("v"), mode);
    }
    assertThatThrownBy(() -> spark.table("t").writeTo("v").append());
    assertThatThrownBy(() -> spark.readStream().table("v").writeStream().format("noop").start());
    assertThat(table.version()).isOne();
    assertThat(sql("TABLE v")).containsExactly("1 10");
    assertThat(sql("SHOW TABLES IN spark_catalog.default")).isEmpty();

    var texts = Map.of("trino", "SELECT * FROM t");
    lake.saveView(
        "v", new SqlView(Fixtures.PAIRS, texts, null, List.of("default"), Map.of()), true);
    refuses("TABLE v", "is written for trino");
    sql("DROP VIEW v");
  }

  @Test
  void aReplaceWithOtherColumnsKeepsTheHistoryAndLosesNoRow() {
    Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    String replace =
        "CREATE OR REPLACE TABLE t PARTITIONED BY (kg) AS SELECT string(meanwhile(kg)) AS kg FROM t";
    meanwhile(() -> write(table::upsert, 3, 30));
    refuses(replace, "ConflictException");
    sql("INSERT INTO t WITH (writer = 'job', sequence = '1') VALUES (4, 40)");
    refuses(replace, "reset the writers");
    table.resetWriter("job");

    var cached = spark.table("t").localCheckpoint();
    write(table::upsert, 5, 50);
    assertThatThrownBy(() -> cached.select("kg").writeTo("t").replace())
        .hasStackTraceContaining("uses a copy of version");
    long before = table.version();
    sql(replace);
    assertThat(sql("TABLE t")).containsExactly("10", "20", "30", "40", "50");
    assertThat(table.version()).isEqualTo(before + 1);
    assertThat(table.latest().settings().key()).isEmpty();
    assertThat(table.latest().settings().partitionBy()).containsExactly("kg");
    assertThat(sql("SELECT max(id) FROM t VERSION AS OF " + before)).containsExactly("5");

    var same = table.latest().replacement(table.latest().schema(), TableOptions.DEFAULT);
    meanwhile(() -> same.create(lake, List.of()));
    refuses("INSERT INTO t SELECT string(meanwhile(id)) FROM range(1)", "ConflictException");
    assertThat(sql("TABLE t")).isEmpty();
  }
}
