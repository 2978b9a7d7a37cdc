package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Rows;
import dev.ledgerline.Transaction;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.arrow.memory.RootAllocator;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.CompiledPlan;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that end, beside other writers. */
class IsolationTest extends WithSql {
  private static final String ONCE = " /*+ OPTIONS('scan.follow' = 'false') */";
  private static final String ADD = "SELECT id, meanwhile(kg) + 1 AS kg FROM t" + ONCE;
  private static final String MISSED = "conflicts with a write that it missed";
  private static final AtomicReference<Callable<?>> MEANWHILE = new AtomicReference<>();

  /** Lets a test act while its job is under way. */
  public static final class Meanwhile extends ScalarFunction {
    private static final long serialVersionUID = 1L;

    /** Gives its argument. */
    public Long eval(Long value) throws Exception {
      Callable<?> action = MEANWHILE.getAndSet(null);
      if (action != null) {
        action.call();
      }
      return value;
    }
  }

  private void create(String mode, String key, String isolation) throws Exception {
    if (mode.equals("batch")) {
      connect(EnvironmentSettings.inBatchMode());
    } else if (mode.equals("checkpoints")) {
      sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    }
    MEANWHILE.set(null);
    sql.createTemporarySystemFunction("meanwhile", Meanwhile.class);
    elsewhere(
        "CREATE TABLE t (id BIGINT %s, kg BIGINT) WITH (isolation = '%s')"
            .formatted(key, isolation),
        "INSERT INTO t VALUES (1, 10)",
        "INSERT INTO t VALUES (2, 20), (7, 70)");
  }

  private void meanwhile(String write) {
    MEANWHILE.set(
        () -> {
          command(
              write.equals("compact") ? new String[] {write, "t"} : new String[] {"sql", write});
          return null;
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          batch | PRIMARY KEY | write-serializable | UPDATE t SET kg = 50 WHERE id = 1 | true | 1 50, 2 20, 7 70
          checkpoints | PRIMARY KEY | write-serializable | DELETE FROM t WHERE id = 2 | true | 1 10, 7 70
          stream | PRIMARY KEY | serializable | INSERT OR REPLACE INTO t VALUES (1, 5) | true | 1 5, 2 20, 7 70
          batch | PRIMARY KEY | serializable | INSERT INTO t VALUES (3, 3) | true | 1 10, 2 20, 3 3, 7 70
          batch | NOT NULL | serializable | DELETE FROM t WHERE id = 1 | true | 2 20, 7 70
          batch | NOT NULL | write-serializable | DELETE FROM t WHERE id = 1 | false | 1 11, 2 20, 2 21, 7 70
          batch | PRIMARY KEY | write-serializable | INSERT INTO t VALUES (3, 3) | false | 1 11, 2 21, 3 3, 7 70
          checkpoints | PRIMARY KEY | write-serializable | DELETE FROM t WHERE id = 7 | false | 1 11, 2 21
          batch | PRIMARY KEY | serializable | INSERT INTO t VALUES (9, 9) | false | 1 11, 2 21, 7 70, 9 9
          batch | PRIMARY KEY | serializable | compact | false | 1 11, 2 21, 7 70
          """)
  void insertsUndoNoWriteThatTheyMissed(
      String mode, String key, String isolation, String write, boolean conflicts, String left)
      throws Exception {
    create(mode, key, isolation);
    meanwhile(write);
    String insert = "INSERT INTO t " + ADD + " WHERE id < 5";
    if (conflicts) {
      refuses(insert, MISSED);
    } else {
      run(insert);
    }
    assertThat(rows("t")).containsExactly(left.split(", "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          batch | INSERT INTO t VALUES (3, 3) | 1 11, 2 21, 3 4, 7 71
          checkpoints | UPDATE t SET kg = 50 WHERE id = 1 | 1 51, 2 21, 7 71
          stream | DELETE FROM t WHERE id = 2 | 1 11, 7 71
          batch | DROP TABLE t; CREATE TABLE t AS SELECT 4 AS id, 4 AS kg | 4 5
          """)
  void replacementsUndoNoWriteThatTheyMissed(String mode, String write, String left)
      throws Exception {
    create(mode, "PRIMARY KEY", "write-serializable");
    meanwhile(write);
    refuses(
        "CREATE OR REPLACE TABLE t AS " + ADD,
        write.startsWith("DROP") ? "no longer the table" : MISSED);
    assertThat(lake.tables()).containsExactly("t");
    meanwhile("compact");
    run("CREATE OR REPLACE TABLE t AS " + ADD);
    assertThat(rows("t")).containsExactly(left.split(", "));
  }

  @Test
  void plansRunAgainAndOldVersionsAreWrittenBack() throws Exception {
    create("checkpoints", "PRIMARY KEY", "serializable");
    CompiledPlan plan = sql.compilePlanSql("INSERT INTO t " + ADD);
    plan.execute().await();
    plan.execute().await();
    assertThat(rows("t")).containsExactly("1 12", "2 22", "7 72");
    run("INSERT INTO t SELECT * FROM t /*+ OPTIONS('scan.version' = '1') */");
    assertThat(rows("t")).containsExactly("1 10", "2 22", "7 72");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savepointsKeepTheVersionThatWasRead(boolean isRaced) throws Exception {
    create("checkpoints", "PRIMARY KEY", "serializable");
    sql.getConfig().set("parallelism.default", "1");
    run(
        "CREATE TEMPORARY TABLE slow (n BIGINT) WITH ('connector' = 'datagen', 'number-of-rows' = '9999', 'fields.n.min' = '1')");
    String insert =
        "INSERT INTO t "
            + ADD
            + " UNION ALL SELECT n, n FROM slow /*+ OPTIONS('rows-per-second' = '%d') */ WHERE n < 0";
    MEANWHILE.set(() -> null);
    TableResult job = start(insert.formatted(10));
    await(job, () -> MEANWHILE.get() == null);
    var savepoint = new AtomicReference<String>();
    // A savepoint fails if a task is just starting or finishing.
    await(
        job,
        () ->
            job.getJobClient()
                .orElseThrow()
                .triggerSavepoint(folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
                .thenAccept(savepoint::set)
                .handle((done, error) -> error == null)
                .get());
    job.getJobClient().orElseThrow().cancel();
    awaitEnds();
    sql.getConfig().set("execution.state-recovery.path", savepoint.get());
    if (isRaced) {
      elsewhere("DELETE FROM t WHERE id = 2");
      refuses(insert.formatted(99_999), MISSED);
      assertThat(rows("t")).containsExactly("1 10", "7 70");
    } else {
      run(insert.formatted(99_999));
      assertThat(rows("t")).containsExactly("1 11", "2 21", "7 71");
    }
  }

  @ParameterizedTest
  @CsvSource({"batch, false", "batch, true", "stream, false"})
  void theScansOfQueriesAreOneSnapshot(String mode, String recovers) throws Exception {
    create(mode, "", "write-serializable");
    sql.getConfig()
        .set("execution.batch.job-recovery.enabled", recovers)
        .set("high-availability.storageDir", folder.resolve("recovery").toUri().toString());
    List.of("a", "b").forEach(it -> lake.createTable(it, Fixtures.PAIRS, Fixtures.KEYED));
    run("EXPLAIN JSON_EXECUTION_PLAN SELECT * FROM t" + ONCE, "DROP TABLE t");
    setBoth(0);
    var isOver = new AtomicBoolean();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (long kg = 1; !isOver.get(); kg++) {
                setBoth(kg);
              }
            });
    try {
      String query =
          "SELECT a.id FROM a%1$s JOIN b%1$s ON a.kg = b.kg JOIN (SELECT kg FROM b%1$s WHERE id > 0) c ON a.kg = c.kg";
      for (int round = 0; round < 5; round++) {
        assertThat(CollectionUtil.iteratorToList(sql.executeSql(query.formatted(ONCE)).collect()))
            .containsExactly(Row.of(1L));
      }
    } finally {
      isOver.set(true);
      writer.join();
    }
  }

  private void setBoth(long kg) {
    try (var allocator = new RootAllocator();
        var row = Fixtures.pairs(allocator, 1, kg);
        Transaction both = lake.transaction()) {
      List.of("a", "b").forEach(it -> both.table(it).upsert(Rows.of(row)));
      both.commit();
    }
  }
}
