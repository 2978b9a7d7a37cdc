package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplaceTest extends WithSql {
  private static final String ONCE = " FROM t /*+ OPTIONS('scan.follow' = 'false') */";
  private static final String SLOWLY = " AS SELECT counted(id) AS id FROM slow";
  private static final AtomicInteger SEEN = new AtomicInteger();

  /** Tells a test how many rows its job has read. */
  public static final class Counted extends ScalarFunction {
    private static final long serialVersionUID = 1L;

    /** Gives its argument, but fails as the count reaches zero. */
    public Long eval(Long id) {
      if (SEEN.incrementAndGet() == 0) {
        throw new IllegalStateException("a planned failure");
      }
      return id;
    }
  }

  @BeforeEach
  void create() throws Exception {
    elsewhere("CREATE TABLE t (id BIGINT NOT NULL)", "INSERT INTO t VALUES (1), (2)");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void tablesAreReplacedOnlyByJobsThatSucceed(boolean isBatch, String isAtomic) throws Exception {
    if (isBatch) {
      connect(EnvironmentSettings.inBatchMode());
    }
    sql.getConfig()
        .set("table.rtas-ctas.atomicity-enabled", isAtomic)
        .set("execution.checkpointing.interval", "20 ms")
        .set("restart-strategy.type", "none");
    refuses("REPLACE TABLE t AS SELECT 1 / (id - 2) AS n" + ONCE, "by zero");
    refuses("REPLACE TABLE t WITH ('retention' = '9') AS SELECT 1 AS n", "no span of time");
    assertThat(rows("t")).containsExactly("1", "2");
    run("CREATE OR REPLACE TABLE t AS SELECT id, id * 10 AS kg" + ONCE);
    assertThat(rows("t")).containsExactly("1 10", "2 20");
    run(
        "REPLACE TABLE t (PRIMARY KEY (n) NOT ENFORCED) AS SELECT id / 9 AS n, SUM(kg) AS kg"
            + ONCE
            + " GROUP BY id / 9");
    assertThat(rows("t")).containsExactly("0 30");
    assertThat(lake.table("t").latest().settings().key()).containsExactly("n");
    run("REPLACE TABLE t AS SELECT kg" + ONCE + " WHERE kg < 0");
    assertThat(rows("t")).isEmpty();
    assertThat(lake.table("t").latest().settings().properties()).isEmpty();
    assertThat(lake.tables()).containsExactly("t");
  }

  @Test
  void endlessQueriesReplaceWithTheirFirstRows() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    refuses("REPLACE TABLE t AS SELECT * FROM t", "a query that follows it");
    elsewhere("CREATE TABLE u AS SELECT 'old' AS note");
    TableResult job = start("REPLACE TABLE u AS SELECT * FROM t");
    await(job, () -> rows("u").equals(List.of("1", "2")));
    elsewhere("INSERT INTO t VALUES (3)");
    await(job, () -> rows("u").size() == 3);
    assertThat(lake.tables()).containsExactly("t", "u");
  }

  @Test
  void creationIsAtomicIfThatIsAskedFor() throws Exception {
    sql.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    refuses("CREATE TABLE u AS SELECT 1 / (id - 2) AS n" + ONCE, "by zero");
    refuses("CREATE TABLE t AS SELECT 1 AS id", "already exists");
    assertThat(lake.tables()).containsExactly("t");
    run("CREATE TABLE u AS SELECT *" + ONCE);
    assertThat(rows("u")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE", "CREATE TABLE IF NOT EXISTS", "CREATE OR REPLACE TABLE"})
  void invalidNamesLeaveNoTable(String create) {
    sql.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    for (String name : List.of("a/b", "two words")) {
      refuses(create + " `" + name + "` AS SELECT *" + ONCE, "InvalidInputException");
    }
    assertThat(lake.tables()).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creationAddsNothingToTablesThatExist(boolean isBatch) throws Exception {
    if (isBatch) {
      connect(EnvironmentSettings.inBatchMode());
    }
    String create = "CREATE TABLE IF NOT EXISTS u AS SELECT *" + ONCE;
    run(create);
    refuses(create, "already exists");
    sql.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    run(create, "CREATE TABLE IF NOT EXISTS u AS SELECT 'other' AS note");
    run("CREATE TABLE IF NOT EXISTS u (id BIGINT)", "INSERT INTO u VALUES (3)");
    assertThat(rows("u")).containsExactly("1", "2", "3");
    assertThat(lake.tables()).containsExactly("t", "u");
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void endlessCreationGoesOnOnlyFromItsState(String isAtomic) throws Exception {
    sql.getConfig()
        .set("table.rtas-ctas.atomicity-enabled", isAtomic)
        .set("execution.checkpointing.interval", "50 ms");
    String create = "CREATE TABLE IF NOT EXISTS u AS SELECT * FROM t";
    TableResult job = start(create);
    await(job, () -> rows("u").size() == 2);
    String savepoint =
        job.getJobClient()
            .orElseThrow()
            .stopWithSavepoint(
                false, folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
            .get();
    elsewhere("INSERT INTO t VALUES (3)");
    refuses(create, "already exists");
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    await(start(create), () -> rows("u").contains("3"));
    assertThat(rows("u")).containsExactly("1", "2", "3");
  }

  private void createSlowSource(int rows) throws Exception {
    SEEN.set(0);
    sql.getConfig().set("parallelism.default", "1");
    sql.createTemporarySystemFunction("counted", Counted.class);
    run(
        "CREATE TEMPORARY TABLE slow (id BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '20', 'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '%1$d', 'number-of-rows' = '%1$d')"
            .formatted(rows));
  }

  private JobClient startReplacing() throws Exception {
    createSlowSource(10_000);
    TableResult job = start("REPLACE TABLE t" + SLOWLY);
    await(job, () -> SEEN.get() > 30);
    return job.getJobClient().orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainedJobsReplaceNothing(boolean takesCheckpoints) throws Exception {
    if (takesCheckpoints) {
      sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    }
    var stop =
        startReplacing()
            .stopWithSavepoint(
                true, folder.resolve("stop").toString(), SavepointFormatType.CANONICAL);
    assertThat(stop.handle((path, error) -> error == null).get()).isEqualTo(takesCheckpoints);
    awaitEnds();
    assertThat(rows("t")).containsExactly("1", "2");
    assertThat(lake.tables()).containsExactly("t");
  }

  @Test
  void queriesWithConstantsWaitForAllTheirRows() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    createSlowSource(10_000);
    TableResult job = start("REPLACE TABLE t" + SLOWLY + " UNION ALL SELECT CAST(0 AS BIGINT)");
    await(job, () -> SEEN.get() > 100);
    assertThat(rows("t")).containsExactly("1", "2");
  }

  @Test
  void replacementsDoNotResumeFromOtherJobs() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "1 h");
    String savepoint =
        startReplacing()
            .stopWithSavepoint(
                false, folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
            .get();
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    for (String options : List.of("", " WITH ('sink.replay-from' = '1')")) {
      refuses("REPLACE TABLE t" + options + SLOWLY, "Start it with no state");
    }
    assertThat(rows("t")).containsExactly("1", "2");
  }

  @Test
  void replacementsResumeFromTheirOwnCheckpoints() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    // This source can still take a checkpoint after a chained step has failed, and skip that row.
    sql.getConfig().set("pipeline.operator-chaining.enabled", "false");
    createSlowSource(80);
    SEEN.set(-60);
    run("REPLACE TABLE t" + SLOWLY);
    assertThat(rows("t")).hasSize(80).doesNotHaveDuplicates();
  }
}
