package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.flink.table.api.EnvironmentSettings;
import org.junit.jupiter.api.Test;

/**
 * Each names the wrong value or the error that it gets. Move it to its subject once it is right.
 */
class KnownIssuesTest extends WithSql {
  /** {@link FlinksOwnFaultsTest} shows it with no lake. */
  @Test
  void foldedConstantsThatAreTooLargeBecomeNull() throws Exception {
    run("CREATE TABLE t (price DECIMAL(4, 2))", "INSERT INTO t SELECT 99.5 + 1");
    elsewhere("CREATE TABLE wide AS SELECT CAST(100.5 AS DECIMAL(9, 2)) AS cost");
    run(
        "INSERT INTO t SELECT * FROM wide /*+ OPTIONS('scan.follow' = 'false') */ WHERE cost = 100.5");
    assertThat(rows("t")).as("both should be refused").containsExactly("null", "null");
  }

  @Test
  void castsThatOverflowInTheConditionsOfJoinsFail() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    elsewhere(
        "CREATE TABLE t AS SELECT CAST(1.5 AS DECIMAL(4, 2)) AS price",
        "CREATE TABLE wide AS SELECT CAST(100.5 AS DECIMAL(9, 2)) AS cost");
    refuses(
        "INSERT INTO t SELECT price FROM wide JOIN t ON CAST(cost AS DECIMAL(4, 2)) = price",
        "a number is too large for DECIMAL(4, 2)");
  }
}
