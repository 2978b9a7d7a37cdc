package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import org.apache.spark.api.java.function.FlatMapGroupsWithStateFunction;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.GroupStateTimeout;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams into a table with a key, whose rows have no order. */
class UnorderedTest extends WithSpark {
  private static final String REFUSAL = "two different rows";

  private StreamingQuery drain(Dataset<Row> rows, String mode, String checkpoint) throws Exception {
    StreamingQuery query =
        rows.writeStream()
            .outputMode(mode)
            .option("checkpointLocation", folder.resolve(checkpoint).toString())
            .trigger(Trigger.AvailableNow())
            .toTable("b");
    query.awaitTermination();
    return query;
  }

  private void drainThrough(String step) throws Exception {
    Dataset<Row> rows = spark.readStream().table("a");
    FlatMapGroupsWithStateFunction<Long, Row, Long, Row> passOn = (kg, group, state) -> group;
    Dataset<Row> unordered =
        switch (step) {
          case "join" -> rows.join(spark.readStream().table("a").select("kg"), "kg");
          case "aggregate" -> rows.groupBy("kg", "id").count().drop("count");
          default ->
              rows.groupByKey((MapFunction<Row, Long>) it -> it.getLong(1), Encoders.LONG())
                  .flatMapGroupsWithState(
                      passOn,
                      OutputMode.Append(),
                      Encoders.LONG(),
                      Encoders.row(rows.schema()),
                      GroupStateTimeout.NoTimeout());
        };
    drain(unordered, step.equals("aggregate") ? "update" : "append", "live");
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "aggregate", "state"})
  void onlyABatchThatGivesAKeyTwoDifferentRowsFails(String step) throws Exception {
    Table source = table("a", TableOptions.DEFAULT, 1, 10, 2, 20, 1, 10);
    Table target = table("b", Fixtures.KEYED);
    drainThrough(step);
    write(source::append, 1, 11, 3, 30);
    drainThrough(step);
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20", "3 30");
    write(source::append, 2, 21, 4, 40, 2, 22);
    assertThatThrownBy(() -> drainThrough(step)).hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20", "3 30");
  }

  @Test
  void theRowsOfADoubledKeyHaveNoOrder() throws Exception {
    Table source = table("a", Fixtures.KEYED, 1, 10, 2, 20);
    write(source::append, 1, 11);
    Table target = table("b", Fixtures.KEYED);
    Dataset<Row> rows = spark.readStream().table("a");
    assertThatThrownBy(() -> drain(rows, "append", "all")).hasMessageContaining(REFUSAL);
    assertThat(Fixtures.rows(target)).isEmpty();
    drain(rows.where("kg > 10"), "append", "some");
    assertThat(Fixtures.rows(target)).containsExactly("1 11", "2 20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"union", "observe"})
  void puttingRowsInOrderRunsNoStepTwice(String step) throws Exception {
    Table source = table("a", TableOptions.DEFAULT);
    for (long kg = 0; kg < 12; kg += 2) {
      write(source::append, 1, kg, 1, kg + 1);
    }
    Table target = table("b", Fixtures.KEYED);
    Dataset<Row> distinct = spark.readStream().table("a").dropDuplicates("kg");
    Dataset<Row> rows =
        step.equals("union")
            ? distinct.union(spark.readStream().table("a").where("id < 0"))
            : distinct.observe("seen", count("id"));
    var progress = drain(rows, "append", "live").recentProgress()[0];
    assertThat(progress.stateOperators()[0].numRowsTotal()).isEqualTo(12);
    assertThat(Fixtures.rows(target)).containsExactly("1 11");
  }
}
