package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;

/** Each test names the wrong row. No format sees the values that pass through a program. */
class KnownIssuesTest extends WithSpark {
  @Test
  void rowsThatWereCollectedUndoAWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    Dataset<Row> rows = spark.table("t");
    spark.createDataFrame(rows.collectAsList(), rows.schema()).createOrReplaceTempView("copy");
    write(table::upsert, 1, 500);
    sql("INSERT OVERWRITE t TABLE copy");
    assertThat(Fixtures.rows(table)).as("a refusal would leave 1 500").containsExactly("1 10");
  }

  @Test
  void aValueThatWasBroadcastUndoesAWrite() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kg = context.broadcast(spark.table("t").first().getLong(1));
    spark.udf().register("known", (UDF0<Long>) kg::value, DataTypes.LongType);
    write(table::upsert, 1, 500);
    sql("INSERT OVERWRITE t SELECT 1, known() + 1");
    assertThat(Fixtures.rows(table)).as("a refusal would leave 1 500").containsExactly("1 11");
  }
}
