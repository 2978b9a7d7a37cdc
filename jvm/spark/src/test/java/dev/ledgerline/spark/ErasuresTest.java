package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overwrites that leave a column out, as those of a frame do that is older than the column. */
class ErasuresTest extends WithSpark {
  private static final String REFUSAL = "leaves out the column \"c\"";

  /** A frame of all the rows, which is also the view v. The view w is made in SQL. */
  private Dataset<Row> outdatedFrame() {
    table("t", Fixtures.KEYED, 1, 10);
    Dataset<Row> frame = spark.table("t");
    frame.createOrReplaceTempView("v");
    sql("CREATE TEMPORARY VIEW w AS SELECT * FROM t");
    sql("ALTER TABLE t ADD COLUMN c INT");
    sql("UPDATE t SET c = 4");
    return frame;
  }

  private String onlyRow() {
    var rows = spark.sql("TABLE t").collectAsList();
    assertThat(rows).hasSize(1);
    return rows.get(0).mkString(" ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT OVERWRITE v SELECT * FROM v",
        "INSERT OVERWRITE v VALUES (2, 20)",
        "INSERT OVERWRITE t BY NAME SELECT * FROM v WHERE id < 3",
        "INSERT INTO v REPLACE WHERE id = 1 SELECT * FROM v",
        "WITH x AS (TABLE v) INSERT OVERWRITE t BY NAME TABLE x",
        "INSERT OVERWRITE t BY NAME TABLE w",
        "INSERT OVERWRITE t BY NAME SELECT x.* FROM range(1), LATERAL (TABLE v) x",
        "INSERT OVERWRITE t (id, kg) SELECT id, kg FROM t",
        "INSERT OVERWRITE t BY NAME SELECT * FROM t VERSION AS OF 1"
      })
  void statementsEraseNoColumnThatTheyLeaveOut(String statement) {
    outdatedFrame();
    refuses(statement, REFUSAL);
    assertThat(onlyRow()).isEqualTo("1 10 4");
  }

  @Test
  void framesAndTheirCopiesEraseNoLaterColumn() {
    Dataset<Row> old = outdatedFrame().filter("id < 3");
    for (Dataset<Row> rows :
        List.of(old, old.localCheckpoint(), spark.createDataFrame(old.rdd(), old.schema()))) {
      var writer = rows.writeTo("t");
      assertThatThrownBy(() -> writer.overwrite(lit(true))).hasStackTraceContaining(REFUSAL);
      assertThatThrownBy(writer::overwritePartitions).hasStackTraceContaining(REFUSAL);
    }
    assertThat(onlyRow()).isEqualTo("1 10 4");
  }

  @Test
  void aFrameMayFillThatColumn() throws NoSuchTableException {
    outdatedFrame().withColumn("c", col("id")).writeTo("t").overwrite(lit(true));
    assertThat(onlyRow()).isEqualTo("1 10 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT OVERWRITE t SELECT *, 5 FROM v                             | 1 10 5
          INSERT OVERWRITE t BY NAME SELECT *, NULL c FROM v                | 1 10 null
          INSERT OVERWRITE t BY NAME SELECT *, CAST(NULL AS INT) c FROM v   | 1 10 null
          INSERT INTO t WITH (onDuplicateKey = 'replace') BY NAME TABLE v   | 1 10 4
          """)
  void writesThatKeepItOrChooseItsValuesAreSaved(String statement, String row) {
    outdatedFrame();
    sql(statement);
    assertThat(onlyRow()).isEqualTo(row);
  }

  @Test
  void onlyTheRowsThatAreReplacedCount() throws NoSuchTableException {
    sql("CREATE TABLE t (id INT, day INT, c INT) PARTITIONED BY (day)");
    sql("INSERT INTO t VALUES (1, 1, 4), (2, 2, NULL)");
    sql("INSERT OVERWRITE t PARTITION (day = 2) (id) VALUES (3)");
    refuses("INSERT OVERWRITE t PARTITION (day = 1) (id) VALUES (3)", REFUSAL);
    spark.sql("SELECT 5 id, 2 day").writeTo("t").overwritePartitions();
    assertThatThrownBy(spark.sql("SELECT 5 id, 1 day").writeTo("t")::overwritePartitions)
        .hasStackTraceContaining(REFUSAL);
    assertThat(sql("TABLE t")).containsExactly("1 1 4", "5 2 null");
  }

  @Test
  void aValueThatComesMeanwhileIsNotErased() {
    Table table = table("t", Fixtures.KEYED);
    sql("INSERT INTO t (id) VALUES (1)");
    meanwhile(() -> write(table::upsert, 1, 10));
    refuses("INSERT OVERWRITE t (id) SELECT meanwhile(id) FROM range(1, 2)", "ConflictException");
    assertThat(onlyRow()).isEqualTo("1 10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"array(1)", "map(1, 2)", "named_struct('a', 1)", "'text'", "0.5D"})
  void valuesOfEveryKindCount(String value) throws NoSuchTableException {
    sql("CREATE TABLE t AS SELECT 1 AS id, if(true, %s, NULL) AS c".formatted(value));
    refuses("INSERT OVERWRITE t (id) VALUES (2)", REFUSAL);
    spark.sql("SELECT 2 AS id WHERE false").writeTo("t").overwritePartitions();
    sql("UPDATE t SET c = NULL");
    sql("INSERT OVERWRITE t (id) VALUES (2)");
    assertThat(onlyRow()).isEqualTo("2 null");
  }

  @Test
  void aBatchThatWasSavedMayBeRepeated() {
    sql("CREATE TABLE t (id INT, c INT)");
    String batch = "INSERT OVERWRITE t WITH (writer = 'w', sequence = '1') (id) VALUES (1)";
    sql(batch);
    sql("UPDATE t SET c = 4");
    sql(batch);
    refuses(batch.replace("'1'", "'2'"), REFUSAL);
    assertThat(onlyRow()).isEqualTo("1 4");
  }

  @Test
  void aStreamErasesNoFieldThatItLacks() throws Exception {
    sql("CREATE TABLE t AS SELECT named_struct('a', 1L, 'b', 4) AS c");
    table("log", Fixtures.KEYED, 1, 5);
    refusesToComplete(spark.readStream().table("log").selectExpr("named_struct('a', sum(kg)) c"));
    assertThat(onlyRow()).isEqualTo("[1,4]");
  }

  @Test
  void aStreamInCompleteModeErasesNoColumn() throws Exception {
    outdatedFrame();
    table("log", Fixtures.KEYED, 1, 5);
    refusesToComplete(spark.readStream().table("log").groupBy("id").sum("kg").toDF("id", "kg"));
    assertThat(onlyRow()).isEqualTo("1 10 4");
  }

  private void refusesToComplete(Dataset<Row> rows) throws Exception {
    var query =
        rows.writeStream()
            .outputMode("complete")
            .option("checkpointLocation", folder.resolve("live").toString())
            .trigger(Trigger.AvailableNow())
            .toTable("t");
    assertThatThrownBy(query::awaitTermination).hasStackTraceContaining(REFUSAL);
  }
}
