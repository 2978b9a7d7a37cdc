package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.Fixtures;
import dev.ledgerline.SqlView;
import dev.ledgerline.Table;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Test;

/** Expected failures. Each asserts the right row, and names the wrong one that it gets. */
class KnownIssuesTest extends WithSpark {
  private static void failsToBe(String right, List<String> found, String wrong) {
    assertThatThrownBy(() -> assertThat(found).containsExactly(right))
        .hasMessageContaining("[\"" + wrong + "\"]");
  }

  @Test
  void aStarInTheViewOfAnotherProgramKeepsItsColumns() {
    sql("CREATE TABLE s AS SELECT 1L AS id, 10L AS kg");
    var texts = Map.of("spark", "SELECT * FROM s AS z (id, kg)");
    lake.saveView(
        "v", new SqlView(Fixtures.PAIRS, texts, null, List.of("default"), Map.of()), false);
    sql("REPLACE TABLE s AS SELECT kg, id FROM s");
    failsToBe("1 10", sql("TABLE v"), "10 1");
  }

  private void copyChanges(String from, String to) throws Exception {
    spark
        .readStream()
        .table("lake.default." + from + ".changes")
        .select("id", "kg")
        .writeStream()
        .option("checkpointLocation", folder.resolve("from-" + from).toString())
        .trigger(Trigger.AvailableNow())
        .toTable(to)
        .awaitTermination();
  }

  @Test
  void twoStreamsThatCopyTablesIntoEachOtherUndoNoWrite() throws Exception {
    Table table = table("a", Fixtures.KEYED, 1, 10);
    table("b", Fixtures.KEYED);
    copyChanges("a", "b");
    write(table::upsert, 1, 500);
    catchThrowable(() -> copyChanges("b", "a"));
    failsToBe("1 500", Fixtures.rows(table), "1 10");
  }

  @Test
  void aValueThatWasCollectedBeforeItsStreamBeganUndoesNoWrite() throws Exception {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    table("log", Fixtures.KEYED, 1, 1);
    long kg = spark.table("t").first().getLong(1);
    write(table::upsert, 1, 500);
    VoidFunction2<Dataset<Row>, Long> add =
        (batch, id) -> sql("UPDATE t SET kg = %d".formatted(kg + 1));
    var stream = spark.readStream().table("log").writeStream().foreachBatch(add);
    catchThrowable(stream.trigger(Trigger.AvailableNow()).start()::awaitTermination);
    failsToBe("1 500", Fixtures.rows(table), "1 11");
  }
}
