package dev.ledgerline.spark;

import static dev.ledgerline.Fixtures.expectedToFail;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

/** Each asserts what should hold, and is expected to fail. Move it to its subject once it holds. */
class KnownIssuesTest extends WithSpark {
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
