package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import java.util.List;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.OperatorIDPair;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MIN, MAX and Top-N of tables that lose rows. */
class ExtremesTest extends WithSql {
  private static final String KEPT = "/*+ OPTIONS('scan.old-rows' = 'false') */";
  private static final String LOST = "has lost or changed a row";

  private void useMiniBatches(String miniBatches) {
    sql.getConfig()
        .set("table.exec.mini-batch.enabled", miniBatches)
        .set("table.exec.mini-batch.allow-latency", "1 s")
        .set("table.exec.mini-batch.size", "100");
  }

  @BeforeEach
  void create() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    elsewhere(
        "CREATE TABLE s (c BIGINT, n BIGINT, kg BIGINT, PRIMARY KEY (c, n))",
        "CREATE TABLE events (c BIGINT, kg BIGINT)",
        "CREATE TABLE best (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO s VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT c, MAX(n) FROM s %s GROUP BY c | false | 1 3 | 1 2
          SELECT 1, MIN(n) FROM s %s | true | 1 1 | 1 2
          SELECT n, kg FROM s %s ORDER BY c, n LIMIT 1 | false | 1 10 | 2 20
          SELECT c, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY c ORDER BY n DESC) r FROM s %s) WHERE r = 1 | false | 1 30 | 1 20
          """)
  void thoseOfKeysAreRefusedWithoutOldRows(
      String query, String miniBatches, String before, String after) throws Exception {
    useMiniBatches(miniBatches);
    String insert = "INSERT INTO best " + query;
    assertThatThrownBy(() -> start(insert.formatted("")))
        .hasStackTraceContaining("would ignore deletes");
    TableResult job = start(insert.formatted("/*+ OPTIONS('scan.old-rows' = 'true') */"));
    await(job, () -> rows("best").equals(List.of(before)));
    elsewhere("DELETE FROM s WHERE n <> 2");
    await(job, () -> rows("best").equals(List.of(after)));
  }

  @Test
  void refusedJobsGoOnFromTheirSavepointsUntilRowsAreLost() throws Exception {
    elsewhere("CREATE TABLE copied (c BIGINT, kg BIGINT)", "INSERT INTO events VALUES (1, 1)");
    String both =
        "EXECUTE STATEMENT SET BEGIN INSERT INTO copied SELECT * FROM events;"
            + " INSERT INTO best SELECT c, MAX(n) FROM s %s GROUP BY c; END";
    assertThatThrownBy(() -> start(both.formatted(""))).hasStackTraceContaining("'false'");
    TableResult first = start(both.formatted(KEPT));
    await(first, () -> rows("best").equals(List.of("1 3")) && !rows("copied").isEmpty());
    String savepoint =
        first
            .getJobClient()
            .orElseThrow()
            .stopWithSavepoint(false, folder.toString(), SavepointFormatType.CANONICAL)
            .get();

    elsewhere(
        "UPDATE s SET kg = 0",
        "INSERT INTO s VALUES (2, 5, 0)",
        "INSERT INTO events VALUES (2, 2)");
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    TableResult resumed = start(both.formatted(KEPT));
    await(resumed, () -> rows("best").contains("2 5") && rows("copied").contains("2 2"));
    assertThat(rows("copied")).containsExactly("1 1", "2 2");

    elsewhere("DELETE FROM s WHERE n = 3", "INSERT INTO s VALUES (3, 1, 0)");
    assertThatThrownBy(resumed::await).hasStackTraceContaining(LOST);
    assertThat(rows("best")).containsExactly("1 3", "2 5");

    elsewhere("DELETE FROM best", "DELETE FROM copied");
    sql.getCatalog("lake").orElseThrow().close();
    connect(EnvironmentSettings.inStreamingMode());
    sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    TableResult afresh = start(both.formatted("/*+ OPTIONS('scan.old-rows' = 'true') */"));
    await(afresh, () -> rows("best").equals(List.of("1 2", "2 5", "3 1")));
    await(afresh, () -> rows("copied").equals(List.of("1 1", "2 2")));
  }

  /** A savepoint names each state by its operator's id. A graph that is only built is unchecked. */
  @Test
  void keptPlansHaveTheOperatorsOfRefusedOnes() {
    assertThat(operatorIds(KEPT)).isEqualTo(operatorIds(""));
  }

  private List<OperatorID> operatorIds(String hint) {
    var env = StreamExecutionEnvironment.createLocalEnvironment(2);
    var streams = streams(env);
    streams
        .toChangelogStream(streams.sqlQuery("SELECT c, MAX(n) FROM s " + hint + " GROUP BY c"))
        .print();
    return env.getStreamGraph().getJobGraph().getVerticesSortedTopologicallyFromSources().stream()
        .flatMap(it -> it.getOperatorIDs().stream())
        .map(OperatorIDPair::getGeneratedOperatorID)
        .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT c, MAX(n) FROM s %s GROUP BY c | true | DELETE FROM s WHERE n = 3
          SELECT c, MAX(n) FROM s %s WHERE kg > 5 GROUP BY c | false | UPDATE s SET kg = 0
          SELECT c, n FROM (SELECT c, COUNT(kg) n FROM s %s GROUP BY c) ORDER BY c LIMIT 2 | false | UPDATE s SET kg = 0
          """)
  void keptPlansFailBeforeTheyAreWrong(String query, String miniBatches, String loss)
      throws Exception {
    useMiniBatches(miniBatches);
    TableResult job = start("INSERT INTO best " + query.formatted(KEPT));
    await(job, () -> rows("best").equals(List.of("1 3")));
    elsewhere(loss);
    assertThatThrownBy(job::await).hasStackTraceContaining(LOST);
  }

  @Test
  void keptPlansTakeUpdatesAheadOfOtherSinks() throws Exception {
    try (var changes = upserts("SELECT n AS id, kg FROM s " + KEPT + " ORDER BY c, n LIMIT 1")) {
      Fixtures.await("the first row", () -> changes.next().getField(1).equals(10L));
      elsewhere("UPDATE s SET kg = 11 WHERE n = 1");
      Fixtures.await("its update", () -> changes.next().getField(1).equals(11L));
      elsewhere("DELETE FROM s WHERE n = 1");
      assertThatThrownBy(changes::next).hasStackTraceContaining(LOST);
    }
  }

  @ParameterizedTest
  @CsvSource({"EXISTS, false, 1, 0", "EXISTS, true, 1, 0", "NOT EXISTS, false, 0, 1"})
  void uncorrelatedSubqueriesNeedNoHint(String exists, String miniBatches, int with, int without)
      throws Exception {
    useMiniBatches(miniBatches);
    elsewhere("INSERT INTO events VALUES (1, 5)");
    TableResult job =
        start("INSERT INTO best SELECT * FROM events WHERE " + exists + " (SELECT 1 FROM s)");
    await(job, () -> rows("best").size() == with);
    elsewhere("DELETE FROM s");
    await(job, () -> rows("best").size() == without);
    elsewhere("INSERT INTO s VALUES (1, 1, 1)");
    await(job, () -> rows("best").size() == with);
  }

  @Test
  void maximaBesideConstantsAreStillRefused() {
    assertThatThrownBy(
            () ->
                start(
                    "INSERT INTO best SELECT IF(MIN(i), 1, 0), MAX(n) FROM (SELECT true AS i, n FROM s)"))
        .hasStackTraceContaining("would ignore deletes");
  }

  @Test
  void othersNeedNoHint() {
    for (String query :
        List.of(
            "SELECT c, MAX(kg) FROM s GROUP BY c",
            "SELECT c, MAX(kg) AS `MAX(kg)` FROM s GROUP BY c",
            "SELECT kg, MIN(n) FROM s GROUP BY kg",
            "SELECT c, SUM(n) FROM s GROUP BY c",
            "SELECT n, kg FROM s ORDER BY kg LIMIT 2",
            "SELECT c, MAX(kg) FROM events GROUP BY c",
            "SELECT * FROM events WHERE EXISTS (SELECT 1 FROM s WHERE s.c = events.c)",
            "SELECT n, e.kg FROM s JOIN (SELECT c, MAX(kg) kg FROM events GROUP BY c) e ON s.c = e.c",
            "SELECT c, MAX(n) FROM s /*+ OPTIONS('scan.follow' = 'false') */ GROUP BY c")) {
      assertThat(sql.explainSql("INSERT INTO best " + query)).contains("Sink");
    }
  }
}
