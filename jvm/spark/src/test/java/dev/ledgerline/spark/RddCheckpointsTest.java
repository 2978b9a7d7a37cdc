package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes of an RDD that has forgotten its parents. */
class RddCheckpointsTest extends WithSpark {
  private Table table;

  enum Way {
    LOCAL,
    FILES,
    UNPERSISTED,
    BEHIND_A_FINISHED_SHUFFLE,
    TWICE;

    JavaRDD<Row> cut(JavaRDD<Row> rows) {
      switch (this) {
        case LOCAL -> rows.rdd().localCheckpoint();
        case FILES -> rows.checkpoint();
        case UNPERSISTED -> FILES.cut(rows.cache()).unpersist();
        case BEHIND_A_FINISHED_SHUFFLE -> {
          JavaRDD<Row> shuffled = rows.repartition(2);
          shuffled.count();
          return FILES.cut(shuffled.map(it -> it));
        }
        default -> {
          return FILES.cut(LOCAL.cut(rows).map(it -> it));
        }
      }
      rows.map(it -> it).count();
      assertThat(rows.isCheckpointed()).isTrue();
      return rows;
    }
  }

  @BeforeEach
  void create() {
    spark.sparkContext().setCheckpointDir(folder.resolve("checkpoints").toString());
    table = table("t", Fixtures.KEYED, 1, 10);
  }

  private void copy(Way way, String query) {
    JavaRDD<Row> rows = way.cut(spark.sql(query).javaRDD());
    System.gc();
    spark.createDataFrame(rows, spark.table("t").schema()).createOrReplaceTempView("copy");
    forgetReads();
  }

  @ParameterizedTest
  @EnumSource
  void aCheckpointUndoesNoWriteThatItMissed(Way way) {
    copy(way, "SELECT 1L, (SELECT max(kg) + 1 FROM t)");
    write(table::upsert, 1, 500);
    refuses("INSERT OVERWRITE t TABLE copy", "unpersist");
    refuses("INSERT INTO t WITH (onDuplicateKey = 'replace') TABLE copy", "ConflictException");
    refuses("MERGE INTO t USING copy c ON t.id = c.id WHEN MATCHED THEN UPDATE SET *", "unpersist");

    copy(way, "SELECT id, kg + 1 FROM t");
    sql("INSERT OVERWRITE t TABLE copy");
    assertThat(Fixtures.rows(table)).containsExactly("1 501");
  }

  @ParameterizedTest
  @EnumSource
  void aCheckpointOfNoRowsUndoesNoWrite(Way way) {
    copy(way, "SELECT * FROM t WHERE id = 2");
    write(table::upsert, 2, 20);
    refuses("INSERT OVERWRITE t TABLE copy", "unpersist");

    copy(way, "SELECT * FROM t WHERE id = 3");
    sql("INSERT OVERWRITE t TABLE copy");
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aCheckpointOfOtherRowsIsNewData(Way way) {
    table("u", Fixtures.KEYED, 7, 70);
    copy(way, "TABLE t");
    copy(way, "TABLE u");
    write(table::upsert, 1, 500);
    sql("INSERT OVERWRITE t TABLE copy");
    assertThat(Fixtures.rows(table)).containsExactly("7 70");
  }
}
