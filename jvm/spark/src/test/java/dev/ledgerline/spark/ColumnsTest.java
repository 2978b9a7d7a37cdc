package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;

class ColumnsTest extends WithSpark {
  @Test
  void aMergeWithSchemaEvolutionStoresNewColumns() {
    sql("CREATE TABLE t (id BIGINT PRIMARY KEY, kg INT)");
    sql("INSERT INTO t VALUES (1, 10), (2, 20)");
    String merge =
        "MERGE WITH SCHEMA EVOLUTION INTO t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *";
    refuses(merge.formatted("SELECT 1L AS id, 'x' AS kg, 1 AS n"), "\"kg\"");
    assertThat(lake.table("t").version()).isEqualTo(1);
    sql(merge.formatted("SELECT id, 5000000000 AS kg, 'oslo' AS depot FROM range(2, 4)"));
    assertThat(sql("SELECT * FROM t"))
        .containsExactly("1 10 null", "2 5000000000 oslo", "3 5000000000 oslo");
  }

  @Test
  void aPathNeverChangesAnotherColumn() {
    sql(
        "CREATE TABLE t AS SELECT named_struct('b', 1, 'c', 2) AS a, 3 AS `a.b`, named_struct('x.y', 4, 'x', named_struct('y', 5, 'z', 6)) AS s");
    for (String change :
        List.of(
            "DROP COLUMN a.b",
            "RENAME COLUMN a.b TO d",
            "ALTER COLUMN a.b TYPE BIGINT",
            "DROP COLUMN s.`x.y`")) {
      refuses("ALTER TABLE t " + change, "is ambiguous");
    }
    sql("ALTER TABLE t DROP COLUMN IF EXISTS `a.c`");
    assertThat(sql("SELECT * FROM t")).containsExactly("[1,2] 3 [4,[5,6]]");
    sql("ALTER TABLE t RENAME COLUMN `a.b` TO ab");
    sql("ALTER TABLE t DROP COLUMN a.b");
    assertThat(sql("SELECT a, ab FROM t")).containsExactly("[2] 3");
  }

  @Test
  void aLengthThatWouldNotBeKeptIsRefused() {
    sql("CREATE TABLE t AS SELECT 'oslo' AS code");
    for (String statement :
        List.of(
            "CREATE TABLE u (code VARCHAR(3))",
            "CREATE OR REPLACE TABLE u (codes ARRAY<CHAR(3)>)",
            "REPLACE TABLE t (code VARCHAR(3))",
            "ALTER TABLE t ADD COLUMN s STRUCT<code: VARCHAR(3)>")) {
      refuses(statement, "use STRING");
    }
    assertThat(lake.tables()).containsExactly("t");
    assertThat(sql("SELECT * FROM t")).containsExactly("oslo");
    sql("SET spark.sql.legacy.charVarcharAsString = true");
    sql("CREATE TABLE u (code VARCHAR(3))");
    assertThat(sql("DESCRIBE u")).containsExactly("code string null");
  }

  @Test
  void aTableIsReplacedWithTheNullabilityThatItDeclares() {
    sql("CREATE TABLE t (id INT NOT NULL, kg INT, s STRUCT<a: INT>)");
    sql("INSERT INTO t VALUES (1, 10, NULL)");
    sql("REPLACE TABLE t AS SELECT * FROM t");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 10 null");
    sql("REPLACE TABLE t (id INT NOT NULL, kg INT, s STRUCT<a: INT>)");
    assertThat(sql("SELECT * FROM t")).isEmpty();
    for (String columns :
        List.of(
            "id INT NOT NULL, kg INT NOT NULL, s STRUCT<a: INT>",
            "id INT NOT NULL, kg INT, s STRUCT<a: INT NOT NULL>",
            "id INT, kg INT, s STRUCT<a: INT>")) {
      sql("REPLACE TABLE t (" + columns + ")");
      assertThat(spark.table("t").schema()).isEqualTo(StructType.fromDDL(columns));
    }
  }

  @Test
  void aDefaultValueIsRefused() {
    sql("CREATE TABLE t AS SELECT 1 AS id");
    refuses("ALTER TABLE t ADD COLUMN kg INT DEFAULT 5", "no default values");
    assertThat(sql("TABLE t")).containsExactly("1");
  }
}
