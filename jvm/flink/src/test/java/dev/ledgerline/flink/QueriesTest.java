package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Streaming queries of tables that change at random, against the lake's SQL on their last rows. */
class QueriesTest extends WithSql {
  private static final String SUMS = "(SELECT id / 2 AS id, SUM(kg) AS kg FROM r GROUP BY id / 2)";
  static final List<String> QUERIES =
      List.of(
          "SELECT s.id, r.kg FROM s JOIN r ON s.id = r.id",
          "SELECT s.id, r.kg FROM s LEFT JOIN r ON s.id = r.id",
          "SELECT r.id, s.kg FROM s RIGHT JOIN r ON s.id = r.id",
          "SELECT id, kg FROM s WHERE id IN (SELECT id FROM r)",
          "SELECT id, kg FROM s WHERE id NOT IN (SELECT id FROM r)",
          "SELECT id, kg FROM s WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.id = s.id)",
          "SELECT id, id AS kg FROM (SELECT id FROM s INTERSECT SELECT id FROM r) a",
          "SELECT id, id AS kg FROM (SELECT id FROM s EXCEPT SELECT id FROM r) a",
          "SELECT s.id, a.kg FROM s LEFT JOIN " + SUMS + " a ON s.id = a.id",
          "SELECT s.id, a.kg FROM s JOIN " + SUMS + " a ON s.id = a.id",
          "SELECT id, (SELECT MAX(kg) FROM r WHERE r.id = s.id) AS kg FROM s",
          "SELECT id, kg FROM s WHERE kg < (SELECT MAX(kg) FROM r)",
          "SELECT id, (SELECT SUM(kg) FROM r) AS kg FROM s",
          "SELECT COALESCE(s.id, r.id) AS id, s.kg + r.kg AS kg FROM s FULL JOIN r ON s.id = r.id",
          "SELECT s.id, r.kg FROM s JOIN r ON s.id = r.id AND s.kg <= r.kg",
          "SELECT s.id, r.kg FROM s LEFT JOIN r ON s.id = r.id AND r.kg > 3",
          "SELECT s.id, r.kg FROM s JOIN r ON s.kg = r.id",
          "SELECT s.id, r.kg FROM s LEFT JOIN r ON s.kg = r.id",
          "SELECT s.id, a.kg FROM s LEFT JOIN s a ON s.kg = a.id",
          "SELECT s.id, a.kg FROM s JOIN s a ON s.id = a.id WHERE s.kg * s.kg > 9",
          "SELECT s.id, a.kg FROM s LEFT JOIN r ON s.id = r.id LEFT JOIN s a ON r.id = a.id",
          "SELECT s.id, s.kg FROM s LEFT JOIN r ON s.id = r.id WHERE r.id IS NULL",
          "SELECT id, kg FROM s WHERE kg IN (SELECT kg FROM r)",
          "SELECT id, kg FROM s WHERE EXISTS (SELECT 1 FROM r WHERE r.id = s.id AND r.kg > s.kg)",
          "SELECT * FROM " + SUMS + " a WHERE kg > 4",
          "SELECT kg AS id, COUNT(DISTINCT id / 2) AS kg FROM s GROUP BY s.kg",
          "SELECT s.kg AS id, MIN(r.kg) AS kg FROM s JOIN r ON s.id = r.id GROUP BY s.kg",
          "SELECT id, SUM(kg) AS kg FROM (SELECT * FROM s UNION ALL SELECT * FROM r) a GROUP BY id",
          "SELECT id, kg FROM s ORDER BY kg, id LIMIT 3",
          "SELECT id, kg FROM s WHERE kg > 3");
  private static final int PER_JOB = 10;
  private static final int KEYS = 12;

  /** The queries of one job get old rows if any asks for them, unless each has its own sources. */
  private static Stream<Arguments> jobs() {
    var jobs = new ArrayList<Arguments>();
    for (int first = 0; first < QUERIES.size(); first += PER_JOB) {
      var queries = new ArrayList<>(List.of("SELECT id, kg FROM s"));
      QUERIES.stream().skip(first).limit(PER_JOB).forEach(queries::add);
      for (int miniBatch : List.of(0, 1000)) {
        jobs.add(arguments(jobs.size(), queries, miniBatch, "false"));
        jobs.add(arguments(jobs.size(), queries, Math.min(miniBatch, 3), "true"));
      }
    }
    var ranks = new ArrayList<>(List.of("SELECT id, kg FROM s"));
    ranks.addAll(RanksTest.QUERIES);
    jobs.add(arguments(jobs.size(), ranks, 0, "false"));
    jobs.add(arguments(jobs.size(), ranks, 1000, "true"));
    return jobs.stream();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("jobs")
  void queriesAgreeWithPlainRows(
      long seed, List<String> queries, int miniBatch, String sharesSources) throws Exception {
    var random = new Random(seed + Long.getLong("ledgerline.seed", 0));
    sql.getConfig()
        .set("execution.checkpointing.interval", "500 ms")
        .set("table.optimizer.reuse-sub-plan-enabled", sharesSources)
        .set("table.optimizer.reuse-source-enabled", sharesSources);
    if (miniBatch > 0) {
      sql.getConfig()
          .set("table.exec.mini-batch.enabled", "true")
          .set("table.exec.mini-batch.allow-latency", "5 s")
          .set("table.exec.mini-batch.size", String.valueOf(miniBatch));
    }
    var inserts = new StringBuilder();
    var answers = new ArrayList<String>();
    for (int at = 0; at < queries.size(); at++) {
      lake.createTable("got" + at, Fixtures.PAIRS, Fixtures.KEYED);
      inserts.append("INSERT INTO got%d %s;".formatted(at, queries.get(at)));
      answers.add("CREATE TABLE want%d AS %s".formatted(at, queries.get(at)));
    }
    for (String name : List.of("s", "r")) {
      Pipeline.write(
          lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED), Table::append, 1, 2, 2, 5, 3, 1);
    }
    TableResult job = start("EXECUTE STATEMENT SET BEGIN " + inserts + " END");
    for (int round = 0; round < 4; round++) {
      await(job, () -> rows("got0").equals(rows("s")));
      change(this, random, round);
    }
    elsewhere(answers.toArray(String[]::new));
    try {
      await(job, () -> differences(queries).isEmpty());
    } catch (AssertionError late) {
      assertThat(differences(queries)).isEmpty();
    }
  }

  static void change(WithSql test, Random random, int round) throws Exception {
    test.elsewhere("UPDATE s SET kg = kg + 1 WHERE id < 4", "DELETE FROM r WHERE kg = " + round);
    for (int change = 0; change < 40; change++) {
      Table table = test.lake.table(random.nextBoolean() ? "s" : "r");
      Pipeline.write(
          table,
          random.nextInt(3) == 0 ? Table::deleteKeys : Table::upsert,
          random.nextInt(KEYS),
          random.nextInt(KEYS));
    }
  }

  private List<String> differences(List<String> queries) {
    var found = new ArrayList<String>();
    for (int at = 0; at < queries.size(); at++) {
      List<String> got = rows("got" + at);
      List<String> wanted = rows("want" + at);
      if (!got.equals(wanted)) {
        found.add("%n%s gave %s, not %s".formatted(queries.get(at), got, wanted));
      }
    }
    return found;
  }
}
