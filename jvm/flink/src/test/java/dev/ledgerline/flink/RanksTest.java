package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Top-Ns in which an update puts one row in another's place. */
class RanksTest extends WithSql {
  private static final String RANKED =
      "(SELECT *, ROW_NUMBER() OVER (ORDER BY kg, id) AS rn FROM s) a";
  private static final String GROUPED =
      "(SELECT *, ROW_NUMBER() OVER (PARTITION BY kg / 4 ORDER BY kg, id) AS rn FROM s) a";
  private static final String COUNTS = "SELECT id, COUNT(*) AS n FROM s GROUP BY id";
  private static final String LAST_COUNT = COUNTS + " ORDER BY id DESC LIMIT 1";

  /** Over a table with no key, Flink's planner takes it to give only inserts. */
  static final String FIRST =
      "SELECT id, kg FROM (SELECT *, ROW_NUMBER() OVER (%s ORDER BY kg) AS rn FROM s) WHERE rn = 1";

  /** For the tests that change tables at random. */
  static final List<String> QUERIES =
      Stream.of(
              "SELECT id, rn FROM %1$s WHERE rn <= 4",
              "SELECT id, rn FROM %1$s WHERE rn <= 20",
              "SELECT rn, id FROM %1$s WHERE rn <= 3",
              "SELECT id, kg FROM %1$s WHERE rn <= 5",
              "SELECT id, kg FROM %1$s WHERE rn = 2",
              "SELECT id, rn FROM %1$s WHERE rn >= 2 AND rn <= 6",
              "SELECT id, kg FROM s ORDER BY kg, id LIMIT 3 OFFSET 1",
              "SELECT rn, r.kg FROM %1$s JOIN r ON a.id = r.id WHERE rn <= 7",
              "SELECT r.id, rn FROM r LEFT JOIN (SELECT * FROM %1$s WHERE rn <= 8) b ON b.id = r.id",
              "SELECT id, rn FROM %2$s WHERE rn <= 2",
              "SELECT id, kg FROM %2$s WHERE rn = 2",
              "SELECT rn, SUM(kg) AS kg FROM %2$s WHERE rn <= 3 GROUP BY rn")
          .map(it -> it.formatted(RANKED, GROUPED))
          .toList();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT id, rn FROM %s WHERE rn <= 2 | 4 1,5 2",
        "SELECT id, kg FROM %s WHERE rn = 2 | 5 7",
        "SELECT id, kg FROM s ORDER BY kg, id LIMIT 2 OFFSET 1 | 2 20,5 7"
      })
  void displacedRowsLeave(String query, String kept) throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    elsewhere(
        "CREATE TABLE s (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO s VALUES (1, 10), (2, 20), (3, 30)");
    TableResult job = start("INSERT INTO o " + query.formatted(RANKED));
    await(job, () -> !rows("o").isEmpty());
    elsewhere(
        "INSERT INTO s VALUES (4, 5)", "DELETE FROM s WHERE id = 1", "INSERT INTO s VALUES (5, 7)");
    await(job, () -> rows("o").stream().anyMatch(it -> it.startsWith("5 ")));
    assertThat(rows("o")).containsExactly(kept.split(","));
  }

  @Test
  void rowsThatMoveKeepUnlistedColumns() throws Exception {
    allow("unlisted-columns");
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    elsewhere(
        "CREATE TABLE s (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, rn BIGINT, owner VARCHAR)",
        "INSERT INTO s VALUES (1, 10), (2, 20), (3, 30)",
        "INSERT INTO o SELECT id, 0, 'ann' FROM s");
    TableResult job =
        start("INSERT INTO o (id, rn) SELECT id, rn FROM " + RANKED + " WHERE rn <= 3");
    await(job, () -> rows("o").contains("3 3 ann"));
    elsewhere("DELETE FROM s WHERE id = 1", "UPDATE s SET kg = 5 WHERE id = 3");
    await(job, () -> rows("o").stream().anyMatch(it -> it.startsWith("3 1")));
    assertThat(rows("o")).containsExactly("2 2 ann", "3 1 ann");
  }

  private static Stream<Arguments> topCounts() {
    String ranked =
        "SELECT id, rn FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY n DESC) AS rn FROM ("
            + COUNTS
            + ")) WHERE rn <= 2";
    return Stream.of(
        arguments(LAST_COUNT, "false", "(3)", List.of("3 1")),
        arguments(LAST_COUNT, "true", "(3)", List.of("3 1")),
        arguments(ranked, "false", "(3), (3), (3)", List.of("1 2", "3 1")));
  }

  @ParameterizedTest
  @MethodSource("topCounts")
  void displacedCountsLeave(String query, String isAsynchronous, String added, List<String> kept)
      throws Exception {
    sql.getConfig()
        .set("execution.checkpointing.interval", "100 ms")
        .set("table.exec.async-state.enabled", isAsynchronous);
    elsewhere(
        "CREATE TABLE s (id BIGINT NOT NULL)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, n BIGINT)",
        "INSERT INTO s VALUES (1), (1), (2)");
    TableResult job = start("INSERT INTO o " + query);
    await(job, () -> !rows("o").isEmpty());
    elsewhere("INSERT INTO s VALUES " + added);
    await(job, () -> rows("o").containsAll(kept));
    assertThat(rows("o")).isEqualTo(kept);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void otherSinksGetDisplacedRowsAsDeletes(String isAsynchronous) throws Exception {
    sql.getConfig()
        .set("parallelism.default", "1")
        .set("execution.checkpointing.interval", "100 ms")
        .set("table.exec.async-state.enabled", isAsynchronous);
    elsewhere("CREATE TABLE s (id BIGINT NOT NULL)", "INSERT INTO s VALUES (1)");
    try (var changes = upserts(LAST_COUNT)) {
      assertThat(changes.next()).hasToString("+I[1, 1]");
      elsewhere("INSERT INTO s VALUES (2)");
      assertThat(changes.next()).hasToString("-D[1, 1]");
      assertThat(changes.next()).hasToString("+U[2, 1]");
    }
  }

  @Test
  void deduplicationKeepsUnlistedColumns() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    elsewhere(
        "CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, kg BIGINT, owner VARCHAR)",
        "INSERT INTO s VALUES (1, 10)",
        "INSERT INTO o VALUES (1, 0, 'ann')");
    TableResult job = start("INSERT INTO o (id, kg) " + FIRST.formatted("PARTITION BY id"));
    await(job, () -> rows("o").contains("1 10 ann"));
    elsewhere("INSERT INTO s VALUES (1, 5)");
    await(job, () -> rows("o").stream().anyMatch(it -> it.startsWith("1 5")));
    assertThat(rows("o")).containsExactly("1 5 ann");
  }

  @ParameterizedTest
  @CsvSource({"kg, true", "kg * -1 DESC, false"})
  void otherSinksGetDisplacedFirstRowsAsDeletes(String order, boolean batches) throws Exception {
    if (batches) {
      FirstRowsTest.useMiniBatches(sql);
    }
    elsewhere("CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT)", "INSERT INTO s VALUES (1, 10)");
    try (var changes = upserts(FIRST.formatted("").replace("BY kg", "BY " + order))) {
      assertThat(changes.next()).hasToString("+I[1, 10]");
      elsewhere("INSERT INTO s VALUES (2, 5)");
      assertThat(changes.next()).hasToString("-D[1, 10]");
      assertThat(changes.next()).hasToString("+U[2, 5]");
    }
  }

  @Test
  void otherSinksGetDeletesThroughJoins() throws Exception {
    elsewhere(
        "CREATE TABLE s (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE r (id BIGINT PRIMARY KEY)",
        "INSERT INTO s VALUES (1, 10), (2, 20)",
        "INSERT INTO r VALUES (2)");
    try (var changes =
        upserts("SELECT * FROM r WHERE id IN (SELECT id FROM s ORDER BY kg LIMIT 1 OFFSET 1)")) {
      changes.next();
      elsewhere("INSERT INTO s VALUES (3, 5)");
      assertThat(changes.next()).hasToString("-D[2]");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          %s ORDER BY id DESC LIMIT 1 | false
          %s ORDER BY id DESC LIMIT 1 | true
          SELECT id, n FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY id DESC) r FROM (%s)) WHERE r = 1 | false
          SELECT id, n FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY m DESC) r FROM (SELECT id, COUNT(*) n, MAX(kg) m FROM s GROUP BY id)) WHERE r = 1 | false
          """)
  void firstRowsAreUpdatedThoughTheirSortKeysStay(String query, String isAsynchronous)
      throws Exception {
    sql.getConfig()
        .set("parallelism.default", "1")
        .set("table.exec.async-state.enabled", isAsynchronous);
    elsewhere(
        "CREATE TABLE t (id BIGINT NOT NULL, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, n BIGINT)",
        "INSERT INTO t VALUES (3, 7), (3, 7), (2, 7)");
    run(
        "CREATE TEMPORARY VIEW s AS SELECT * FROM t /*+ OPTIONS('scan.follow' = 'false') */",
        "INSERT INTO o " + query.formatted(COUNTS));
    assertThat(rows("o")).containsExactly("3 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rn AS id, kg FROM " + RANKED + " WHERE rn <= 2",
        "SELECT id, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY kg) AS rn"
            + " FROM (SELECT DISTINCT id, kg FROM s)) WHERE rn = 1"
      })
  void otherSinksGetNoNeedlessDeletes(String query) throws Exception {
    elsewhere("CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT)", "INSERT INTO s VALUES (1, 10)");
    try (var changes = upserts(query)) {
      changes.next();
      elsewhere("INSERT INTO s VALUES (1, 5)");
      assertThat(changes.next()).hasToString("+U[1, 5]");
    }
  }
}
