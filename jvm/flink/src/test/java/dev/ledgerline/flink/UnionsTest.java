package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.junit.jupiter.api.Test;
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

  @Test
  void changesOfJoinsWithNoEqualColumnsKeepTheirOrder() throws Exception {
    sql.getConfig()
        .set("parallelism.default", "3")
        .set("execution.checkpointing.interval", "100 ms");
    elsewhere(
        "CREATE TABLE l (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE r (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, n BIGINT)",
        "INSERT INTO l SELECT value, 0 FROM generate_series(1, 40)",
        "INSERT INTO r VALUES (0, 0)");
    var env = new StreamExecutionEnvironment(sql.getConfig().getConfiguration());
    streams(env)
        .createStatementSet()
        .addInsertSql(
            "INSERT INTO o SELECT -id, kg FROM l UNION ALL SELECT l.id, l.kg + r.kg FROM l JOIN r ON l.id > r.id")
        .attachAsDataStream();
    var join =
        Step.Submitted.allOf(LakeJobs.check(env.getStreamGraph()))
            .filter(it -> it.description().contains("Calc(select=[id, (kg + kg0)"))
            .findAny()
            .orElseThrow();
    assertThat(join.step().getParallelism()).isEqualTo(1);
    assertThat(join.step().getOutEdges())
        .allMatch(it -> it.getPartitioner() instanceof GlobalPartitioner);
  }

  @Test
  void changesOfBranchesWithOtherNumbersOfSubtasksAreRefused() throws Exception {
    sql.getConfig().set("parallelism.default", "3");
    elsewhere(
        "CREATE TABLE t AS SELECT value AS id, 0 AS kg FROM generate_series(1, 500)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, n BIGINT)");
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(3, sql.getConfig().getConfiguration());
    var streams = streams(env);
    streams.createTemporaryView("two", env.fromSequence(1, 1).setParallelism(2));
    String plain = "SELECT f0, f0 FROM two";
    String counts =
        "SELECT kg, COUNT(*) FROM t /*+ OPTIONS('scan.follow' = 'false') */ GROUP BY kg";
    String insert = "INSERT INTO o %s UNION ALL %s";
    assertThatThrownBy(() -> streams.executeSql(insert.formatted(plain, counts)))
        .hasStackTraceContaining("add 'unequal-branches' to the setting");
    streams.executeSql(insert.formatted(counts, plain)).await();
    assertThat(rows("o")).containsExactly("0 500", "1 1");
  }
}
