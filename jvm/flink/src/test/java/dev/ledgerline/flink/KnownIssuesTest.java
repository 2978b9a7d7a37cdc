package dev.ledgerline.flink;

import static dev.ledgerline.Fixtures.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.Table;
import java.util.ArrayDeque;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

/** Each asserts what should hold, and is expected to fail. Move it to its subject once it holds. */
class KnownIssuesTest extends WithSql {
  @Test
  void foldedConstantsThatAreTooLargeAreRefused() throws Exception {
    run("CREATE TABLE t (price DECIMAL(4, 2))");
    expectedToFail(() -> refuses("INSERT INTO t SELECT 99.5 + 1", "price"));
    elsewhere("CREATE TABLE wide AS SELECT CAST(100.5 AS DECIMAL(9, 2)) AS cost");
    String known = "SELECT * FROM wide /*+ OPTIONS('scan.follow' = 'false') */ WHERE cost = 100.5";
    expectedToFail(() -> refuses("INSERT INTO t " + known, "price"));
  }

  @Test
  void castsInTheConditionsOfJoinsMayOverflow() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    elsewhere(
        "CREATE TABLE t AS SELECT CAST(1.5 AS DECIMAL(4, 2)) AS price",
        "CREATE TABLE wide AS SELECT CAST(100.5 AS DECIMAL(9, 2)) AS cost");
    String join =
        "INSERT INTO t SELECT price FROM wide JOIN t ON CAST(cost AS DECIMAL(4, 2)) = price";
    expectedToFail(() -> assertThatCode(() -> run(join)).doesNotThrowAnyException());
  }

  @Test
  void deletesTakeUnlistedColumnsAwayThroughAggregates() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "3 s");
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE u (id BIGINT PRIMARY KEY, kg BIGINT, owner VARCHAR)",
        "INSERT INTO t SELECT value, 1 FROM generate_series(1, 5)",
        "INSERT INTO u SELECT *, 'ann' FROM t");
    for (int id = 1; id <= 5; id++) {
      elsewhere("DELETE FROM t WHERE id = " + id, "INSERT INTO t VALUES (" + id + ", 2)");
    }
    TableResult job =
        start(
            "INSERT INTO u (id, kg) SELECT ABS(id), SUM(kg) FROM t /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true') */ GROUP BY ABS(id)");
    await(job, () -> rows("u").stream().anyMatch(it -> it.startsWith("5 2")));
    expectedToFail(() -> assertThat(rows("u")).allMatch(it -> it.endsWith(" 2 null")));
  }

  @Test
  void skippedRowsAreNotTakenFromAggregatesAheadOfOtherSinks() throws Exception {
    sql.getConfig().set("parallelism.default", "1");
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO t VALUES (1, 1)",
        "INSERT INTO t VALUES (2, 20), (3, 30)",
        "DELETE FROM t WHERE id = 1",
        "INSERT INTO t VALUES (9, 0)");
    var sums =
        sql.executeSql(
                "SELECT id / 9, SUM(kg) FROM t /*+ OPTIONS('scan.after-version' = '1') */ GROUP BY id / 9")
            .collect();
    var seen = new ArrayDeque<Object>();
    try {
      for (Row row = sums.next(); row.getField(0).equals(0L); row = sums.next()) {
        seen.add(row.getField(1));
      }
    } finally {
      sums.close();
    }
    expectedToFail(() -> assertThat(seen.getLast()).isEqualTo(50L));
  }

  @Test
  void deletedKeysLeaveMaximaAheadOfOtherSinks() throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT, n BIGINT, PRIMARY KEY (id, n))",
        "INSERT INTO t VALUES (1, 1), (1, 2)");
    var changes = upserts("SELECT id, MAX(n) AS n FROM t GROUP BY id");
    var seen = new ArrayDeque<Object>();
    try {
      seen.add(changes.next().getField(1));
      elsewhere("DELETE FROM t WHERE n = 2", "INSERT INTO t VALUES (2, 2)");
      for (Row row = changes.next(); row.getField(0).equals(1L); row = changes.next()) {
        seen.add(row.getField(1));
      }
    } finally {
      changes.close();
    }
    expectedToFail(() -> assertThat(seen.getLast()).isEqualTo(1L));
  }

  @Test
  void upsertsThatStopMatchingLeaveJoinsAheadOfOtherSinks() throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE caps (id BIGINT PRIMARY KEY, cap BIGINT)",
        "INSERT INTO t VALUES (1, 1)",
        "INSERT INTO caps VALUES (1, 50), (2, 50)");
    var changes = upserts("SELECT t.id, kg FROM t JOIN caps ON t.id = caps.id AND kg < cap");
    try {
      changes.next();
      Pipeline.write(lake.table("t"), Table::upsert, 1, 99);
      elsewhere("INSERT INTO t VALUES (2, 2)");
      expectedToFail(() -> assertThat(changes.next().getField(0)).isEqualTo(1L));
    } finally {
      changes.close();
    }
  }

  @Test
  void upsertsAreNoFurtherMatchesAheadOfOtherSinks() throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE u (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO t VALUES (2, 2), (1, 1)",
        "INSERT INTO u VALUES (1, 1)");
    var changes = upserts("SELECT * FROM t WHERE id IN (SELECT id FROM u)");
    try {
      changes.next();
      Pipeline.write(lake.table("u"), Table::upsert, 1, 99);
      elsewhere("DELETE FROM u WHERE id = 1", "INSERT INTO u VALUES (2, 2)");
      expectedToFail(() -> assertThat(changes.next().getField(0)).isEqualTo(1L));
    } finally {
      changes.close();
    }
  }
}
