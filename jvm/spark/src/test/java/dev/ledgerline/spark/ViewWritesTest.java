package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.List;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.collection.immutable.HashMap;

/** Statements whose target is a temporary view. */
class ViewWritesTest extends WithSpark {
  private static final String MERGE =
      "MERGE %s INTO v USING (SELECT 2L id, 5L kg, 'a' more) s ON v.id = s.id WHEN %s";
  private static final String REFUSAL = "cannot be changed through a view";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE id = 1",
        "SELECT * FROM t WHERE abs(id) = 1",
        "SELECT id, kg FROM (SELECT * FROM t WHERE kg = 10)",
        "SELECT * FROM t LIMIT 1",
        "SELECT * FROM t TABLESAMPLE (50 PERCENT)",
        "SELECT t.* FROM t JOIN range(2) r ON t.id = r.id",
        "SELECT t.* FROM range(2) r JOIN t ON t.id = r.id",
        "SELECT 1L id, 1L kg WHERE false UNION ALL SELECT * FROM t WHERE id = 1"
      })
  void viewsOfSomeRowsChangeNothing(String query) {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    sql("CREATE TEMPORARY VIEW v AS " + query);
    refusesEveryWrite();
    spark.sql(query).createOrReplaceTempView("v");
    refusesEveryWrite();
    refuses("WITH c AS (" + query + ") DELETE FROM c", REFUSAL);
    assertThat(table.version()).isOne();
  }

  private void refusesEveryWrite() {
    for (String statement :
        List.of(
            "DELETE FROM v",
            "DELETE FROM IDENTIFIER('v') WHERE 1 = 1",
            "DELETE FROM v WHERE id < 3",
            "UPDATE v SET kg = 5",
            MERGE.formatted("", "MATCHED THEN DELETE"),
            MERGE.formatted("", "NOT MATCHED BY SOURCE THEN DELETE"),
            MERGE.formatted("", "NOT MATCHED THEN INSERT *"),
            MERGE.formatted("WITH SCHEMA EVOLUTION", "NOT MATCHED THEN INSERT *"))) {
      refuses(statement, REFUSAL);
    }
    for (String statement :
        List.of(
            "TRUNCATE TABLE v",
            "INSERT OVERWRITE v VALUES (7, 7)",
            "INSERT INTO v REPLACE WHERE true VALUES (7, 7)")) {
      assertThatThrownBy(() -> sql(statement), statement).isInstanceOf(AnalysisException.class);
    }
    var writer = spark.sql("SELECT 7L id, 7L kg").writeTo("v");
    assertThatThrownBy(() -> writer.overwrite(lit(true))).isInstanceOf(AnalysisException.class);
    assertThatThrownBy(writer::overwritePartitions).isInstanceOf(AnalysisException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "SELECT * FROM t", "SELECT id, kg FROM t x"})
  void viewsOfAllRowsCanBeEmptied(String query) {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    sql("CREATE TEMPORARY VIEW v AS " + query);
    sql("DELETE FROM v");
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  @Test
  void sessionsWithoutTheExtensionEmptyNoTable() {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    var bare =
        new SparkSession(
            spark.sparkContext(),
            Option.empty(),
            Option.empty(),
            new SparkSessionExtensions(),
            spark.conf().getAll(),
            new HashMap<>());
    bare.sql("CREATE TEMPORARY VIEW v AS SELECT * FROM t WHERE id = 1");
    assertThatThrownBy(() -> bare.sql("DELETE FROM v"))
        .hasStackTraceContaining("without the extension");
    assertThat(table.version()).isOne();
  }

  @Test
  void viewsOfSomeRowsMayChooseTheRowsToChange() {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    sql("CREATE TEMPORARY VIEW v AS SELECT * FROM t WHERE id = 1");
    sql("MERGE INTO t USING v ON t.id = v.id + 1 WHEN MATCHED THEN UPDATE SET kg = v.kg");
    sql("DELETE FROM t x WHERE x.id IN (SELECT id FROM v)");
    assertThat(Fixtures.rows(table)).containsExactly("2 10");
  }
}
