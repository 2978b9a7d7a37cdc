package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.functions.ScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that reads the table that it writes is not left half saved. */
class WholeJobsTest extends WithSql {
  private static final String FROM = " FROM t /*+ OPTIONS('scan.follow' = 'false') */";
  private static final String ADD_A = "INSERT INTO t (id, a) SELECT id, a + 1" + FROM;
  private static final String ADD_B = "INSERT INTO t (id, b) SELECT id, b + 1" + FROM;
  private static final String AUDIT = "INSERT INTO audit SELECT id" + FROM;
  private static final AtomicBoolean HAS_READ = new AtomicBoolean();

  /** Tells a test that its job has read a row. */
  public static final class Noted extends ScalarFunction {
    private static final long serialVersionUID = 1L;

    /** Gives its argument. */
    public Long eval(Long value) {
      HAS_READ.set(true);
      return value;
    }
  }

  private void create(String mode) throws Exception {
    if (mode.equals("batch")) {
      connect(EnvironmentSettings.inBatchMode());
    }
    if (!mode.equals("stream")) {
      sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    }
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT)",
        "CREATE TABLE audit (id BIGINT)",
        "INSERT INTO t VALUES (1, 0, 0)");
  }

  private static String both(String first, String second) {
    return "EXECUTE STATEMENT SET BEGIN %s; %s; END".formatted(first, second);
  }

  @ParameterizedTest
  @ValueSource(strings = {"batch", "stream"})
  void twoSinksForTheTableAreRefused(String mode) throws Exception {
    create(mode);
    refuses(both(ADD_A, ADD_B), "has two sinks for it");
    refuses(both("INSERT INTO t VALUES (1, 5, 5)", ADD_B), "has two sinks for it");
    assertThat(rows("t")).containsExactly("1 0 0");
    run("EXPLAIN " + ADD_A, "EXPLAIN JSON_EXECUTION_PLAN " + ADD_A, ADD_A, both(ADD_B, AUDIT));
    assertThat(rows("t")).containsExactly("1 1 1");
    assertThat(rows("audit")).containsExactly("1");
  }

  @Test
  void insertsThatShareOneSinkOrReadNothingAreSaved() throws Exception {
    create("batch");
    run(both("INSERT INTO t (id, a) VALUES (2, 2)", "INSERT INTO t (id, b) VALUES (1, 7)"));
    run(both(ADD_A + " WHERE id = 1", ADD_A + " WHERE id = 2"));
    assertThat(rows("t")).containsExactly("1 1 7", "2 3 null");
  }

  @Test
  void otherSinksAreRefusedWithCheckpoints() throws Exception {
    create("checkpoints");
    refuses(both(ADD_A, AUDIT), "could leave it half saved");
    assertThat(rows("t")).containsExactly("1 0 0");
    assertThat(rows("audit")).isEmpty();
    run(both(ADD_A, AUDIT).replace("'scan.follow' = 'false'", "'scan.version' = '1'"));
    assertThat(rows("t")).containsExactly("1 1 0");
    assertThat(rows("audit")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoints", "stream"})
  void drainedJobsSaveNothing(String mode) throws Exception {
    create(mode);
    HAS_READ.set(false);
    sql.createTemporarySystemFunction("noted", Noted.class);
    run(
        "CREATE TEMPORARY TABLE slow (n BIGINT) WITH ('connector' = 'datagen',"
            + " 'number-of-rows' = '99999', 'rows-per-second' = '10', 'fields.n.min' = '1')");
    TableResult job =
        start(
            ADD_A.replace("a + 1", "noted(a) + 1")
                + " UNION ALL SELECT n, n FROM slow WHERE n < 0");
    JobClient client = job.getJobClient().orElseThrow();
    var end = client.getJobExecutionResult().handle((result, error) -> true);
    await(job, HAS_READ::get);
    // A savepoint fails if a task is just starting or finishing.
    Fixtures.await(
        "the stop",
        () -> {
          try {
            return client
                .stopWithSavepoint(
                    true, folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
                .handle((path, error) -> error == null)
                .applyToEither(end, it -> it)
                .get();
          } catch (IllegalStateException clusterIsGone) {
            return true;
          }
        });
    awaitEnds();
    assertThat(rows("t")).containsExactly("1 0 0");
  }
}
