package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that end, beside other writers. */
class IsolationTest extends WithSql {
  private static final String ONCE = " /*+ OPTIONS('scan.follow' = 'false') */";
  private static final String ADD = "SELECT id, meanwhile(kg) + 1 AS kg FROM t" + ONCE;
  private static final String MISSED = "conflicts with a write that it missed";
  static final AtomicReference<Callable<?>> MEANWHILE = new AtomicReference<>();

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
  @CsvSource({
    "batch, serializable, 1, true",
    "stream, serializable, 1, true",
    "checkpoints, serializable, 1, true",
    "batch, serializable, 7, false",
    "batch, write-serializable, 1, false"
  })
  void serializableTablesThatAreOnlyReadAreMinded(
      String mode, String isolation, int key, boolean conflicts) throws Exception {
    create(mode, "PRIMARY KEY", isolation);
    elsewhere("CREATE TABLE u (id BIGINT PRIMARY KEY, kg BIGINT)");
    meanwhile("UPDATE t SET kg = 50 WHERE id = " + key);
    String insert = "INSERT INTO u " + ADD + " WHERE id < 5";
    if (conflicts) {
      refuses(insert, MISSED);
      assertThat(rows("u")).isEmpty();
    }
    run(insert);
    assertThat(rows("u")).containsExactly(conflicts ? "1 51" : "1 11", "2 21");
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
  void endlessQueriesMayNotUpsertWhatTheyRead() throws Exception {
    create("checkpoints", "PRIMARY KEY", "write-serializable");
    elsewhere(
        "CREATE TABLE events (id BIGINT NOT NULL, kg BIGINT)", "INSERT INTO events VALUES (1, 5)");
    String join = "INSERT INTO t SELECT e.id, e.kg + t.kg FROM events e JOIN t%s ON e.id = t.id";
    for (String insert :
        List.of(
            "INSERT INTO t SELECT id, ABS(kg) FROM t",
            join.formatted(ONCE),
            join.formatted(" /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true') */"))) {
      assertThatThrownBy(() -> start(insert)).hasStackTraceContaining("could undo others' writes");
    }
    assertThat(lake.table("t").version()).isEqualTo(2);
    TableResult named = start(join.formatted(" /*+ OPTIONS('scan.version' = '1') */"));
    await(named, () -> rows("t").contains("1 15"));
    TableResult appends = start("INSERT INTO events SELECT 9, kg FROM events WHERE id = 1");
    await(appends, () -> rows("events").contains("9 5"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"batch", "stream"})
  void jobsThatConflictSaveNoOtherTable(String mode) throws Exception {
    create(mode, "PRIMARY KEY", "write-serializable");
    lake.createTable("audit", Fixtures.PAIRS);
    meanwhile("UPDATE t SET kg = 50 WHERE id = 1");
    String both =
        "EXECUTE STATEMENT SET BEGIN INSERT INTO t %s; INSERT INTO audit VALUES (1, 1); INSERT INTO audit (id) VALUES (2); END"
            .formatted(ADD);
    refuses(both, MISSED);
    assertThat(rows("audit")).isEmpty();
    run(both);
    assertThat(rows("audit")).containsExactly("1 1", "2 null");
    assertThat(rows("t")).containsExactly("1 51", "2 21", "7 71");
  }

  @ParameterizedTest
  @CsvSource({"none, region", "fixed-delay, region", "fixed-delay, full"})
  void batchJobsThatFailSaveAllOrNothing(String restarts, String failover) throws Exception {
    create("batch", "PRIMARY KEY", "write-serializable");
    sql.getConfig()
        .set("parallelism.default", "1")
        .set("taskmanager.numberOfTaskSlots", "1")
        .set("restart-strategy.type", restarts)
        .set("jobmanager.execution.failover-strategy", failover);
    List.of("a", "b").forEach(it -> lake.createTable(it, Fixtures.PAIRS));
    MEANWHILE.set(
        () -> {
          throw new IllegalStateException("a late failure");
        });
    String both =
        "EXECUTE STATEMENT SET BEGIN INSERT INTO a VALUES (1, 1); INSERT INTO b SELECT n, meanwhile(SUM(kg))"
            + " FROM (SELECT kg, COUNT(*) AS n FROM t GROUP BY kg) GROUP BY n; END";
    if (restarts.equals("none")) {
      refuses(both, "a late failure");
      assertThat(rows("a")).isEmpty();
    }
    run(both);
    assertThat(rows("a")).containsExactly("1 1");
    assertThat(rows("b")).containsExactly("1 100");
  }

  @Test
  void clustersThatRecoverBatchJobsRefuseThoseThatCouldBeHalfSaved() throws Exception {
    create("batch", "PRIMARY KEY", "write-serializable");
    sql.getConfig()
        .set("execution.batch.job-recovery.enabled", "true")
        .set("high-availability.storageDir", folder.resolve("recovery").toUri().toString());
    lake.createTable("audit", Fixtures.PAIRS);
    String both =
        "EXECUTE STATEMENT SET BEGIN INSERT INTO t %s; INSERT INTO audit VALUES (1, 1); END";
    refuses(both.formatted(ADD), "could leave it half saved");
    refuses(both.formatted("VALUES (1, 5)"), "add 'separate-commits' to the setting");
    assertThat(rows("audit")).isEmpty();
    assertThat(rows("t")).containsExactly("1 10", "2 20", "7 70");
    allow("separate-commits");
    refuses(both.formatted(ADD), "could leave it half saved");
    run(both.formatted("VALUES (1, 5)"));
    assertThat(rows("audit")).containsExactly("1 1");
    assertThat(rows("t")).containsExactly("1 5", "2 20", "7 70");
  }

  @Test
  void queriesOfSerializableTablesSaveNothingAtCheckpoints() throws Exception {
    create("checkpoints", "PRIMARY KEY", "serializable");
    lake.createTable("u", Fixtures.PAIRS);
    lake.createTable("audit", Fixtures.PAIRS);
    run(
        "CREATE TEMPORARY TABLE slow (n BIGINT) WITH ('connector' = 'datagen', 'number-of-rows' = '30', 'rows-per-second' = '10', 'scan.parallelism' = '1', 'fields.n.kind' = 'sequence', 'fields.n.start' = '1', 'fields.n.end' = '30')");
    meanwhile("UPDATE t SET kg = 50 WHERE id = 1");
    String insert =
        "INSERT INTO u SELECT n, CASE WHEN n = 29 THEN meanwhile(kg + n) ELSE kg END FROM slow, t"
            + ONCE
            + " WHERE id = 1";
    refuses(insert, MISSED);
    assertThat(rows("u")).isEmpty();
    refuses(
        "EXECUTE STATEMENT SET BEGIN %s; INSERT INTO audit VALUES (1, 1); END".formatted(insert),
        "could leave it half saved");
    assertThat(rows("audit")).isEmpty();
    run(insert);
    assertThat(rows("u")).hasSize(30);
  }

  @Test
  void jobsThatSaveTheirTablesTogetherTakeNoSavepoint() throws Exception {
    create("stream", "PRIMARY KEY", "write-serializable");
    lake.createTable("audit", Fixtures.PAIRS);
    run(
        "CREATE TEMPORARY TABLE slow (n BIGINT) WITH ('connector' = 'datagen', 'number-of-rows' = '99999', 'rows-per-second' = '10')");
    MEANWHILE.set(() -> null);
    TableResult job =
        start(
            "EXECUTE STATEMENT SET BEGIN INSERT INTO t %s; INSERT INTO audit SELECT n, n FROM slow; END"
                .formatted(ADD));
    await(job, () -> MEANWHILE.get() == null);
    // A savepoint fails for another reason if a task is just starting or finishing.
    await(
        job,
        () ->
            job.getJobClient()
                .orElseThrow()
                .triggerSavepoint(folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
                .handle(
                    (path, error) ->
                        ExceptionUtils.stringifyException(error).contains("takes no savepoint"))
                .get());
    assertThat(rows("t")).containsExactly("1 10", "2 20", "7 70");
    assertThat(rows("audit")).isEmpty();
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
