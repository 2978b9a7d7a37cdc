package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplaceTest extends WithSql {
  private static final String ONCE = " FROM t /*+ OPTIONS('scan.follow' = 'false') */";

  @BeforeEach
  void create() throws Exception {
    elsewhere("CREATE TABLE t (id BIGINT NOT NULL)", "INSERT INTO t VALUES (1), (2)");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void tablesAreReplacedOnlyByJobsThatSucceed(boolean isBatch, String isAtomic) throws Exception {
    if (isBatch) {
      connect(EnvironmentSettings.inBatchMode());
    }
    sql.getConfig()
        .set("table.rtas-ctas.atomicity-enabled", isAtomic)
        .set("execution.checkpointing.interval", "20 ms")
        .set("restart-strategy.type", "none");
    refuses("REPLACE TABLE t AS SELECT 1 / (id - 2) AS n" + ONCE, "by zero");
    refuses("REPLACE TABLE t WITH ('retention' = '9') AS SELECT 1 AS n", "no span of time");
    assertThat(rows("t")).containsExactly("1", "2");
    run("CREATE OR REPLACE TABLE t AS SELECT id, id * 10 AS kg" + ONCE);
    assertThat(rows("t")).containsExactly("1 10", "2 20");
    run(
        "REPLACE TABLE t (PRIMARY KEY (n) NOT ENFORCED) AS SELECT id / 9 AS n, SUM(kg) AS kg"
            + ONCE
            + " GROUP BY id / 9");
    assertThat(rows("t")).containsExactly("0 30");
    assertThat(lake.table("t").latest().settings().key()).containsExactly("n");
    run("REPLACE TABLE t AS SELECT kg" + ONCE + " WHERE kg < 0");
    assertThat(rows("t")).isEmpty();
    assertThat(lake.table("t").latest().settings().properties()).isEmpty();
    assertThat(lake.tables()).containsExactly("t");
  }

  @Test
  void endlessQueriesReplaceWithTheirFirstRows() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "50 ms");
    refuses("REPLACE TABLE t AS SELECT * FROM t", "a query that follows it");
    elsewhere("CREATE TABLE u AS SELECT 'old' AS note");
    TableResult job = start("REPLACE TABLE u AS SELECT * FROM t");
    await(job, () -> rows("u").equals(List.of("1", "2")));
    elsewhere("INSERT INTO t VALUES (3)");
    await(job, () -> rows("u").size() == 3);
    assertThat(lake.tables()).containsExactly("t", "u");
  }

  @Test
  void creationIsAtomicIfThatIsAskedFor() throws Exception {
    sql.getConfig().set("table.rtas-ctas.atomicity-enabled", "true");
    refuses("CREATE TABLE u AS SELECT 1 / (id - 2) AS n" + ONCE, "by zero");
    refuses("CREATE TABLE t AS SELECT 1 AS id", "already exists");
    assertThat(lake.tables()).containsExactly("t");
    run("CREATE TABLE u AS SELECT *" + ONCE);
    assertThat(rows("u")).containsExactly("1", "2");
  }
}
