package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unions whose branches have different numbers of subtasks. */
class UnionsTest extends WithSql {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT 9999, COUNT(*) FROM s | 9999 500
          (SELECT id, 7 FROM s ORDER BY id DESC LIMIT 2) | 499 7,500 7
          """)
  void changesOfBranchesWithOneSubtaskKeepTheirOrder(String branch, String kept) throws Exception {
    sql.getConfig().set("parallelism.default", "3");
    elsewhere(
        "CREATE TABLE t AS SELECT value AS id, 0 AS kg FROM generate_series(1, 500)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, n BIGINT)");
    run(
        "CREATE TEMPORARY VIEW s AS SELECT * FROM t /*+ OPTIONS('scan.follow' = 'false') */",
        "INSERT INTO o SELECT kg, COUNT(*) FROM s GROUP BY kg UNION ALL " + branch);
    assertThat(rows("o")).containsExactly(("0 500," + kept).split(","));
  }
}
