package dev.ledgerline.flink;

import static dev.ledgerline.Fixtures.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.ledgerline.Fixtures;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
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
  void clustersThatRecoverBatchJobsSaveTheirTablesTogether() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    sql.getConfig()
        .set("parallelism.default", "1")
        .set("taskmanager.numberOfTaskSlots", "4")
        .set("execution.batch.job-recovery.enabled", "true")
        .set("high-availability.storageDir", folder.resolve("recovery").toUri().toString());
    elsewhere(
        "CREATE TABLE a (n BIGINT)",
        "CREATE TABLE b (n BIGINT)",
        "CREATE TABLE t (kg BIGINT)",
        "INSERT INTO t VALUES (1)");
    sql.createTemporarySystemFunction("meanwhile", IsolationTest.Meanwhile.class);
    // The job fails only after the other sink has had the time to save its row.
    IsolationTest.MEANWHILE.set(
        () -> {
          try {
            Fixtures.await("the other sink", () -> !rows("a").isEmpty());
          } catch (AssertionError neverSaved) {
            throw new IllegalStateException("a late failure", neverSaved);
          }
          throw new IllegalStateException("a late failure");
        });
    refuses(
        "EXECUTE STATEMENT SET BEGIN INSERT INTO a VALUES (1); INSERT INTO b SELECT meanwhile(MAX(kg))"
            + " FROM (SELECT kg, COUNT(*) AS n FROM t GROUP BY kg) GROUP BY n; END",
        "a late failure");
    expectedToFail(() -> assertThat(rows("a")).isEmpty());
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
  void otherSinksLoseTheDisplacedRowsOfPartitions() throws Exception {
    elsewhere("CREATE TABLE s (id BIGINT NOT NULL, kg BIGINT)", "INSERT INTO s VALUES (1, 10)");
    try (var changes = upserts(RanksTest.FIRST.formatted("PARTITION BY kg / 100"))) {
      changes.next();
      elsewhere("INSERT INTO s VALUES (2, 5)");
      Object next = changes.next().getField(0);
      expectedToFail(() -> assertThat(next).isEqualTo(1L));
    }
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
}
