package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.ConflictException;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/** A statement runs its source once, and claims the keys which that run gave. */
class CheckpointsTest extends WithSpark {
  private static final String MERGE =
      "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN DELETE";
  private static final AtomicLong CALLS = new AtomicLong();

  private Table table;

  /** Gives 7 at its first call, and other keys later. */
  private static long next() {
    return 6 + CALLS.incrementAndGet();
  }

  @BeforeEach
  void create() {
    CALLS.set(0);
    table = table("t", Fixtures.KEYED, 6, 60);
    // Spark would call one that may give null again, in a filter.
    spark
        .udf()
        .register("next", udf((UDF1<Long, Long>) it -> next(), DataTypes.LongType).asNonNullable());
    var fetched = spark.range(0, 1, 1, 1).javaRDD().map(it -> next());
    spark.createDataset(fetched.rdd(), Encoders.LONG()).toDF("id").createOrReplaceTempView("s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        MERGE,
        "MERGE INTO t USING (SELECT DISTINCT id FROM s) s ON t.id = s.id WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (0)",
        "MERGE INTO t USING (SELECT next(id) id FROM range(1)) s ON t.id = s.id WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING (SELECT * FROM range(1)) s ON t.id = next(s.id) WHEN MATCHED THEN DELETE",
        "MERGE INTO t USING (SELECT next(kg) id FROM t) s ON t.id = s.id WHEN MATCHED THEN DELETE",
        "DELETE FROM t WHERE id IN (TABLE s)",
        "DELETE FROM t WHERE id = 6 OR id IN (SELECT next(id) FROM range(1))",
        "UPDATE t SET kg = 0 WHERE id = (SELECT max(id) FROM s)",
        "UPDATE t SET kg = 0 WHERE id = (SELECT max(id) FROM s) OR id + 1 = (SELECT max(id) FROM s)"
      })
  void aStatementClaimsTheKeysOfItsOneRun(String statement) {
    sql("EXPLAIN " + statement);
    assertThat(CALLS).hasValue(0);
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kept = context.getPersistentRDDs().keySet();
    sql(statement);
    assertThat(CALLS).hasValue(1);
    assertThat(context.getPersistentRDDs().keySet()).isSubsetOf(kept);
    assertThatThrownBy(() -> write(table.since(1)::upsert, 7, 70))
        .isInstanceOf(ConflictException.class);
    write(table.since(1)::upsert, 8, 80);
  }

  @Test
  void aMergeIsRefusedByAWriteOfAKeyThatAnRddFetched() {
    spark.table("s").union(spark.sql("SELECT 6L")).createOrReplaceTempView("both");
    meanwhile(() -> write(table::upsert, 7, 70));
    refuses(
        "MERGE INTO t USING both s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = meanwhile(kg)",
        "ConflictException");
  }

  @Test
  void aStatementFailsIfItsCheckpointIsLost() {
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kept = List.copyOf(context.getPersistentRDDs().keySet());
    meanwhile(
        () ->
            context.getPersistentRDDs().values().stream()
                .filter(it -> !kept.contains(it.id()))
                .forEach(it -> it.unpersist(true)));
    CALLS.set(-1);
    refuses(
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = meanwhile(kg + 1)",
        "CHECKPOINT_RDD_BLOCK_ID_NOT_FOUND");
    assertThat(Fixtures.rows(table)).containsExactly("6 60");
  }

  @Test
  void aStatementFailsIfItsCheckpointHasTwoVersions() {
    var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
    var kept = List.copyOf(context.getPersistentRDDs().keySet());
    spark.table("s").union(spark.sql("SELECT 6L")).createOrReplaceTempView("both");
    // The join has looked for 7. The list then reads another task's version, which lacks that.
    meanwhile(
        () -> {
          context.getPersistentRDDs().keySet().stream()
              .filter(it -> !kept.contains(it))
              .forEach(it -> empty(new RDDBlockId(it, 0)));
          write(table::upsert, 7, 70);
        });
    refuses(
        "MERGE INTO t USING both s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = meanwhile(kg + 1)",
        "two tasks have stored different rows");
    assertThat(Fixtures.rows(table)).containsExactly("6 60", "7 70");
  }

  private static void empty(RDDBlockId block) {
    BlockManager blocks = SparkEnv.get().blockManager();
    blocks.removeBlock(block, true);
    blocks.putIterator(
        block,
        CollectionConverters.asScala(List.of().iterator()),
        StorageLevel.MEMORY_AND_DISK(),
        true,
        ClassTag.apply(Object.class));
  }

  @Test
  void aMergeObservesEachRowOnce() throws InterruptedException {
    var seen = new Observation();
    spark.range(5, 8).observe(seen, count("id").as("n")).createOrReplaceTempView("s");
    sql(MERGE);
    assertThat(seen.getAsJava()).containsEntry("n", 3L);
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  @Test
  void aStreamThatMergesCountsEachRowOnce() throws Exception {
    table("log", TableOptions.DEFAULT, 6, 1, 7, 1);
    VoidFunction2<Dataset<Row>, Long> merge =
        (batch, number) -> {
          batch.createOrReplaceTempView("s");
          batch.sparkSession().sql(MERGE);
        };
    var query =
        spark
            .readStream()
            .table("log")
            .writeStream()
            .foreachBatch(merge)
            .option("checkpointLocation", folder.resolve("live").toString())
            .trigger(Trigger.AvailableNow())
            .start();
    query.awaitTermination();
    assertThat(query.recentProgress()[0].numInputRows()).isEqualTo(2);
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  @Test
  void aSourceThatSparkNarrowsToTheTablesKeysStillClaimsTheOthers() {
    String files = folder.resolve("files").toString();
    spark.sql("SELECT id, 1 kg FROM range(6, 8)").write().partitionBy("id").parquet(files);
    spark.read().schema("kg INT, id BIGINT").parquet(files).createOrReplaceTempView("s");
    String insert =
        "INSERT INTO t SELECT -s.id, 0 FROM s JOIN t ON t.id = s.id WHERE hash(t.kg) > -2000000000";
    sql("SET spark.sql.optimizer.dynamicPartitionPruning.reuseBroadcastOnly = false");
    sql("SET spark.sql.optimizer.dynamicPartitionPruning.fallbackFilterRatio = 1000");
    assertThat(sql("EXPLAIN " + insert).get(0)).contains("dynamicpruning");
    sql(insert);
    assertThatThrownBy(() -> write(table.since(1)::upsert, 7, 70))
        .isInstanceOf(ConflictException.class);
  }
}
