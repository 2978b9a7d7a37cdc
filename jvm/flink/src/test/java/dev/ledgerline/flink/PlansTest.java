package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.ledgerline.Table;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans in which Flink would lose or miscount a retraction. */
class PlansTest extends WithSql {
  private static final String JOIN = "JOIN caps %1$s ON s.id = caps.id AND kg < cap";
  private static final String ANTI =
      "WHERE NOT EXISTS (SELECT 1 FROM caps %1$s WHERE s.id = caps.id AND kg > cap)";
  private static final String OLD_ROWS = "/*+ OPTIONS('scan.old-rows' = 'true') */";

  @BeforeEach
  void create() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    allow("unlisted-columns");
    elsewhere(
        "CREATE TABLE s (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE caps (id BIGINT PRIMARY KEY, cap BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, kg BIGINT, owner VARCHAR)",
        "INSERT INTO s SELECT value, 1 FROM generate_series(1, 5)",
        "INSERT INTO caps SELECT id, 50 FROM s",
        "INSERT INTO o SELECT id, 0, 'ann' FROM s");
  }

  private void useMiniBatches() {
    sql.getConfig()
        .set("table.exec.mini-batch.enabled", "true")
        .set("table.exec.mini-batch.allow-latency", "5 s")
        .set("table.exec.mini-batch.size", "1000");
  }

  @ParameterizedTest
  @CsvSource({
    JOIN + ", false, false",
    JOIN + ", true, false",
    JOIN + ", false, true",
    ANTI + ", false, false",
    ANTI + ", true, false",
    "WHERE kg * kg < 50 AND id IN (SELECT id FROM caps %1$s WHERE cap * cap > 0), true, false"
  })
  void rowsThatStopMatchingLeaveJoins(String join, boolean oldRows, boolean batches)
      throws Exception {
    if (batches) {
      useMiniBatches();
    }
    String insert = "INSERT INTO o (id, kg) SELECT s.id, kg FROM s %1$s " + join;
    TableResult job = start(insert.formatted(oldRows ? OLD_ROWS : ""));
    await(job, () -> rows("o").stream().filter(it -> it.endsWith(" 1 ann")).count() == 5);
    Pipeline.write(lake.table("s"), Table::upsert, 1, 99);
    elsewhere(
        "UPDATE s SET kg = 99 WHERE id = 2",
        "DELETE FROM s WHERE id = 3",
        "UPDATE caps SET cap = 0 WHERE id = 4",
        "UPDATE s SET kg = 2 WHERE id = 5");
    await(job, () -> rows("o").equals(List.of("5 2 ann")));
  }

  @Test
  void outerJoinsPadRowsThatStopMatchingInMiniBatches() throws Exception {
    useMiniBatches();
    TableResult job =
        start("INSERT INTO o (id, kg) SELECT s.id, cap FROM s LEFT " + JOIN.formatted(""));
    await(job, () -> rows("o").stream().filter(it -> it.contains(" 50 ")).count() == 5);
    elsewhere("UPDATE caps SET cap = 0 WHERE id = 1", "UPDATE caps SET cap = 9 WHERE id = 5");
    await(job, () -> rows("o").stream().anyMatch(it -> it.startsWith("5 9")));
    assertThat(rows("o")).anyMatch(it -> it.startsWith("1 null"));
  }

  @Test
  void joinsShareTheirSourceWithAggregates() throws Exception {
    elsewhere(
        "CREATE TABLE sums (id BIGINT PRIMARY KEY, kg BIGINT, owner VARCHAR)",
        "INSERT INTO sums SELECT * FROM o");
    TableResult job =
        start(
            """
            EXECUTE STATEMENT SET BEGIN
            INSERT INTO o (id, kg) SELECT s.id, kg FROM s JOIN caps ON s.id = caps.id AND kg < cap;
            INSERT INTO sums (id, kg) SELECT ABS(id), SUM(kg) FROM s GROUP BY ABS(id);
            END""");
    await(job, () -> rows("o").stream().allMatch(it -> it.endsWith(" 1 ann")));
    Pipeline.write(lake.table("s"), Table::upsert, 1, 99);
    elsewhere(
        "UPDATE s SET kg = 98 WHERE id = 2",
        "DELETE FROM s WHERE id IN (3, 4)",
        "UPDATE s SET kg = 2 WHERE id = 5");
    await(job, () -> rows("o").equals(List.of("5 2 ann")));
    await(job, () -> rows("sums").equals(List.of("1 99 ann", "2 98 ann", "5 2 ann")));
  }

  @Test
  void temporalJoinsKeepTheVersionsOfViewsThatTheyShare() throws Exception {
    // In parallel, the view would drop a version that came late.
    sql.getConfig().set("parallelism.default", "1");
    elsewhere("CREATE TABLE priced (id BIGINT PRIMARY KEY, kg BIGINT)");
    sql.executeSql(
        """
        CREATE TEMPORARY TABLE ticks (
          n BIGINT NOT NULL, id AS n * 0 + 1, ts AS TO_TIMESTAMP_LTZ(n * 4000, 3),
          WATERMARK FOR ts AS ts - INTERVAL '1' MINUTE)
        WITH ('connector' = 'datagen', 'scan.parallelism' = '1', 'fields.n.kind' = 'sequence',
          'fields.n.start' = '1', 'fields.n.end' = '3')""");
    sql.executeSql(
        """
        CREATE TEMPORARY VIEW v AS SELECT id, n AS kg, ts FROM (
          SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts DESC) AS r FROM ticks)
        WHERE r = 1""");
    TableResult job =
        start(
            """
            EXECUTE STATEMENT SET BEGIN
            INSERT INTO priced SELECT n, kg FROM ticks t
              JOIN v FOR SYSTEM_TIME AS OF t.ts ON t.id = v.id;
            INSERT INTO o (id, kg) SELECT v.id, kg FROM v JOIN caps ON v.id = caps.id AND kg < cap;
            END""");
    await(job, () -> rows("priced").equals(List.of("1 1", "2 2", "3 3")));
  }

  private static Stream<Arguments> updatingQueries() {
    String sums = "SELECT id, SUM(kg) AS kg FROM scans GROUP BY id";
    String last =
        "SELECT id, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY %s DESC) AS n FROM scans) WHERE n = 1";
    return Stream.of(
        arguments(sums, JOIN, false),
        arguments(sums, JOIN, true),
        arguments(sums, ANTI, false),
        arguments(
            sums, "WHERE EXISTS (SELECT 1 FROM caps WHERE s.id = caps.id AND kg < cap)", false),
        arguments(sums + " ORDER BY kg LIMIT 9", JOIN, false),
        arguments(last.formatted("kg"), JOIN, false),
        arguments(last.formatted("PROCTIME()"), JOIN, false));
  }

  @ParameterizedTest
  @MethodSource("updatingQueries")
  void resultsThatStopMatchingLeaveJoins(String query, String join, boolean batches)
      throws Exception {
    if (batches) {
      useMiniBatches();
    }
    elsewhere(
        "CREATE TABLE scans (id BIGINT NOT NULL, kg BIGINT)", "INSERT INTO scans SELECT * FROM s");
    TableResult job =
        start(
            "INSERT INTO o (id, kg) SELECT s.id, kg FROM (" + query + ") s " + join.formatted(""));
    await(job, () -> rows("o").stream().filter(it -> it.endsWith(" 1 ann")).count() == 5);
    elsewhere("INSERT INTO scans VALUES (1, 99), (2, 99), (3, 99), (4, 99), (5, 2)");
    String kept = query.contains("SUM") ? "5 3 ann" : "5 2 ann";
    await(job, () -> rows("o").equals(List.of(kept)));
  }

  @ParameterizedTest
  @MethodSource("updatingQueries")
  void resultsLeaveJoinsWithAsynchronousState(String query, String join, boolean batches)
      throws Exception {
    sql.getConfig().set("table.exec.async-state.enabled", "true");
    resultsThatStopMatchingLeaveJoins(query, join, batches);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void versionsThatStopMatchingLeaveJoins(boolean batches, String isAsynchronous) throws Exception {
    if (batches) {
      useMiniBatches();
    }
    sql.getConfig().set("table.exec.async-state.enabled", isAsynchronous);
    assertThat(joinVersions("kg < cap")).containsExactly("1 3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conditionsOnTheTimeOfVersionsAreRefused(boolean isAllowed) throws Exception {
    String condition = "CAST(ts AS TIMESTAMP_LTZ(3)) < TO_TIMESTAMP_LTZ(cap * 4000, 3)";
    if (isAllowed) {
      allow("event-time-conditions");
      assertThat(joinVersions(condition)).as("2 should have left").containsExactly("1 3", "2 2");
    } else {
      assertThatThrownBy(() -> joinVersions(condition))
          .hasStackTraceContaining("add 'event-time-conditions' to the setting");
    }
  }

  /** Key 1 has the versions 1 and 3. Key 2 has 2, and then 60. */
  private List<String> joinVersions(String condition) throws Exception {
    sql.getConfig().set("parallelism.default", "1");
    elsewhere(
        "CREATE TABLE scans (id BIGINT NOT NULL, kg BIGINT NOT NULL)",
        "CREATE TABLE joined (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO scans VALUES (1, 1), (2, 2)");
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(1, sql.getConfig().getConfiguration());
    var streams = StreamTableEnvironment.create(env);
    streams.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'ledgerline', 'uri' = '%s')"
            .formatted(folder.resolve("lake")));
    streams.useCatalog("lake");
    streams.createTemporaryView(
        "timed",
        LakeSource.from(folder.resolve("lake").toString(), "scans").follow().read(env),
        Schema.newBuilder()
            .columnByExpression("ts", "TO_TIMESTAMP_LTZ(kg * 4000, 3)")
            .watermark("ts", "ts")
            .build());
    sql.getCatalog("lake").orElseThrow().close();
    sql = streams;
    TableResult job =
        start(
            """
            INSERT INTO joined SELECT v.id, kg FROM (
              SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts DESC) AS r FROM timed) v
            JOIN caps ON v.id = caps.id AND r = 1 AND %s"""
                .formatted(condition));
    await(job, () -> rows("joined").size() == 2);
    elsewhere("INSERT INTO scans VALUES (2, 60)", "INSERT INTO scans VALUES (1, 3)");
    await(job, () -> rows("joined").contains("1 3"));
    return rows("joined");
  }

  @Test
  void rowsThatStopMatchingLeaveJoinsAheadOfOtherSinks() throws Exception {
    var ids = new HashSet<Object>();
    var changes = upserts(("SELECT s.id, kg FROM s %1$s " + JOIN).formatted(OLD_ROWS));
    try {
      while (ids.size() < 5) {
        ids.add(changes.next().getField(0));
      }
      elsewhere("UPDATE s SET kg = 99 WHERE id < 5", "UPDATE s SET kg = 2 WHERE id = 5");
      for (Row row = changes.next(); !row.getField(0).equals(5L); row = changes.next()) {
        assertThat(row.getKind()).isEqualTo(RowKind.DELETE);
        ids.remove(row.getField(0));
      }
    } finally {
      changes.close();
    }
    assertThat(ids).containsExactly(5L);
  }

  @Test
  void skippedRowsAreNotTakenFromResultsThatNeverHadThem() {
    for (String query :
        List.of(
            "id / 9, SUM(kg) FROM s %s GROUP BY id / 9",
            "id, kg FROM s %s ORDER BY kg LIMIT 2",
            "caps.id, kg FROM caps LEFT JOIN s %s ON s.id = caps.id")) {
      refuses(
          "EXPLAIN JSON_EXECUTION_PLAN INSERT INTO o (id, kg) SELECT "
              + query.formatted("/*+ OPTIONS('scan.after-version' = '1') */"),
          "Follow from 'scan.version' instead");
    }
  }

  @Test
  void deletesTakeUnlistedColumnsAwayInMiniBatches() throws Exception {
    useMiniBatches();
    sql.getConfig().set("execution.checkpointing.interval", "2 s");
    elsewhere(
        "CREATE TABLE strict (id BIGINT PRIMARY KEY, kg BIGINT NOT NULL, owner VARCHAR)",
        "INSERT INTO strict SELECT * FROM o",
        "DELETE FROM s WHERE id = 1",
        "INSERT INTO s VALUES (1, 2)",
        "UPDATE s SET kg = 2 WHERE id = 2");
    TableResult job =
        start(
            "INSERT INTO `strict` (id, kg) SELECT * FROM s /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true') */");
    await(job, () -> rows("strict").contains("2 2 ann"));
    await(job, () -> rows("strict").contains("1 2 null"));
  }
}
