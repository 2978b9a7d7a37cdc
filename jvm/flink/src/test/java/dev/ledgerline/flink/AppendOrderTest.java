package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.data.RowData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a table with no key into one with a key gives each key its last append. */
class AppendOrderTest extends WithSql {
  private static final int KEYS = 30;

  /** Each append gives every key a lighter row, and they are too many for one split. */
  @BeforeEach
  void fill() throws Exception {
    Table log = lake.createTable("log", Fixtures.PAIRS);
    lake.createTable("weights", Fixtures.PAIRS, Fixtures.KEYED);
    for (long kg = 70; kg >= 0; kg--) {
      long[] pairs = new long[2 * KEYS];
      for (int id = 0; id < KEYS; id++) {
        pairs[2 * id] = id;
        pairs[2 * id + 1] = kg;
      }
      Pipeline.write(log, Table::append, pairs);
    }
  }

  private void sort() throws Exception {
    command("compact", "log", "--sort-by", "kg", "--full");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/*+ OPTIONS('scan.old-rows' = 'true') */"})
  void jobsThatFollowStartOnSortedRows(String hint) throws Exception {
    sort();
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    TableResult job = start("INSERT INTO weights SELECT id, kg + 1 FROM log " + hint);
    await(job, () -> !rows("weights").isEmpty());
    Pipeline.write(lake.table("log"), Table::append, KEYS, 0);
    await(job, () -> rows("weights").size() > KEYS);
    assertThat(rows("weights")).allMatch(it -> it.endsWith(" 1"));
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, true, 0",
    "true, false, true, 0",
    "true, false, false, 0",
    "true, false, true, 2",
    "false, true, true, 0",
    "false, false, true, 0",
    "false, false, true, 2"
  })
  void queriesThatEnd(boolean isBatch, boolean isSorted, boolean chains, int readers)
      throws Exception {
    if (isSorted) {
      sort();
    }
    if (isBatch) {
      connect(EnvironmentSettings.inBatchMode());
    }
    sql.getConfig()
        .set("parallelism.default", "3")
        .set("execution.batch.adaptive.auto-parallelism.min-parallelism", "3")
        .set("pipeline.operator-chaining.enabled", String.valueOf(chains));
    String hint = readers == 0 ? "" : ", 'scan.parallelism' = '" + readers + "'";
    run(
        "INSERT INTO weights SELECT id, kg + 1 FROM log /*+ OPTIONS('scan.follow' = 'false'%s) */"
            .formatted(hint));
    assertThat(rows("weights")).hasSize(KEYS).allMatch(it -> it.endsWith(" 1"));
  }

  private static String part(String condition) {
    return "SELECT id, kg FROM log /*+ OPTIONS('scan.follow' = 'false') */ WHERE " + condition;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sourcesThatAreSplitAreRefused(boolean isBatch) throws Exception {
    connect(isBatch ? EnvironmentSettings.inBatchMode() : EnvironmentSettings.inStreamingMode());
    String insert = "INSERT INTO weights ";
    String both = "EXECUTE STATEMENT SET BEGIN %1$s %2$s; %1$s %3$s; END";
    for (String merges : List.of("true", "false")) {
      sql.getConfig()
          .set("table.optimizer.reuse-sink-enabled", merges)
          .set("table.optimizer.reuse-source-enabled", merges);
      refusesToStart(insert + part("kg < 9") + " UNION ALL " + part("kg >= 9"), "split-sources");
      refusesToStart(both.formatted(insert, part("kg < 9"), part("kg >= 9")), "split-sources");
    }
    assertThat(rows("weights")).isEmpty();
    allow("split-sources");
    sort();
    run(insert + part("id < 9") + " UNION ALL " + part("id >= 9"));
    assertThat(rows("weights")).hasSize(KEYS).allMatch(it -> it.endsWith(" 0"));
  }

  @Test
  void unionsOfDifferentTablesAndInsertsOfDifferentColumnsRun() throws Exception {
    elsewhere(
        "CREATE TABLE more AS SELECT 99 AS id, 0 AS kg",
        "CREATE TABLE wide (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT)");
    connect(EnvironmentSettings.inBatchMode());
    run(
        "INSERT INTO weights SELECT * FROM log UNION ALL SELECT * FROM more",
        "EXECUTE STATEMENT SET BEGIN INSERT INTO wide (id, a) SELECT * FROM log; INSERT INTO wide (id, b) SELECT * FROM log; END");
    assertThat(rows("weights")).hasSize(KEYS + 1).allMatch(it -> it.endsWith(" 0"));
    assertThat(rows("wide")).hasSize(KEYS).allMatch(it -> it.endsWith(" 0 0"));
  }

  private void copy(UnaryOperator<DataStream<RowData>> steps) throws Exception {
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(3, sql.getConfig().getConfiguration());
    String uri = folder.resolve("lake").toString();
    var rows = LakeSource.from(uri, "log").read(env).setParallelism(2);
    LakeSink.into(uri, "weights").write(steps.apply(rows), LakeSource.type(rows));
    env.execute();
  }

  @Test
  void programsKeepTheOrderOrAreRefused() throws Exception {
    List<UnaryOperator<DataStream<RowData>>> dealers =
        List.of(it -> it, DataStream::rebalance, DataStream::rescale, DataStream::shuffle);
    for (var dealer : dealers) {
      copy(rows -> dealer.apply(rows).filter(AppendOrderTest::delayHeavyRow).setParallelism(7));
      assertThat(rows("weights")).hasSize(KEYS).allMatch(it -> it.endsWith(" 0"));
    }
    assertThatThrownBy(
            () ->
                copy(
                    rows ->
                        rows.partitionCustom(
                                (Long kg, int count) -> (int) (kg % count), it -> it.getLong(1))
                            .filter(it -> true)))
        .hasStackTraceContaining("add 'unordered-rows' to the setting");
    assertThatThrownBy(() -> copy(rows -> rows.union(rows)))
        .hasStackTraceContaining("add 'split-sources' to the setting");
  }

  /** Lets any row that may overtake this one do so. */
  private static boolean delayHeavyRow(RowData row) throws InterruptedException {
    if (row.getLong(0) == 0 && row.getLong(1) == 1) {
      Thread.sleep(300);
    }
    return true;
  }

  @Test
  void theOrderMayBeGivenUp() throws Exception {
    sort();
    allow("unordered-rows");
    run("INSERT INTO weights SELECT * FROM log /*+ OPTIONS('scan.follow' = 'false') */");
    assertThat(rows("weights")).hasSize(KEYS).allMatch(it -> it.endsWith(" 70"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"SELECT * FROM log; true", "SELECT id, MIN(kg) FROM log GROUP BY id; false"})
  void batchAggregatesAreStillReadByAllSubtasks(String query, boolean isOrdered) {
    var env = StreamExecutionEnvironment.createLocalEnvironment(2);
    env.setRuntimeMode(RuntimeExecutionMode.BATCH);
    var batch = streams(env);
    batch.createStatementSet().addInsertSql("INSERT INTO weights " + query).attachAsDataStream();
    assertThat(
            Step.Submitted.allOf(LakeJobs.check(env.getStreamGraph()))
                .flatMap(it -> it.reading().stream()))
        .singleElement()
        .matches(it -> it.isReadBy(1) != isOrdered);
  }
}
