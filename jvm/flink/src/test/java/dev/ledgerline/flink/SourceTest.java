package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Rows;
import dev.ledgerline.Servers;
import dev.ledgerline.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.Test;

class SourceTest extends WithSql {
  private static List<String> take(Iterator<Row> rows, int count) {
    var taken = new ArrayList<String>();
    while (taken.size() < count && rows.hasNext()) {
      taken.add(rows.next().toString());
    }
    return taken;
  }

  private List<String> select(String query) throws Exception {
    try (CloseableIterator<Row> rows = sql.executeSql(query).collect()) {
      return take(rows, Integer.MAX_VALUE).stream().sorted().toList();
    }
  }

  @Test
  void anyVersionIsRead() throws Exception {
    final Table table = lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    Pipeline.write(lake.table("t"), Table::append, 1, 10, 2, 20);
    Thread.sleep(5);
    final String then = "t /*+ OPTIONS('scan.timestamp' = '" + Instant.now() + "') */";
    Thread.sleep(5);
    Pipeline.write(lake.table("t"), Table::upsert, 2, 21, 3, 30);
    table.alter(List.of(Alteration.renameColumn("kg", "weight")));
    assertThat(select("SELECT weight FROM t /*+ OPTIONS('scan.version' = '1') */"))
        .containsExactly("+I[10]", "+I[20]");
    assertThat(
            select(
                "SELECT weight, id FROM t /*+ OPTIONS('scan.follow' = 'false', 'scan.parallelism' = '3') */"))
        .containsExactly("+I[10, 1]", "+I[21, 2]", "+I[30, 3]");
    connect(EnvironmentSettings.inBatchMode());
    assertThat(select("SELECT COUNT(*) FROM t")).containsExactly("+I[3]");
    assertThat(select("SELECT -weight FROM " + then + " UNION ALL SELECT weight FROM t"))
        .containsExactly("+I[-10]", "+I[-20]", "+I[10]", "+I[21]", "+I[30]");
    assertThat(select("SELECT id FROM t EXCEPT SELECT id FROM " + then)).containsExactly("+I[3]");
    refuses(
        "SELECT * FROM t FOR SYSTEM_TIME AS OF TIMESTAMP '2027-01-01 00:00:00'",
        "'scan.timestamp' = '2027-01-01T00:00:00Z'");
    refuses("SELECT * FROM t /*+ OPTIONS('scan.verison' = '1') */", "no option scan.verison");
    refuses("SELECT * FROM t /*+ OPTIONS('scan.after-version' = '1') */", "needs streaming mode");
    refuses("SELECT * FROM t /*+ OPTIONS('scan.version' = '9') */", "its version missing");
  }

  @Test
  void filtersThatArePushedDownGiveWhatFlinksOwnDo() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    sql.getConfig().set("table.local-time-zone", "Asia/Tokyo").set("parallelism.default", "1");
    String row =
        "(%d, %s, %s, CAST('%s' AS DOUBLE), DATE '2027-01-0%1$d', TIMESTAMP '2027-01-01 0%1$d:00:00', TIMESTAMP '2027-01-01 0%1$d:00:00', %s)";
    run(
        "CREATE TABLE t (n INT, s STRING, m DECIMAL(5, 2), f DOUBLE, d DATE, t TIMESTAMP(3), z TIMESTAMP_LTZ(3), b BOOLEAN)",
        "INSERT INTO t VALUES "
            + String.join(
                ", ",
                row.formatted(1, "'a'", "1.25", "NaN", "TRUE"),
                row.formatted(2, "'abc'", "2.5", "-0.0", "FALSE"),
                row.formatted(3, "'é'", "3", "7", "TRUE"),
                row.formatted(
                    4, "CAST(NULL AS STRING)", "CAST(NULL AS INT)", "1", "CAST(NULL AS BOOLEAN)")));
    List<String> pushed =
        List.of(
            "2 < n",
            "n <> 2",
            "n NOT BETWEEN 2 AND 3",
            "s IN ('a', 'abc')",
            "s NOT IN ('a', 'abc')",
            "s > 'z'",
            "s LIKE 'ab%'",
            "s IS NULL OR n = 1",
            "m >= 2.5",
            "NOT b",
            "d <= DATE '2027-01-02'",
            "t > TIMESTAMP '2027-01-01 02:00:00'",
            "z > CAST(TIMESTAMP '2027-01-01 02:00:00' AS TIMESTAMP_LTZ(3))",
            "z < CAST(TIMESTAMP '2027-01-01 02:00:00' AS TIMESTAMP_LTZ(3))");
    for (String condition : pushed) {
      assertThat(sql.explainSql("SELECT n FROM t WHERE " + condition))
          .containsPattern("filter=\\[[^]]")
          .contains("project=[");
    }
    var all = new ArrayList<>(pushed);
    Collections.addAll(
        all,
        "n < 2.5",
        "n < 5000000000",
        "m > 1.251",
        "NOT (f > 5)",
        "s LIKE 'a_%'",
        "z < TIMESTAMP '2027-01-01 02:00:00'",
        "t < TIMESTAMP '2027-01-01 02:00:00.000001'",
        "n = 1 OR f > 5");
    String query =
        IntStream.range(0, all.size())
            .mapToObj(at -> "SELECT " + at + ", n FROM t WHERE " + all.get(at))
            .collect(Collectors.joining(" UNION ALL "));
    List<String> found = select(query);
    // No filter passes a limit.
    String unpushed = query.replace("FROM t", "FROM (SELECT * FROM t LIMIT 9)");
    assertThat(sql.explainSql(unpushed)).doesNotContainPattern("filter=\\[[^]]");
    assertThat(found).hasSizeGreaterThan(all.size()).isEqualTo(select(unpushed));
  }

  @Test
  void keyedTablesAreFollowedUntilTheyAreDropped() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
    final Table table = lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    Pipeline.write(lake.table("t"), Table::append, 1, 9);
    Pipeline.write(lake.table("t"), Table::upsert, 1, 10);
    try (CloseableIterator<Row> rows = sql.executeSql("SELECT * FROM t WHERE kg < 50").collect()) {
      assertThat(take(rows, 1)).containsExactly("+I[1, 10]");
      Pipeline.write(lake.table("t"), Table::upsert, 1, 11);
      table.alter(List.of(Alteration.addColumn(Field.nullable("more", Fixtures.LONG))));
      Pipeline.write(lake.table("t"), Table::upsert, 2, 20);
      Pipeline.write(lake.table("t"), Table::deleteKeys, 1, 0);
      Pipeline.write(lake.table("t"), Table::upsert, 2, 99);
      assertThat(take(rows, 5))
          .containsExactly("-U[1, 10]", "+U[1, 11]", "+I[2, 20]", "-D[1, 11]", "-U[2, 20]");
      String later =
          "SELECT kg FROM t /*+ OPTIONS('scan.after-version' = '2', 'scan.old-rows' = 'true') */";
      try (CloseableIterator<Row> changes = sql.executeSql(later).collect()) {
        assertThat(take(changes, 6))
            .containsExactly("-D[10]", "+I[11]", "+I[20]", "-D[11]", "-D[20]", "+I[99]");
      }
      lake.dropTable("t");
      assertThatThrownBy(rows::hasNext).hasStackTraceContaining("finds its table dropped");
    }
  }

  @Test
  void jobsSaveAllBeforeTheChangeOfTheirColumn() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    run(
        "CREATE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT NOT NULL)",
        "CREATE TABLE u LIKE t");
    Pipeline.write(lake.table("t"), Table::append, 1, 10, 2, 20);
    final TableResult job = sql.executeSql("INSERT INTO u SELECT * FROM t");
    Fixtures.await("the first rows", () -> rows("u").size() == 2);
    Pipeline.write(lake.table("t"), Table::deleteKeys, 1, 0);
    Pipeline.write(lake.table("t"), Table::upsert, 2, 21);
    lake.table("t")
        .alter(
            List.of(
                Alteration.dropColumn("kg"),
                Alteration.addColumn(Field.nullable("kg", Fixtures.LONG))));
    Pipeline.write(lake.table("t"), Table::upsert, 3, 30);
    assertThatThrownBy(job::await)
        .hasStackTraceContaining("the column \"kg\" of \"t\" is not as the job was planned for");
    assertThat(rows("u")).containsExactly("2 21");
  }

  @Test
  void tablesWithNoKeyThatLoseRowsNeedOldRows() throws Exception {
    lake.createTable("t", Fixtures.PAIRS);
    Pipeline.write(lake.table("t"), Table::append, 1, 10, 2, 20);
    Servers.command(
        "--lake", folder.resolve("lake").toString(), "sql", "UPDATE t SET kg = 11 WHERE id = 1");
    String query =
        "SELECT * FROM t /*+ OPTIONS('scan.after-version' = '0', 'scan.old-rows' = '%s') */";
    assertThatThrownBy(() -> select(query.formatted(false)))
        .hasStackTraceContaining("set 'scan.old-rows'");
    try (CloseableIterator<Row> rows = sql.executeSql(query.formatted(true)).collect()) {
      assertThat(take(rows, 4)).containsExactly("+I[1, 10]", "+I[2, 20]", "-D[1, 10]", "+I[1, 11]");
    }
  }

  @Test
  void timesThatFlinkCannotHoldAreRefusedByName() throws Exception {
    var schema =
        new Schema(List.of(Field.nullable("fine", new ArrowType.Time(TimeUnit.MICROSECOND, 64))));
    try (var allocator = new RootAllocator();
        var batch = VectorSchemaRoot.create(schema, allocator)) {
      Table table = lake.createTable("t", schema);
      for (long micros : new long[] {2000, 2001}) {
        ((TimeMicroVector) batch.getVector(0)).setSafe(0, micros);
        batch.setRowCount(1);
        table.append(Rows.of(batch));
      }
    }
    assertThat(select("SELECT * FROM t /*+ OPTIONS('scan.version' = '1') */"))
        .containsExactly("+I[00:00:00.002]");
    assertThatThrownBy(() -> select("SELECT * FROM t")).hasStackTraceContaining("\"fine\"");
  }
}
