package dev.ledgerline.spark;

import static dev.ledgerline.Fixtures.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

/** Each asserts what should hold, and is expected to fail. Move it to its subject once it holds. */
class KnownIssuesTest extends WithSpark {
  private static volatile List<Long> queue;

  @Test
  void aMergeClaimsTheKeysThatAnRddFetched() {
    Table table = table("t", Fixtures.KEYED, 6, 60);
    queue = List.of(6L, 7L);
    var keys = spark.range(1).javaRDD().flatMap(it -> queue.iterator());
    spark.createDataset(keys.rdd(), Encoders.LONG()).distinct().createOrReplaceTempView("s");
    meanwhile(
        () -> {
          write(table::upsert, 7, 70);
          queue = List.of(6L);
        });
    String merge =
        "MERGE INTO t USING s ON t.id = s.value WHEN MATCHED THEN UPDATE SET kg = meanwhile(kg + s.value)";
    expectedToFail(() -> refuses(merge, "ConflictException"));
  }

  @Test
  void aSqlViewErasesNoLaterColumn() {
    table("t", Fixtures.KEYED, 1, 10);
    sql("CREATE TEMPORARY VIEW v AS SELECT * FROM t");
    sql("ALTER TABLE t ADD COLUMN c INT");
    sql("UPDATE t SET c = 4");
    expectedToFail(() -> refuses("INSERT OVERWRITE t BY NAME TABLE v", "was made before"));
  }

  @Test
  void aMergeCountsEachRowOfItsSourceOnce() {
    table("t", Fixtures.KEYED, 6, 60);
    var seen = spark.sparkContext().longAccumulator();
    var keys =
        spark
            .range(6, 8)
            .javaRDD()
            .map(
                it -> {
                  seen.add(1);
                  return it;
                });
    spark.createDataset(keys.rdd(), Encoders.LONG()).createOrReplaceTempView("s");
    sql("MERGE INTO t USING s ON t.id = s.value WHEN MATCHED THEN DELETE");
    expectedToFail(() -> assertThat(seen.sum()).isEqualTo(2));
  }

  @Test
  void aKeysNewestRowWinsThroughJoinsOfTwoStreams() throws Exception {
    table("a", TableOptions.DEFAULT);
    sql("INSERT INTO a SELECT id % 5, id FROM range(0, 30, 1, 1)");
    table("b", Fixtures.KEYED);
    spark
        .readStream()
        .table("a")
        .join(spark.readStream().table("a").select("kg"), "kg")
        .writeStream()
        .option("checkpointLocation", folder.resolve("live").toString())
        .trigger(Trigger.AvailableNow())
        .toTable("b")
        .awaitTermination();
    List<String> newest = sql("SELECT id, max(kg) FROM a GROUP BY id");
    expectedToFail(() -> assertThat(sql("SELECT * FROM b")).isEqualTo(newest));
  }

  @Test
  void rowsThatWereCollectedUndoNoWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    Dataset<Row> rows = spark.table("t");
    spark.createDataFrame(rows.collectAsList(), rows.schema()).createOrReplaceTempView("copy");
    write(table::upsert, 1, 500);
    expectedToFail(() -> refuses("INSERT OVERWRITE t TABLE copy", "conflicts"));
  }

  @Test
  void aValueThatWasBroadcastUndoesNoWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kg = context.broadcast(spark.table("t").first().getLong(1));
    spark.udf().register("known", (UDF0<Long>) kg::value, DataTypes.LongType);
    write(table::upsert, 1, 500);
    expectedToFail(() -> refuses("INSERT OVERWRITE t SELECT 1, known() + 1", "conflicts"));
  }
}
