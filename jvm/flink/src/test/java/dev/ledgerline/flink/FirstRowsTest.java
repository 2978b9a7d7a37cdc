package dev.ledgerline.flink;

import static dev.ledgerline.Fixtures.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A ROW_NUMBER of 1 over inserts, which Flink may plan as if it displaced no row. One subtask reads
 * one file, so the rows come in the order in which they were inserted.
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

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "PARTITION BY kg / 100, false"})
  void tablesLoseDisplacedRows(String partition, String isAsynchronous) throws Exception {
    sql.getConfig().set("table.exec.async-state.enabled", isAsynchronous);
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 5)");
    run(ending("INSERT INTO o " + RanksTest.FIRST.formatted(partition)));
    expectedToFail(() -> assertThat(rows("o")).containsExactly("2 5"));
  }

  @Test
  void otherSinksLoseDisplacedRows() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (2, 5)");
    try (var changes = upserts(ending(OF_ALL))) {
      changes.next();
      Object next = changes.next().getField(0);
      expectedToFail(() -> assertThat(next).isEqualTo(1L));
    }
  }

  @Test
  void sumsLoseDisplacedRows() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (1, 5)");
    try (var changes = upserts(ending("SELECT 1 AS id, SUM(kg) FROM (%s)".formatted(OF_EACH)))) {
      List<Row> got = new ArrayList<>();
      changes.forEachRemaining(got::add);
      Object sum = got.get(got.size() - 1).getField(1);
      expectedToFail(() -> assertThat(sum).isEqualTo(5L));
    }
  }

  @Test
  void laterRanksLoseDisplacedRows() throws Exception {
    elsewhere("INSERT INTO s VALUES (1, 10), (1, 5)");
    run(ending("INSERT INTO o SELECT * FROM (%s) ORDER BY kg DESC LIMIT 2".formatted(OF_EACH)));
    expectedToFail(() -> assertThat(rows("o")).containsExactly("1 5"));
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
