package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stream that is started again goes by names, which may have passed to other columns. */
class StreamColumnsTest extends WithSpark {
  private void drain(String source, long accepted) throws Exception {
    spark
        .readStream()
        .option("acceptColumns", accepted)
        .table(source)
        .select("id", "kg")
        .writeStream()
        .option("checkpointLocation", folder.resolve("checkpoint").toString())
        .trigger(Trigger.AvailableNow())
        .toTable("b")
        .awaitTermination();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "lake.default.a.changes"})
  void aStreamStopsAtAReusedNameUntilItAcceptsThatVersion(String source) throws Exception {
    sql("CREATE TABLE a (id BIGINT, unused BIGINT, kg BIGINT)");
    sql("INSERT INTO a VALUES (1, 0, 20)");
    drain(source, 0);
    sql("ALTER TABLE a DROP COLUMN unused");
    sql("INSERT INTO a VALUES (2, 10)");
    drain(source, 0);
    sql("ALTER TABLE a DROP COLUMN kg");
    sql("ALTER TABLE a ADD COLUMN kg BIGINT");
    sql("INSERT INTO a VALUES (3, 5)");
    assertThatThrownBy(() -> drain(source, 4)).hasMessageContaining("set acceptColumns to 5");
    assertThat(sql("SELECT * FROM b")).containsExactly("1 20", "2 10");
    drain(source, 5);
    assertThat(sql("SELECT * FROM b")).containsExactly("1 20", "2 10", "3 5");
    var whole = spark.read().option("startingVersion", 2).table("lake.default.a.changes");
    assertThat(whole.select("kg").count()).isEqualTo(2);
  }
}
