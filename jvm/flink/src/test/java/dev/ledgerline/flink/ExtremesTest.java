package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MIN, MAX and Top-N of tables that lose rows. */
class ExtremesTest extends WithSql {
  @BeforeEach
  void create() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    elsewhere(
        "CREATE TABLE s (c BIGINT, n BIGINT, kg BIGINT, PRIMARY KEY (c, n))",
        "CREATE TABLE events (c BIGINT, kg BIGINT)",
        "CREATE TABLE best (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO s VALUES (1, 1, 10), (1, 2, 20), (1, 3, 30)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT c, MAX(n) FROM s %s GROUP BY c | false | 1 3 | 1 2
          SELECT 1, MIN(n) FROM s %s | true | 1 1 | 1 2
          SELECT n, kg FROM s %s ORDER BY c, n LIMIT 1 | false | 1 10 | 2 20
          SELECT c, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY c ORDER BY n DESC) r FROM s %s) WHERE r = 1 | false | 1 30 | 1 20
          """)
  void thoseOfKeysAreRefusedWithoutOldRows(
      String query, String miniBatches, String before, String after) throws Exception {
    sql.getConfig()
        .set("table.exec.mini-batch.enabled", miniBatches)
        .set("table.exec.mini-batch.allow-latency", "1 s")
        .set("table.exec.mini-batch.size", "100");
    String insert = "INSERT INTO best " + query;
    assertThatThrownBy(() -> start(insert.formatted("")))
        .hasStackTraceContaining("would ignore deletes");
    TableResult job = start(insert.formatted("/*+ OPTIONS('scan.old-rows' = 'true') */"));
    await(job, () -> rows("best").equals(List.of(before)));
    elsewhere("DELETE FROM s WHERE n <> 2");
    await(job, () -> rows("best").equals(List.of(after)));
  }

  @Test
  void othersNeedNoHint() {
    for (String query :
        List.of(
            "SELECT c, MAX(kg) FROM s GROUP BY c",
            "SELECT c, MAX(kg) AS `MAX(kg)` FROM s GROUP BY c",
            "SELECT kg, MIN(n) FROM s GROUP BY kg",
            "SELECT c, SUM(n) FROM s GROUP BY c",
            "SELECT n, kg FROM s ORDER BY kg LIMIT 2",
            "SELECT c, MAX(kg) FROM events GROUP BY c",
            "SELECT * FROM events WHERE EXISTS (SELECT 1 FROM s WHERE s.c = events.c)",
            "SELECT n, e.kg FROM s JOIN (SELECT c, MAX(kg) kg FROM events GROUP BY c) e ON s.c = e.c",
            "SELECT c, MAX(n) FROM s /*+ OPTIONS('scan.follow' = 'false') */ GROUP BY c")) {
      assertThat(sql.explainSql("INSERT INTO best " + query)).contains("Sink");
    }
  }
}
