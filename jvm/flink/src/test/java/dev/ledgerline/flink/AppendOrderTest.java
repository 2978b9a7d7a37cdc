package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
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
