package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.nio.file.Files;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Streams whose tables were dropped and brought back while they were stopped. */
class UndropTest extends WithSpark {
  private void copy(String source) throws Exception {
    spark
        .readStream()
        .table(source)
        .select("id", "kg")
        .writeStream()
        .option("checkpointLocation", folder.resolve("live").toString())
        .trigger(Trigger.AvailableNow())
        .toTable("b")
        .awaitTermination();
  }

  @ParameterizedTest
  @CsvSource({"a, a", "a, b", "lake.default.a.changes, a"})
  void noRowIsLostOrDoubled(String source, String dropped) throws Exception {
    Table table = table("a", TableOptions.DEFAULT, 1, 10);
    table("b", TableOptions.DEFAULT);
    copy(source);
    // As after a crash between the table's commit and Spark's.
    Files.delete(folder.resolve("live/commits/0"));
    Files.delete(folder.resolve("live/commits/.0.crc"));
    write(table::append, 2, 20);
    lake.dropTable(dropped);
    command("undrop " + dropped);
    write(table::append, 3, 30);
    copy(source);
    assertThat(Fixtures.rows(lake.table("b"))).containsExactly("1 10", "2 20", "3 30");
  }
}
