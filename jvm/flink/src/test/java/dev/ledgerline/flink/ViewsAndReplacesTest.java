package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose tables the lake's own SQL replaces, or whose names it gives to views. */
class ViewsAndReplacesTest extends WithSql {
  private static final String COPY = "INSERT INTO u (id, kg) SELECT id, kg FROM t";
  private static final String SWAP = "CREATE OR REPLACE TABLE %1$s AS SELECT kg, id FROM %1$s";

  private TableResult copying(String key) throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT" + key + ", kg BIGINT)",
        "CREATE TABLE u (id BIGINT" + key + ", kg BIGINT)",
        "INSERT INTO t VALUES (1, 10)");
    TableResult job = start(COPY);
    await(job, () -> rows("u").equals(List.of("1 10")));
    return job;
  }

  @BeforeEach
  void configure() {
    sql.getConfig()
        .set("execution.checkpointing.interval", "50 ms")
        .set("restart-strategy.type", "fixed-delay")
        .set("restart-strategy.fixed-delay.attempts", "2")
        .set("restart-strategy.fixed-delay.delay", "10 ms");
  }

  private void failsWith(TableResult job, String message) {
    assertThatThrownBy(() -> await(job, () -> false)).hasStackTraceContaining(message);
  }

  /** The refusal of a replace names the sink's writer. */
  private void resetAndReplace(String replace) throws Exception {
    Throwable refusal = catchThrowable(() -> elsewhere(replace));
    assertThat(refusal).hasMessageContaining("reset the writers");
    var writer = Pattern.compile("flink/[-0-9a-f]+").matcher(refusal.getMessage());
    assertThat(writer.find()).isTrue();
    lake.table("u").resetWriter(writer.group());
    elsewhere(replace);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " PRIMARY KEY"})
  void sourcesStopAtAReplace(String key) throws Exception {
    TableResult job = copying(key);
    elsewhere("INSERT INTO t VALUES (2, 20)", SWAP.formatted("t"), "INSERT INTO t VALUES (30, 3)");
    failsWith(job, "replaced by version 3");
    assertThat(rows("u")).containsExactly("1 10", "2 20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " PRIMARY KEY"})
  void sinksThatWereResetForAReplaceSaveNothingMore(String key) throws Exception {
    TableResult job = copying(key);
    resetAndReplace(SWAP.formatted("u"));
    elsewhere("INSERT INTO t VALUES (2, 20)");
    failsWith(job, "The state of the sink for \"u\"");
    assertThat(rows("u")).containsExactly("10 1");
  }

  @Test
  void savepointsFromBeforeAReplaceAreRefused() throws Exception {
    String savepoint =
        copying("")
            .getJobClient()
            .orElseThrow()
            .stopWithSavepoint(
                false, folder.resolve("stop").toString(), SavepointFormatType.CANONICAL)
            .get();
    resetAndReplace("CREATE OR REPLACE TABLE u AS SELECT kg AS id, id AS kg FROM u");
    elsewhere("INSERT INTO t VALUES (2, 20)");
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    failsWith(start(COPY), "The state of the sink for \"u\"");
    assertThat(rows("u")).containsExactly("10 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "u"})
  void jobsFailOnceTheirTablesNameIsAViews(String name) throws Exception {
    TableResult job = copying("");
    elsewhere("DROP TABLE " + name, "CREATE VIEW " + name + " AS SELECT 7 AS id, 70 AS kg");
    String other = name.equals("t") ? "u" : "t";
    elsewhere("INSERT INTO " + other + " VALUES (2, 20)");
    failsWith(job, "NotFoundException");
    assertThat(rows(other)).containsExactly("1 10", "2 20");
    command("verify");
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void noStatementTakesAViewForATable(String isAtomic) throws Exception {
    sql.getConfig().set("table.rtas-ctas.atomicity-enabled", isAtomic);
    elsewhere("CREATE VIEW v AS SELECT 1 AS id");
    for (String statement :
        List.of(
            "SELECT * FROM v",
            "INSERT INTO v VALUES (2)",
            "DROP TABLE v",
            "ALTER TABLE v RENAME TO w",
            "REPLACE TABLE v AS SELECT 2 AS id",
            "CREATE TABLE v AS SELECT 2 AS id",
            "CREATE TABLE IF NOT EXISTS v AS SELECT 2 AS id",
            "CREATE OR REPLACE TABLE v AS SELECT 2 AS id")) {
      refuses(statement, "");
    }
    assertThat(lake.view("v").texts()).containsValue("SELECT 1 AS id");
    assertThat(lake.tables()).isEmpty();
  }

  @Test
  void versionsBeforeReplacesAreNotCountedByTodaysNotNull() throws Exception {
    elsewhere(
        "CREATE TABLE was (id BIGINT, kg BIGINT)",
        "INSERT INTO was VALUES (1, NULL), (2, 20)",
        "CREATE OR REPLACE TABLE was (id BIGINT, kg BIGINT NOT NULL)",
        "CREATE TABLE counts (n BIGINT)");
    connect(EnvironmentSettings.inBatchMode());
    refuses(
        "INSERT INTO counts SELECT COUNT(kg) FROM was /*+ OPTIONS('scan.version' = '1') */",
        "is not as the job was planned for");
    assertThat(rows("counts")).isEmpty();
  }
}
