package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.io.IOException;
import java.util.List;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

class UsageTest extends WithSpark {
  private DataFrameWriter<Row> overwrite(long kg, String option, String value) {
    return spark
        .sql("SELECT 1L AS id, " + kg + "L AS kg")
        .write()
        .mode("overwrite")
        .option(option, value);
  }

  @Test
  void aDynamicOverwriteKeepsOtherPartitions() {
    sql("CREATE TABLE t (id BIGINT, kg BIGINT) PARTITIONED BY (id)");
    sql("INSERT INTO t VALUES (1, 10), (2, 20)");
    overwrite(11, "partitionOverwriteMode", "dynamic").insertInto("t");
    overwrite(12, "PARTITIONOVERWRITEMODE", "DYNAMIC").saveAsTable("t");
    sql("SET spark.sql.sources.partitionOverwriteMode = dynamic");
    assertThatThrownBy(() -> overwrite(13, "partitionOverwriteMode", "static").insertInto("t"))
        .hasStackTraceContaining("contradicts");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 12", "2 20");
  }

  @Test
  void aDynamicOverwriteIsRefusedIfTheSourceOfAnAdoptionHadOtherPartitions() {
    sql("CREATE TABLE t (id BIGINT, kg BIGINT) TBLPROPERTIES ('adopted-partitions' = 'id')");
    sql("INSERT INTO t VALUES (1, 10), (2, 20)");
    assertThatThrownBy(() -> overwrite(11, "partitionOverwriteMode", "dynamic").insertInto("t"))
        .hasStackTraceContaining("adopted-partitions");
    assertThatThrownBy(() -> spark.table("t").limit(1).writeTo("t").overwritePartitions())
        .hasStackTraceContaining("adopted-partitions");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 10", "2 20");
  }

  private void adoptParquet() throws IOException {
    String source = folder.resolve("source").toString();
    spark.sql("SELECT 1L AS id, 10L AS kg").write().parquet(source);
    command("adopt t " + source);
  }

  @Test
  void aDynamicOverwriteIsRefusedUntilAnAdoptionHasReadItsSourcesPartitions() throws IOException {
    adoptParquet();
    // As an older release left it.
    sql("ALTER TABLE t UNSET TBLPROPERTIES ('adopted-settings')");
    assertThatThrownBy(() -> overwrite(11, "partitionOverwriteMode", "dynamic").insertInto("t"))
        .hasStackTraceContaining("adopt it again");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 10");
    command("adopt t " + folder.resolve("source"));
    overwrite(12, "partitionOverwriteMode", "dynamic").insertInto("t");
    assertThat(sql("SELECT * FROM t")).containsExactly("1 12");
  }

  @Test
  void aTableWhoseSourceTookOnlyAppendsTakesNothingElse() throws IOException {
    adoptParquet();
    sql("ALTER TABLE t SET TBLPROPERTIES ('adopted-rule.delta.appendOnly' = 'true')");
    sql("INSERT INTO t VALUES (2, 20)");
    String merge = "MERGE INTO t USING (SELECT %dL id, 30L kg) s ON t.id = s.id WHEN ";
    sql(merge.formatted(3) + "NOT MATCHED THEN INSERT *");
    for (String statement :
        List.of(
            merge.formatted(1) + "MATCHED THEN UPDATE SET *",
            "UPDATE t SET kg = 0",
            "DELETE FROM t WHERE id = 1",
            "DELETE FROM t WHERE id % 2 = 1",
            "TRUNCATE TABLE t",
            "INSERT OVERWRITE t VALUES (4, 40)",
            "REPLACE TABLE t AS SELECT 4L id, 40L kg",
            "REPLACE TABLE t AS SELECT 4 id")) {
      refuses(statement, "adopted-rule.delta.appendOnly");
    }
    assertThat(sql("SELECT * FROM t")).containsExactly("1 10", "2 20", "3 30");
  }

  @Test
  void whatIsNotHonouredIsRefusedByName() {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    for (String name :
        List.of("replaceWhere", "overwrite-mode", "txnAppId", "branch", "replayAs")) {
      assertThatThrownBy(() -> overwrite(0, name, "x").saveAsTable("t"))
          .hasStackTraceContaining("the option " + name);
    }
    assertThatThrownBy(() -> overwrite(0, "writer", "w").option("sequence", 0).saveAsTable("u"))
        .hasStackTraceContaining("sequence or writer");
    refuses("SELECT * FROM t WITH (endingVersion = 1)", "the option endingVersion");
    refuses("SELECT count(*) FROM t WITH (readChangeFeed = true)", "the option readChangeFeed");
    refuses(
        "SELECT * FROM lake.default.t.changes WITH (startingTimestamp = '2020')",
        "the option startingTimestamp");
    for (String name :
        List.of(
            "spark.wap.branch",
            "spark.databricks.delta.write.txnAppId",
            "spark.ledgerline.writer")) {
      spark.conf().set(name, "x");
      refuses("INSERT INTO t VALUES (3, 30)", "the setting " + name);
      refuses("TRUNCATE TABLE t", "the setting " + name);
      spark.conf().unset(name);
    }
    assertThat(table.version()).isEqualTo(1);
    assertThat(lake.tables()).containsExactly("t");
    overwrite(11, "compression", "zstd").option("mergeSchema", true).saveAsTable("t");
    assertThat(Fixtures.rows(table)).containsExactly("1 11");
  }

  @Test
  void aStreamRefusesWhatItDoesNotHonour() {
    table("t", Fixtures.KEYED, 1, 10);
    Table copy = table("copy", Fixtures.KEYED);
    for (var writer :
        List.of(
            spark.readStream().option("branch", "b").table("t").writeStream(),
            spark.readStream().table("t").writeStream().option("branch", "b"))) {
      writer.option("checkpointLocation", folder.resolve("checkpoint").toString());
      assertThatThrownBy(() -> writer.toTable("copy").awaitTermination(30_000))
          .hasStackTraceContaining("the option branch");
    }
    assertThat(copy.version()).isZero();
  }

  @Test
  void optionsThatAViewWouldDropAreRefused() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    spark.table("t").createOrReplaceTempView("v");
    sql("CREATE TEMPORARY VIEW c AS TABLE lake.default.t.changes");
    refuses("SELECT * FROM c WITH (startingVersion = 2)", "the option startingVersion");
    refuses(
        "INSERT INTO v WITH (writer = 'w', sequence = '1') VALUES (2, 20)", "sequence or writer");
    refuses(
        "INSERT OVERWRITE v WITH (partitionOverwriteMode = 'dynamic') VALUES (2, 20)",
        "a temporary view cannot");
    sql("INSERT INTO v VALUES (2, 20)");
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20");
  }

  @Test
  void aViewOfThePastTakesNoWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    write(table::append, 2, 20);
    spark.read().option("versionAsOf", 1).table("t").createOrReplaceTempView("old");
    assertThat(sql("SELECT * FROM old")).containsExactly("1 10");
    for (String statement :
        List.of(
            "DELETE FROM old",
            "DELETE FROM old WHERE id = 1",
            "UPDATE old SET kg = 0",
            "INSERT INTO old VALUES (3, 30)",
            "INSERT OVERWRITE old VALUES (3, 30)")) {
      refuses(statement, "cannot be written to");
    }
    assertThat(table.version()).isEqualTo(2);
  }

  @Test
  void aPropertyThatAsksForDynamicOverwritesIsNotPassedOver() {
    for (String clause : List.of("OPTIONS", "TBLPROPERTIES")) {
      sql(
          "CREATE TABLE t (id BIGINT, kg BIGINT) PARTITIONED BY (id) %s (partitionOverwriteMode 'dynamic')"
              .formatted(clause));
      sql("INSERT INTO t VALUES (1, 10), (2, 20)");
      refuses("INSERT OVERWRITE t VALUES (1, 11)", "property partitionOverwriteMode");
      overwrite(12, "partitionOverwriteMode", "dynamic").insertInto("t");
      assertThat(sql("TABLE t")).containsExactly("1 12", "2 20");
      sql("DROP TABLE t");
    }
  }

  @Test
  void aFrameIsNotInsertedIntoAViewWithoutItsOptions() throws Exception {
    final Table table = table("t", Fixtures.KEYED, 1, 10, 2, 20);
    spark.table("t").createOrReplaceTempView("v");
    sql("USE spark_catalog.default");
    for (var writer :
        List.of(
            overwrite(11, "partitionOverwriteMode", "dynamic"),
            overwrite(11, "replaceWhere", "id = 1"),
            overwrite(11, "writer", "w").option("sequence", 1).mode("append"))) {
      assertThatThrownBy(() -> writer.insertInto("v")).hasStackTraceContaining("name its table");
    }
    sql("INSERT INTO v VALUES (3, 30)");
    sql("INSERT INTO IDENTIFIER('v') VALUES (4, 40)");
    spark.sql("SELECT 5L AS id, 50L AS kg").writeTo("v").append();
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20", "3 30", "4 40", "5 50");
  }

  @Test
  void eachReadOfOneVersionHasItsOptionsChecked() {
    table("twice", Fixtures.KEYED, 1, 10);
    String query =
        "SELECT * FROM twice VERSION AS OF 1 UNION ALL SELECT * FROM twice VERSION AS OF 1 WITH (%s)";
    refuses(query.formatted("branch = 'b'"), "cannot honour the option branch");
    refuses(query.formatted("'snapshot-id' = '0'"), "snapshot-id");
    assertThat(sql(query.formatted("'split-size' = '9'"))).containsExactly("1 10", "1 10");
  }
}
