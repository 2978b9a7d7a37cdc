package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.Factory;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that end in another connector's sink, or in a plain SELECT. */
class OtherSinksTest extends WithSql {
  private static final Map<String, Map<Object, String>> GOT = new ConcurrentHashMap<>();
  private static final Map<String, Set<RowKind>> KINDS = new ConcurrentHashMap<>();

  @Test
  void skippedRowsAreNotTakenFromAggregates() throws Exception {
    elsewhere("CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)", "INSERT INTO t VALUES (1, 1)");
    assertThatThrownBy(
            () ->
                start(
                    "SELECT id / 9, SUM(kg) FROM t /*+ OPTIONS('scan.after-version' = '1') */ GROUP BY id / 9"))
        .hasStackTraceContaining("Follow from 'scan.version' instead");
  }

  @Test
  void maximaThatWouldIgnoreDeletesAreRefused() throws Exception {
    elsewhere("CREATE TABLE t (id BIGINT, n BIGINT, PRIMARY KEY (id, n))");
    run("CREATE TEMPORARY TABLE o (id BIGINT, n BIGINT) WITH ('connector' = 'blackhole')");
    String insert = "INSERT INTO o SELECT id, MAX(n) FROM t %s GROUP BY id";
    assertThatThrownBy(() -> start(insert.formatted("")))
        .hasStackTraceContaining("would ignore deletes");
    start(insert.formatted("/*+ OPTIONS('scan.old-rows' = 'true') */"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, MAX(n) FROM t GROUP BY id",
        "SELECT id, n FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY n DESC) r FROM t) WHERE r = 1"
      })
  void deletedKeysLeaveTheMaximaOfSelects(String query) throws Exception {
    sql.getConfig().set("parallelism.default", "1");
    elsewhere(
        "CREATE TABLE t (id BIGINT, n BIGINT, PRIMARY KEY (id, n))",
        "INSERT INTO t VALUES (1, 1), (1, 2)");
    var seen = new ArrayDeque<Object>();
    try (var changes = sql.executeSql(query).collect()) {
      seen.add(changes.next().getField(1));
      elsewhere("DELETE FROM t WHERE n = 2", "INSERT INTO t VALUES (2, 2)");
      for (Row row = changes.next(); row.getField(0).equals(1L); row = changes.next()) {
        seen.add(row.getField(1));
      }
    }
    assertThat(seen.getLast()).isEqualTo(1L);
  }

  @Test
  void upsertsThatStopMatchingLeaveJoins() throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE caps (id BIGINT PRIMARY KEY, cap BIGINT)",
        "INSERT INTO t VALUES (1, 1)",
        "INSERT INTO caps VALUES (1, 50), (2, 50)");
    var changes = upserts("SELECT t.id, kg FROM t JOIN caps ON t.id = caps.id AND kg < cap");
    try {
      changes.next();
      Pipeline.write(lake.table("t"), Table::upsert, 1, 99);
      elsewhere("INSERT INTO t VALUES (2, 2)");
      assertThat(changes.next().getField(0)).isEqualTo(1L);
    } finally {
      changes.close();
    }
  }

  @Test
  void upsertsAreNoFurtherMatches() throws Exception {
    elsewhere(
        "CREATE TABLE t (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE u (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO t VALUES (2, 2), (1, 1)",
        "INSERT INTO u VALUES (1, 1)");
    var changes = upserts("SELECT * FROM t WHERE id IN (SELECT id FROM u)");
    try {
      changes.next();
      Pipeline.write(lake.table("u"), Table::upsert, 1, 99);
      elsewhere("DELETE FROM u WHERE id = 1", "INSERT INTO u VALUES (2, 2)");
      assertThat(changes.next().getField(0)).isEqualTo(1L);
    } finally {
      changes.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "JOIN u ON t.id = u.id",
        "LEFT JOIN u ON t.id = u.id",
        "WHERE id IN (SELECT id FROM u)"
      })
  void upsertsBecomeNoDeletesWhereNoOldRowIsNeeded(String join) throws Exception {
    for (String name : List.of("t", "u")) {
      Pipeline.write(lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED), Table::append, 1, 1);
    }
    String sum = join.contains("JOIN") ? "t.kg * u.kg" : "t.kg";
    try (var changes = upserts("SELECT t.id, " + sum + " AS kg FROM t " + join)) {
      Fixtures.await("the match", () -> changes.next().getField(1) != null);
      Pipeline.write(lake.table("t"), Table::upsert, 1, 99);
      assertThat(changes.next().getField(1)).isEqualTo(99L);
    }
  }

  @Test
  void uncorrelatedSubqueriesAreNoMaxima() throws Exception {
    elsewhere(
        "CREATE TABLE t AS SELECT 1 AS n",
        "CREATE TABLE u (id BIGINT PRIMARY KEY)",
        "INSERT INTO u VALUES (1)");
    try (var changes =
        upserts("SELECT COALESCE(n, 0) AS id FROM t WHERE EXISTS (SELECT 1 FROM u)")) {
      assertThat(changes.next()).hasToString("+I[1]");
      elsewhere("DELETE FROM u");
      assertThat(changes.next()).hasToString("-D[1]");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM r | other.db.joined | SELECT s.id, a.kg FROM s LEFT JOIN (%s) a ON s.id = a.id
          SELECT * FROM r | joined | SELECT s.id, a.kg FROM s LEFT JOIN (%s) a ON s.id = a.id
          SELECT * FROM r | other.db.joined | SELECT s.id, a.kg FROM s JOIN (%s) a ON s.id = a.id AND a.kg < s.kg
          SELECT id, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY kg) n FROM log) WHERE n = 1 | joined | %s
          """)
  void sinksGetNoOldRowsThatOnlyOthersNeed(String shared, String sink, String query)
      throws Exception {
    sql.getConfig().set("parallelism.default", "1").set("execution.checkpointing.interval", "1 s");
    for (String name : List.of("s", "r", "joined")) {
      lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED);
    }
    elsewhere(
        "CREATE TABLE log (id BIGINT NOT NULL, kg BIGINT)",
        "INSERT INTO s VALUES (1, 99)",
        "INSERT INTO r VALUES (1, 9)",
        "INSERT INTO log VALUES (1, 9)");
    createSinks(List.of("copied", "joined"));
    TableResult job =
        start(
            "EXECUTE STATEMENT SET BEGIN INSERT INTO other.db.copied %s; INSERT INTO %s %s; END"
                .formatted(shared, sink, query.formatted(shared)));
    await(job, () -> GOT.get("copied").containsValue("1 9"));
    Pipeline.write(lake.table("r"), Table::upsert, 1, 8);
    elsewhere("UPDATE r SET kg = 7", "INSERT INTO log VALUES (1, 8), (1, 7)");
    await(job, () -> GOT.get("copied").containsValue("1 7"));
    assertThat(KINDS.get("copied")).containsOnly(RowKind.INSERT, RowKind.UPDATE_AFTER);
    await(job, () -> GOT.get("joined").containsValue("1 7") || rows("joined").contains("1 7"));
  }

  @Test
  void sinksKeepTheOldFirstRowsThatJoinsAskFor() throws Exception {
    allow("displaced-rows");
    sql.getConfig().set("parallelism.default", "1");
    elsewhere(
        "CREATE TABLE t (id BIGINT NOT NULL, kg BIGINT)",
        "CREATE TABLE o (id BIGINT PRIMARY KEY, kg BIGINT)",
        "INSERT INTO t VALUES (1, 10), (2, 5)");
    createSinks(List.of("copied"));
    run(
        "CREATE TEMPORARY VIEW s AS SELECT * FROM t /*+ OPTIONS('scan.follow' = 'false') */",
        "CREATE TEMPORARY VIEW f AS " + RanksTest.FIRST.formatted("PARTITION BY kg / 100"),
        "EXECUTE STATEMENT SET BEGIN INSERT INTO other.db.copied SELECT * FROM f;"
            + " INSERT INTO o SELECT f.id, s.kg FROM f JOIN s ON f.kg = s.kg; END");
    assertThat(GOT.get("copied")).containsOnlyKeys(2L);
  }

  @SuppressWarnings("deprecation") // Only that call takes a catalog that has no factory.
  private void createSinks(List<String> names) throws Exception {
    sql.registerCatalog("other", new Upserts());
    for (String name : names) {
      GOT.put(name, new ConcurrentHashMap<>());
      KINDS.put(name, ConcurrentHashMap.newKeySet());
      run("CREATE TABLE other.db." + name + " (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT)");
    }
  }

  /** As a sink does that takes upserts. Flink gives it the old row of one that leaves a filter. */
  private static boolean apply(String sink, RowData row) {
    KINDS.get(sink).add(row.getRowKind());
    long id = row.getLong(0);
    if (row.getRowKind() == RowKind.DELETE || row.getRowKind() == RowKind.UPDATE_BEFORE) {
      GOT.get(sink).remove(id);
    } else {
      GOT.get(sink).put(id, id + " " + (row.isNullAt(1) ? null : row.getLong(1)));
    }
    return false;
  }

  @ParameterizedTest
  @CsvSource({"0, false, false", "1, true, false", "2, false, true", "3, true, true"})
  void queriesAgreeWithPlainRows(long seed, String miniBatches, boolean shares) throws Exception {
    compare(QueriesTest.QUERIES, seed, miniBatches, shares);
  }

  @ParameterizedTest
  @CsvSource({"0, false, false", "1, true, true"})
  void ranksAgreeWithPlainRows(long seed, String miniBatches, boolean shares) throws Exception {
    compare(RanksTest.QUERIES, seed, miniBatches, shares);
  }

  private void compare(List<String> queries, long seed, String miniBatches, boolean shares)
      throws Exception {
    sql.getConfig()
        .set("parallelism.default", "1")
        .set("table.optimizer.reuse-sub-plan-enabled", String.valueOf(shares))
        .set("table.optimizer.reuse-source-enabled", String.valueOf(shares))
        .set("execution.checkpointing.interval", "500 ms")
        .set("table.exec.mini-batch.enabled", miniBatches)
        .set("table.exec.mini-batch.allow-latency", "1 s")
        .set("table.exec.mini-batch.size", "5");
    for (String name : List.of("s", "r", "copy")) {
      Pipeline.write(
          lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED),
          Table::append,
          1,
          name.length(),
          2,
          5,
          3,
          1);
    }
    var inserts = new StringBuilder("INSERT INTO `copy` SELECT * FROM s;");
    createSinks(IntStream.range(0, queries.size()).mapToObj(at -> "got" + at).toList());
    var answers = new ArrayList<String>();
    for (int at = 0; at < queries.size(); at++) {
      inserts.append("INSERT INTO other.db.got%d %s;".formatted(at, queries.get(at)));
      answers.add("CREATE TABLE want%d AS %s".formatted(at, queries.get(at)));
    }
    TableResult running = start("EXECUTE STATEMENT SET BEGIN " + inserts + " END");
    var random = new Random(seed + Long.getLong("ledgerline.seed", 0));
    for (int round = 0; round < 4; round++) {
      await(running, () -> rows("copy").equals(rows("s")));
      QueriesTest.change(this, random, round);
    }
    elsewhere(answers.toArray(String[]::new));
    var wanted =
        IntStream.range(0, queries.size()).mapToObj(at -> Set.copyOf(rows("want" + at))).toList();
    try {
      await(running, () -> wrong(queries, wanted).isEmpty());
    } catch (AssertionError late) {
      assertThat(wrong(queries, wanted)).isEmpty();
    }
  }

  private List<String> wrong(List<String> queries, List<Set<String>> wanted) {
    return IntStream.range(0, queries.size())
        .filter(at -> !new HashSet<>(GOT.get("got" + at).values()).equals(wanted.get(at)))
        .mapToObj(queries::get)
        .toList();
  }

  /** Another connector's catalog, whose tables are in {@link #GOT}. */
  private static final class Upserts extends GenericInMemoryCatalog
      implements DynamicTableSinkFactory {
    Upserts() {
      super("other", "db");
    }

    @Override
    public Optional<Factory> getFactory() {
      return Optional.of(this);
    }

    @Override
    public DynamicTableSink createDynamicTableSink(Context table) {
      return new UpsertSink(table.getObjectIdentifier().getObjectName());
    }

    @Override
    public String factoryIdentifier() {
      return "upserts";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
      return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
      return Set.of();
    }
  }

  private record UpsertSink(String name) implements DynamicTableSink, Serializable {
    @Override
    public ChangelogMode getChangelogMode(ChangelogMode requested) {
      return ChangelogMode.upsert();
    }

    @Override
    public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
      return (DataStreamSinkProvider)
          (provider, rows) ->
              rows.filter(it -> apply(name, it))
                  .setParallelism(rows.getParallelism())
                  .sinkTo(new DiscardingSink<>());
    }

    @Override
    public DynamicTableSink copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return name;
    }
  }
}
