package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to a job's tables must not stop it for good. */
class ResumingTest extends WithSql {
  private static final String COPY = "INSERT INTO u (id, kg) SELECT * FROM t";

  @BeforeEach
  void create() {
    lake.createTable("t", Fixtures.PAIRS);
    append(1);
    sql.getConfig()
        .set("execution.checkpointing.interval", "100 ms")
        .set("execution.checkpointing.dir", folder.resolve("checkpoints").toUri().toString())
        .set("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION")
        .set("restart-strategy.type", "none");
  }

  private void append(long id) {
    Pipeline.write(lake.table("t"), Table::append, id, 10 * id);
  }

  private static long number(Path metadata) {
    return Long.parseLong(metadata.getParent().getFileName().toString().replace("chk-", ""));
  }

  private TableResult startCopy(String key) throws Exception {
    elsewhere("CREATE TABLE u (id BIGINT " + key + ", kg BIGINT)");
    TableResult job = start(COPY);
    await(job, () -> rows("u").size() == 1);
    return job;
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PRIMARY KEY"})
  void sinksGoOnAfterRestoresOfOtherColumns(String key) throws Exception {
    final TableResult job = startCopy(key);
    long version = lake.table("u").version();
    elsewhere("ALTER TABLE u ADD COLUMN mistake BIGINT");
    command("restore", "u", "--version", Long.toString(version));
    append(2);
    await(job, () -> rows("u").size() == 2);
    append(3);
    await(job, () -> rows("u").size() >= 3);
    assertThat(rows("u")).containsExactly("1 10", "2 20", "3 30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PRIMARY KEY"})
  void sinksThatArePlannedAgainGoOnAfterNamesHavePassed(String key) throws Exception {
    final TableResult job = startCopy(key);
    elsewhere(
        "ALTER TABLE u RENAME COLUMN kg TO was",
        "ALTER TABLE u ADD COLUMN kg BIGINT",
        "ALTER TABLE u DROP COLUMN was");
    append(2);
    assertThatThrownBy(job::await).hasStackTraceContaining("could not be saved");
    try (Stream<Path> files = Files.walk(folder.resolve("checkpoints"))) {
      Path last =
          files
              .filter(it -> it.endsWith("_metadata"))
              .max(Comparator.comparing(ResumingTest::number))
              .orElseThrow();
      sql.getConfig().set("execution.state-recovery.path", last.getParent().toUri().toString());
    }
    append(3);
    await(start(COPY), () -> rows("u").size() >= 3);
    assertThat(rows("u")).containsExactly("1 null", "2 20", "3 30");
  }

  @Test
  void sourcesThatArePlannedAgainStopAtReusedNamesUntilTheyAccept() throws Exception {
    String savepoint =
        startCopy("")
            .getJobClient()
            .orElseThrow()
            .stopWithSavepoint(false, folder.toString(), SavepointFormatType.CANONICAL)
            .get();
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    elsewhere(
        "ALTER TABLE t ADD COLUMN unused BIGINT",
        "ALTER TABLE t DROP COLUMN unused",
        "ALTER TABLE t DROP COLUMN kg",
        "ALTER TABLE t ADD COLUMN kg BIGINT");
    append(2);
    String accepting = COPY + " /*+ OPTIONS('scan.accept-columns' = '%d') */";
    assertThatThrownBy(start(COPY)::await).hasStackTraceContaining("'scan.accept-columns' to 4");
    assertThatThrownBy(start(accepting.formatted(4))::await)
        .hasStackTraceContaining("'scan.accept-columns' to 5");
    await(start(accepting.formatted(5)), () -> rows("u").size() >= 2);
    assertThat(rows("u")).containsExactly("1 10", "2 20");
  }

  @ParameterizedTest
  @CsvSource({"t, ''", "u, ''", "u, PRIMARY KEY"})
  void jobsResumeOnTablesThatWereUndropped(String table, String key) throws Exception {
    String savepoint =
        startCopy(key)
            .getJobClient()
            .orElseThrow()
            .stopWithSavepoint(false, folder.toString(), SavepointFormatType.CANONICAL)
            .get();
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    append(2);
    lake.dropTable(table);
    command("undrop", table);
    append(3);
    await(start(COPY), () -> rows("u").contains("3 30"));
    assertThat(rows("u")).containsExactly("1 10", "2 20", "3 30");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sourcesSkipNoAppendAfterGoingBackToBackups(boolean isBehind) throws Exception {
    String backup = folder.resolve("backup").toString();
    String other = "CREATE CATALOG other WITH ('type' = 'ledgerline', 'uri' = '%s')";
    String copy = "INSERT INTO u SELECT * FROM other.`default`.t";
    lake.createTable("u", Fixtures.PAIRS);
    command("backup", backup);
    append(2);
    append(3);
    if (!isBehind) {
      command("backup", backup);
    }
    run(other.formatted(folder.resolve("lake")));
    TableResult job = start(copy);
    await(job, () -> rows("u").size() == 3);
    String savepoint =
        job.getJobClient()
            .orElseThrow()
            .stopWithSavepoint(false, folder.toString(), SavepointFormatType.CANONICAL)
            .get();
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    try (Lake copied = Lake.open(backup)) {
      for (long id = 7; id <= 9; id++) {
        Pipeline.write(copied.table("t"), Table::append, id, 0);
      }
    }
    run("DROP CATALOG other", other.formatted(backup));
    if (isBehind) {
      refuses(copy, "has read commits that its table no longer has");
    } else {
      await(start(copy), () -> rows("u").contains("9 0"));
    }
    assertThat(rows("u")).hasSize(isBehind ? 3 : 6);
  }

  @Test
  void sourcesResumeOnTablesThatWereOnlyCompacted() throws Exception {
    final TableResult job = startCopy("");
    for (long id = 2; id <= 8; id++) {
      append(id);
    }
    await(job, () -> rows("u").size() == 8);
    elsewhere("ALTER TABLE t SET (retention = '0s')");
    command("compact", "t");
    assertThat(lake.table("t").version()).isGreaterThan(9);
    // Nothing shows when the source has seen a commit that has no rows.
    Thread.sleep(5000);
    String savepoint =
        job.getJobClient()
            .orElseThrow()
            .stopWithSavepoint(false, folder.toString(), SavepointFormatType.CANONICAL)
            .get();
    command("vacuum", "t");
    sql.getConfig().set("execution.state-recovery.path", savepoint);
    append(9);
    await(start(COPY), () -> rows("u").size() >= 9);
    assertThat(rows("u")).isEqualTo(rows("t"));
  }
}
