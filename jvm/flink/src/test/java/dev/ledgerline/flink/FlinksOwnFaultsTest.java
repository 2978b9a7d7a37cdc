package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Faults of Flink's own, in jobs with no lake. Each test names the wrong rows. Once one fails, a
 * refusal or a known issue can go.
 */
class FlinksOwnFaultsTest {
  private StreamTableEnvironment sql;

  @BeforeEach
  void connect() {
    sql = StreamTableEnvironment.create(StreamExecutionEnvironment.createLocalEnvironment(1));
    sql.getConfig().set("rest.bind-address", "127.0.0.1");
    sql.executeSql(
        "CREATE TEMPORARY VIEW s AS SELECT * FROM (VALUES (1, 10), (1, 5), (2, 5)) AS v(id, kg)");
  }

  /** What a sink gets that takes upserts by the key "id". */
  private List<String> upserts(String query) throws Exception {
    var key = Schema.newBuilder().primaryKey("id").build();
    return sql
        .toChangelogStream(sql.sqlQuery(query), key, ChangelogMode.upsert())
        .executeAndCollect(99)
        .stream()
        .map(Row::toString)
        .toList();
  }

  @Test
  void rowsThatLeaveHavingGetNoDelete() throws Exception {
    assertThat(upserts("SELECT id, SUM(kg) FROM s GROUP BY id HAVING SUM(kg) < 12"))
        .as("a sink that passes over UPDATE_BEFORE keeps the key 1")
        .containsExactly("+I[1, 10]", "-U[1, 10]", "+I[2, 5]");
  }

  @Test
  void constantsThatAreTooLargeBecomeNull() throws Exception {
    var narrow = Schema.newBuilder().column("price", DataTypes.DECIMAL(4, 2)).build();
    var rows = sql.sqlQuery("SELECT 99.5 + 1 AS price");
    assertThat(sql.toChangelogStream(rows, narrow).executeAndCollect(9))
        .as("100.5 does not fit")
        .containsExactly(Row.of((Object) null));
  }

  @Test
  void sumsCountDisplacedFirstRows() throws Exception {
    String firsts = RanksTest.FIRST.formatted("PARTITION BY id");
    assertThat(upserts("SELECT 1 AS id, SUM(kg) FROM (%s)".formatted(firsts)))
        .as("the sum is 10")
        .endsWith("+U[1, 20]");
  }

  @Test
  void tiedRowsGetTheLastOfTheirRanks() throws Exception {
    try (var changes =
        sql.executeSql("SELECT id, kg, RANK() OVER (ORDER BY kg) FROM s").collect()) {
      assertThat(CollectionUtil.iteratorToList(changes))
          .map(Row::toString)
          .as("both rows of 5 kg have the rank 1")
          .contains("+U[1, 5, 2]", "+I[2, 5, 2]");
    }
  }
}
