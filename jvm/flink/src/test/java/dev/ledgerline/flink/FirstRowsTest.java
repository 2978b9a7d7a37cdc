package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.TreeMap;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A ROW_NUMBER of 1 over inserts, which Flink may plan as if it displaced no row. One subtask reads
 * one file, so the rows come in the order in which they were inserted. Such plans are allowed here,
 * but where a test says otherwise.
 */
class FirstRowsTest extends WithSql {
  private static final String OF_ALL = RanksTest.FIRST.formatted("");
  private static final String OF_EACH = RanksTest.FIRST.formatted("PARTITION BY id");

  static void useMiniBatches(TableEnvironment sql) {
    sql.getConfig()
        .set("execution.checkpointing.interval", "100 ms")
        .set("table.exec.mini-batch.enabled", "true")
        .set("table.exec.mini-batch.allow-latency", "1 s")
        .set("table.exec.mini-batch.size", "5");
  }

  private static String ending(String query) {
    return query.replace("FROM s)", "FROM s /*+ OPTIONS('scan.follow' = 'false') */)");
  }

  @BeforeEach
  void createTables() throws Exception {
    sql.getConfig().set("parallelism.default", "1");
    elsewhere(
        "CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT NOT NULL)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, kg BIGINT)");
    allow("displaced-rows");
  }

  @Test
  void keysThatPassToAnotherPartitionStay() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 10), (1, 5)");
    run(ending("INSERT INTO o SELECT kg, id FROM (%s)".formatted(OF_EACH)));
    assertThat(rows("o")).containsExactlyInAnyOrder("5 1", "10 2");
  }

  @Test
  void aggregatesShareThemWithTables() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (1, 5)");
    run(
        "CREATE TEMPORARY TABLE counted (n BIGINT) WITH ('connector' = 'blackhole')",
        "CREATE TEMPORARY VIEW firsts AS " + ending(OF_EACH),
        "EXECUTE STATEMENT SET BEGIN INSERT INTO o SELECT * FROM firsts;"
            + " INSERT INTO counted SELECT COUNT(DISTINCT id) FROM firsts; END");
    assertThat(rows("o")).containsExactly("1 5");
  }

  @Test
  void otherSinksGetTheirMinimum() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 5)");
    try (var changes = upserts(ending("SELECT 1 AS id, MIN(kg) FROM (%s)".formatted(OF_ALL)))) {
      assertThat(changes).toIterable().map(Row::toString).endsWith("+U[1, 5]");
    }
  }

  @Test
  void rowsThatFiltersDropMayBeDisplaced() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 20), (1, 5)");
    run(ending("INSERT INTO o SELECT 1, COUNT(*) FROM (%s) WHERE kg > 15".formatted(OF_EACH)));
    assertThat(rows("o")).containsExactly("1 1");
  }

  @Test
  void sinksOfInsertsGetNoRowTwice() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 5)");
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(1, sql.getConfig().getConfiguration());
    var streams = streams(env);
    try (var got = streams.toDataStream(streams.sqlQuery(ending(OF_ALL))).executeAndCollect()) {
      assertThat(got).toIterable().map(it -> it.getField(0)).containsExactly(1L, 2L);
    }
  }

  private void allowNothing() {
    allow("");
  }

  /** Each plan is refused. If it is allowed, it gives these wrong rows, and not the last column. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | '' | false | 2 | 1 10,2 5 | 2 5
          %s | '' | true | 2 | 1 10,2 5 | 2 5
          %s | PARTITION BY kg / 100 | false | 2 | 1 10,2 5 | 2 5
          SELECT * FROM (%s) WHERE kg > 7 | PARTITION BY id | false | 1 | 1 10 | none
          SELECT * FROM (%s) ORDER BY kg DESC LIMIT 2 | PARTITION BY id | false | 1 | 1 10 | 1 5
          """)
  void tablesWouldKeepDisplacedRows(
      String outer, String partition, String isAsynchronous, long id, String wrong, String right)
      throws Exception {
    sql.getConfig().set("table.exec.async-state.enabled", isAsynchronous);
    String query = ending(outer.formatted(RanksTest.FIRST.formatted(partition)));
    for (String type : List.of("BIGINT", "BIGINT NOT NULL")) {
      elsewhere(
          "DROP TABLE s",
          "CREATE TABLE s (id BIGINT NOT NULL, kg %s)".formatted(type),
          "INSERT INTO s VALUES (1, 10), (%d, 5)".formatted(id),
          "DELETE FROM o");
      allowNothing();
      refusesToStart("INSERT INTO o " + query, "displaced-rows");
      refusesToStart(query, "displaced-rows");
      assertThatThrownBy(() -> upserts(query)).hasStackTraceContaining("displaced-rows");
      allow("displaced-rows");
      run("INSERT INTO o " + query);
      assertThat(rows("o"))
          .as(type + ", which should give " + right)
          .containsExactly(wrong.split(","));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | '' | 2 | +I[1, 10];+U[2, 5]
          %s | PARTITION BY kg / 100 | 2 | +I[1, 10];+U[2, 5]
          SELECT 1 AS id, SUM(kg) FROM (%s) | PARTITION BY id | 1 | +I[1, 10];-U[1, 10];+U[1, 15]
          """)
  void otherSinksWouldKeepDisplacedRows(String outer, String partition, long id, String wrong)
      throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (%d, 5)".formatted(id));
    try (var changes = upserts(ending(outer.formatted(RanksTest.FIRST.formatted(partition))))) {
      assertThat(changes).toIterable().map(Row::toString).containsExactly(wrong.split(";"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | PARTITION BY id | 1 5,2 7
          SELECT CAST(id AS INT) + 1 AS id, kg * 2 FROM (%s) | PARTITION BY id | 2 10,3 14
          SELECT 9 AS id, kg FROM (%s) | '' | 9 5
          """)
  void sinksWhoseKeyIsThePartitionAreRight(String outer, String partition, String kept)
      throws Exception {
    allowNothing();
    elsewhere(
        "DROP TABLE s",
        "CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT)",
        "INSERT INTO s VALUES (1, 10), (2, 7), (1, 5)");
    String query = ending(outer.formatted(RanksTest.FIRST.formatted(partition)));
    run("INSERT INTO o " + query);
    assertThat(rows("o")).containsExactly(kept.split(","));
    var last = new TreeMap<String, String>();
    try (var changes = upserts(query)) {
      changes.forEachRemaining(
          it -> last.put("" + it.getField(0), it.getField(0) + " " + it.getField(1)));
    }
    assertThat(last.values()).containsExactly(kept.split(","));
    refusesToStart(query, "displaced-rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"BIGINT", "BIGINT NOT NULL"})
  void sumsIntoTablesWouldFail(String type) throws Exception {
    elsewhere(
        "DROP TABLE s",
        "CREATE TABLE s (id BIGINT NOT NULL, kg %s)".formatted(type),
        "INSERT INTO s VALUES (1, 10), (1, 5)");
    String insert = ending("INSERT INTO o SELECT 1, SUM(kg) FROM (%s)".formatted(OF_EACH));
    refuses(insert, "This function not require retract method");
    allowNothing();
    refusesToStart(insert, "displaced-rows");
    useMiniBatches(sql);
    run(insert);
    assertThat(rows("o")).containsExactly("1 5");
  }

  @Test
  void tablesShareNoFirstRowWithOtherSinks() throws Exception {
    allowNothing();
    elsewhere("INSERT INTO s VALUES (1, 5), (2, 10)");
    run(
        "CREATE TEMPORARY TABLE other (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT) WITH ('connector' = 'blackhole')",
        "CREATE TEMPORARY VIEW top AS " + ending(OF_ALL).replace("BY kg", "BY kg DESC"));
    String both =
        "EXECUTE STATEMENT SET BEGIN INSERT INTO o SELECT * FROM top; INSERT INTO other SELECT * FROM top; END";
    refusesToStart(both, "displaced-rows");
    sql.getConfig().set("table.optimizer.reuse-sub-plan-enabled", "false");
    run(both);
    assertThat(rows("o")).containsExactly("2 10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s | '' | 2 | 2 5
          %s | PARTITION BY kg / 100 | 2 | 2 5
          SELECT 1 AS id, SUM(kg) FROM (%s) | PARTITION BY id | 1 | 1 5
          SELECT id, kg FROM (%s) ORDER BY kg DESC LIMIT 2 | PARTITION BY id | 1 | 1 5
          """)
  void displacedRowsLeaveWithMiniBatches(String outer, String partition, long id, String kept)
      throws Exception {
    allowNothing();
    useMiniBatches(sql);
    sql.getConfig().set("parallelism.default", "2");
    elsewhere("INSERT INTO s VALUES (1, 10)");
    TableResult job =
        start("INSERT INTO o " + outer.formatted(RanksTest.FIRST.formatted(partition)));
    await(job, () -> rows("o").contains("1 10"));
    elsewhere("INSERT INTO s VALUES (%d, 5)".formatted(id));
    await(job, () -> rows("o").equals(List.of(kept)));
  }
}
