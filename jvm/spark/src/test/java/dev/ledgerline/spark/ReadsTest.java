package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

class ReadsTest extends WithSpark {
  @Test
  void aDistinctCountOfAConstantIsOne() {
    Table table = table("t", Fixtures.KEYED);
    String counts = "SELECT (SELECT count(DISTINCT 'north') FROM t), (SELECT count(*) FROM t)";
    assertThat(sql(counts)).containsExactly("0 0");
    write(table::append, 1, 10, 2, 20);
    write(table::upsert, 2, 21, 3, 30);
    assertThat(sql("SELECT count(DISTINCT 'north') FROM t")).containsExactly("1");
    assertThat(sql(counts)).containsExactly("1 3");
    assertThat(sql("SELECT 7 FROM t")).containsExactly("7", "7", "7");
  }

  @Test
  void eachReadInAStatementHasItsOwnOptions() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    write(table::append, 2, 20);
    String all = "SELECT id FROM lake.default.t.changes";
    String first = all + " WITH (endingVersion = 1)";
    String second = all + " WITH (startingVersion = 2)";
    sql("CREATE TEMPORARY VIEW text AS " + first);
    spark.sql(first).createOrReplaceTempView("frame");
    for (String one :
        List.of(
            first,
            "TABLE text",
            "TABLE frame",
            "(WITH c AS (" + first + ") TABLE c)",
            first.replace(
                "lake.default.t.changes", "IDENTIFIER('lake.default.t.' || 'changes')"))) {
      assertThat(sql(one + " UNION ALL " + second)).as(one).containsExactly("1", "2");
      assertThat(sql(second + " UNION ALL " + one)).as(one).containsExactly("1", "2");
      assertThat(sql(one + " UNION ALL " + all)).as(one).containsExactly("1", "1", "2");
      assertThat(sql(all + " WHERE id NOT IN (" + one + ")")).as(one).containsExactly("2");
    }
    refuses(
        "TABLE t UNION ALL SELECT * FROM t WITH (endingVersion = 1)", "the option endingVersion");
  }

  @Test
  void aWriteDoesNotReadTheSnapshotOfAnEarlierExplain() throws Exception {
    Table source = table("a", Fixtures.KEYED, 1, 10);
    table("b", Fixtures.KEYED, 1, 0, 2, 0);
    final Table target = table("c", Fixtures.KEYED);
    Dataset<Row> joined = spark.sql("SELECT a.* FROM a JOIN b ON a.id = b.id");
    assertThat(joined.queryExecution().toString()).contains("BatchScan");
    write(source::append, 2, 20);
    joined.writeTo("c").append();
    assertThat(Fixtures.rows(target)).containsExactly("1 10", "2 20");
  }

  @Test
  void aPinThatIsNamedByDigitsIsNotTakenForThatVersion() throws Exception {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    for (String name : List.of("1", "2", "2026")) {
      command("pin " + name + " t");
    }
    write(table::append, 2, 20);
    refuses("SELECT * FROM t VERSION AS OF '2'", "both a version and a pin");
    assertThat(sql("SELECT * FROM t VERSION AS OF '1'")).containsExactly("1 10");
    refuses("SELECT * FROM t VERSION AS OF '2026'", "both a version and a pin");
  }

  @Test
  void tracingLeavesSparksOwnPlansWorking() {
    table("t", Fixtures.KEYED, 1, 10, 2, 20);
    for (boolean adapts : List.of(true, false)) {
      spark.conf().set("spark.sql.adaptive.enabled", adapts);
      String files = folder.resolve("files-" + adapts).toString();
      spark.table("t").repartition(2).write().partitionBy("id").parquet(files);
      spark.read().parquet(files).createOrReplaceTempView("files");
      String query =
          "SELECT f.kg, (SELECT max(kg) FROM t) FROM files f JOIN t ON f.id = t.id WHERE t.kg < (SELECT max(kg) FROM t) ORDER BY 1 LIMIT 5";
      assertThat(sql(query)).containsExactly("10 20");
      assertThat(sql("EXPLAIN FORMATTED " + query).get(0)).contains("BatchScan");
      assertThat(spark.sql(query).cache().toLocalIterator().next().getLong(0)).isEqualTo(10);
    }
  }
}
