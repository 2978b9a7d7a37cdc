package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes of a frame that was made before its table gained a column. */
class OldFramesTest extends WithSpark {
  private static final String REFUSAL = "was made before the column \"c\"";

  /** A frame of all the rows, which is also the view v. */
  private Dataset<Row> outdatedFrame() {
    table("t", Fixtures.KEYED, 1, 10);
    Dataset<Row> frame = spark.table("t");
    frame.createOrReplaceTempView("v");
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
        "INSERT OVERWRITE t BY NAME SELECT * FROM v WHERE id < 3",
        "INSERT INTO v REPLACE WHERE id = 1 SELECT * FROM v",
        "WITH w AS (TABLE v) INSERT OVERWRITE t BY NAME TABLE w"
      })
  void itsViewErasesNoLaterColumn(String statement) {
    outdatedFrame();
    refuses(statement, REFUSAL);
    assertThat(onlyRow()).isEqualTo("1 10 4");
  }

  @Test
  void itErasesNoLaterColumn() {
    var writer = outdatedFrame().filter("id < 3").writeTo("t");
    assertThatThrownBy(() -> writer.overwrite(lit(true))).hasStackTraceContaining(REFUSAL);
    assertThatThrownBy(writer::overwritePartitions).hasStackTraceContaining(REFUSAL);
    assertThat(onlyRow()).isEqualTo("1 10 4");
  }

  @Test
  void itMayFillThatColumn() throws NoSuchTableException {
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
          INSERT OVERWRITE t BY NAME SELECT id, kg FROM t                   | 1 10 null
          INSERT OVERWRITE t BY NAME SELECT * FROM t VERSION AS OF 1        | 1 10 null
          INSERT OVERWRITE v VALUES (2, 20)                                 | 2 20 null
          INSERT INTO t WITH (onDuplicateKey = 'replace') BY NAME TABLE v   | 1 10 4
          """)
  void writesThatKeepItOrChooseItsValuesAreSaved(String statement, String row) {
    outdatedFrame();
    sql(statement);
    assertThat(onlyRow()).isEqualTo(row);
  }
}
