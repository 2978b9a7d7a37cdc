package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.ledgerline.Fixtures;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.util.ExceptionUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose results could be wrong, and those that are much like them but right. */
class RefusalsTest extends WithSql {
  private static final String ONCE = " /*+ OPTIONS('scan.follow' = 'false') */";
  private static final String OLD_ROWS = " /*+ OPTIONS('scan.old-rows' = 'true') */";

  @BeforeEach
  void createTables() throws Exception {
    elsewhere(
        "CREATE TABLE log (id BIGINT NOT NULL, kg BIGINT)",
        "CREATE TABLE a (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE b (id BIGINT PRIMARY KEY, kg BIGINT)",
        "CREATE TABLE wide (id BIGINT PRIMARY KEY, kg BIGINT, owner VARCHAR)");
  }

  private void takeCheckpoints() {
    sql.getConfig().set("execution.checkpointing.interval", "100 ms");
  }

  private static String all(String... inserts) {
    return "EXECUTE STATEMENT SET BEGIN " + String.join("; ", inserts) + "; END";
  }

  @Test
  void streamsWithoutCheckpointsSaveAllOrNothing() throws Exception {
    sql.getConfig().set("taskmanager.numberOfTaskSlots", "4");
    run(
        "CREATE TEMPORARY TABLE slow (n BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '2',"
            + " 'number-of-rows' = '6', 'scan.parallelism' = '1', 'fields.n.kind' = 'sequence', 'fields.n.start' = '1', 'fields.n.end' = '6')");
    String both =
        all("INSERT INTO a VALUES (1, 1)", "INSERT INTO b SELECT n, 7 / (%d - n) FROM slow");
    refuses(both.formatted(6), "/ by zero");
    assertThat(rows("a")).isEmpty();
    run(both.formatted(7));
    assertThat(rows("a")).containsExactly("1 1");
    assertThat(rows("b")).hasSize(6).endsWith("6 7");
  }

  @Test
  void twoSinksForOneTableMakeOneCommit() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    run(
        all(
            "INSERT INTO wide (id, kg) VALUES (1, 10), (2, 20)",
            "INSERT INTO wide (id, owner) VALUES (1, 'ann')"));
    assertThat(rows("wide")).containsExactly("1 10 ann", "2 20 null");
    assertThat(lake.table("wide").version()).isEqualTo(1);
  }

  @Test
  void sinksThatCannotEndTogetherNeedCheckpoints() throws Exception {
    String both = all("INSERT INTO a VALUES (1, 1)", "INSERT INTO b SELECT * FROM log");
    refusesToStart(both, "separate-commits");
    assertThat(rows("a")).isEmpty();
    allow("separate-commits");
    await(start(both), () -> rows("a").equals(List.of("1 1")));
  }

  @Test
  void sinksThatStartFromSavepointsNeedCheckpoints() {
    sql.getConfig().set("execution.state-recovery.path", folder.resolve("savepoint").toString());
    refusesToStart(
        all("INSERT INTO a VALUES (1, 1)", "INSERT INTO b VALUES (1, 1)"), "separate-commits");
  }

  @Test
  void moreTablesThanOneTransactionTakesAreRefused() throws Exception {
    connect(EnvironmentSettings.inBatchMode());
    IntStream.range(0, 101).forEach(it -> lake.createTable("t" + it, Fixtures.PAIRS));
    var inserts = IntStream.range(0, 101).mapToObj("INSERT INTO t%d VALUES (1, 1)"::formatted);
    refusesToStart(all(inserts.collect(Collectors.joining("; "))), "separate-commits");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobsThatWereNotCheckedFailAsTheyOpen(boolean writes) throws Exception {
    var configuration = Pipeline.configuration(folder.resolve("checkpoints"));
    var env = new StreamExecutionEnvironment(configuration);
    String place = folder.resolve("lake").toString();
    if (writes) {
      var type = InternalTypeInfo.of(Pipeline.TYPE);
      var rows = Pipeline.events(env, "source", 1).map(Pipeline::appended, type);
      LakeSink.into(place, "a").write(rows, Pipeline.TYPE);
    } else {
      LakeSource.from(place, "a").read(env).sinkTo(new DiscardingSink<>());
    }
    try (MiniCluster cluster = Pipeline.cluster(configuration)) {
      assertThatThrownBy(() -> cluster.executeJobBlocking(env.getStreamGraph(false).getJobGraph()))
          .hasStackTraceContaining("call LakeJobs.check");
      assertThat(rows("a")).isEmpty();
      cluster.executeJobBlocking(LakeJobs.check(env.getStreamGraph()).getJobGraph());
    }
    assertThat(rows("a")).hasSize(writes ? 1 : 0);
  }

  @Test
  void unlistedColumnsAreRefusedWhereDeletesLookLikeUpdates() {
    takeCheckpoints();
    for (String query :
        List.of(
            "ABS(id), SUM(kg) FROM a GROUP BY ABS(id)",
            "ABS(id), kg FROM a",
            "a.id, b.kg FROM a LEFT JOIN b ON a.id = b.id",
            "a.id, b.kg FROM a JOIN b ON a.kg = b.id",
            "id, kg FROM a ORDER BY kg LIMIT 2",
            "id, kg FROM log" + OLD_ROWS,
            "id, kg FROM a" + OLD_ROWS + " WHERE kg > 0",
            "id, SUM(kg) FROM log GROUP BY id HAVING SUM(kg) > 0",
            "id, CHAR_LENGTH(CAST(SUM(kg) AS STRING) || '\n') FROM log GROUP BY id HAVING SUM(kg) > 0")) {
      refusesToStart("INSERT INTO wide (id, kg) SELECT " + query, "unlisted-columns");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, kg FROM a",
        "id, kg FROM a WHERE id > 0",
        "id, kg FROM a WHERE kg > 0",
        "id, MAX(kg) FROM log WHERE kg > 0 GROUP BY id",
        "id, kg FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY kg DESC) n FROM log) WHERE n = 1",
        "log.id, a.kg FROM log" + ONCE + " JOIN a" + ONCE + " ON a.id = log.id"
      })
  void unlistedColumnsAreKeptWhereUpdatesAreKnown(String query) throws Exception {
    takeCheckpoints();
    elsewhere(
        "INSERT INTO a VALUES (1, 2)",
        "INSERT INTO log VALUES (1, 1), (1, 2)",
        "INSERT INTO wide VALUES (1, 0, 'ann')");
    TableResult job = start("INSERT INTO wide (id, kg) SELECT " + query);
    await(job, () -> rows("wide").equals(List.of("1 2 ann")));
  }

  @Test
  void rowsThatLeaveFiltersOfUpsertsLoseUnlistedColumns() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "2 s");
    elsewhere(
        "INSERT INTO a VALUES (1, 1)",
        "INSERT INTO wide VALUES (1, 0, 'ann')",
        "UPDATE a SET kg = 0",
        "UPDATE a SET kg = 2");
    TableResult job =
        start(
            "INSERT INTO wide (id, kg) SELECT * FROM a /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true') */ WHERE kg > 0");
    await(job, () -> rows("wide").stream().anyMatch(it -> it.startsWith("1 2")));
    assertThat(rows("wide")).containsExactly("1 2 null");
  }

  @Test
  void tablesAreNotCopiedIntoEachOther() throws Exception {
    takeCheckpoints();
    String forth = "INSERT INTO b SELECT * FROM a";
    refusesToStart(all(forth, "INSERT INTO a SELECT * FROM b"), "cycles");
    String more = "INSERT INTO wide SELECT *, 'ann' FROM b";
    refusesToStart(all(forth, more, "INSERT INTO a SELECT id, kg FROM wide"), "cycles");
    elsewhere("INSERT INTO a VALUES (1, 1)");
    await(start(all(forth, more)), () -> rows("wide").equals(List.of("1 1 ann")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "wide", "log", "other.`default`.c"})
  void twoJobsDoNotCopyTablesIntoEachOther(String last) throws Exception {
    takeCheckpoints();
    run(
        "CREATE CATALOG other WITH ('type' = 'ledgerline', 'uri' = '%s', 'create' = 'true')"
            .formatted(folder.resolve("other")),
        "CREATE TABLE other.`default`.c (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT)");
    elsewhere(
        "INSERT INTO a VALUES (1, 1)", "CREATE TABLE seen (id BIGINT PRIMARY KEY, kg BIGINT)");
    String first = "INSERT INTO %s SELECT * FROM a";
    TableResult forth;
    if (last.equals("log")) {
      // The job that closes this cycle writes a table with no key.
      elsewhere("INSERT INTO log VALUES (1, 1)");
      forth = start(all("INSERT INTO a SELECT * FROM log", "INSERT INTO seen SELECT * FROM log"));
    } else {
      String into = last.equals("wide") ? "b" : last;
      forth = start(all(first.formatted(into), "INSERT INTO seen SELECT * FROM " + into));
    }
    await(forth, () -> rows("seen").equals(List.of("1 1")));
    if (last.equals("wide")) {
      await(start("INSERT INTO wide SELECT *, 'ann' FROM b"), () -> !rows("wide").isEmpty());
    }
    String written = last.equals("log") ? "log" : "a";
    long version = lake.table(written).version();
    if (last.equals("log")) {
      var env =
          StreamExecutionEnvironment.createLocalEnvironment(2, sql.getConfig().getConfiguration());
      String uri = folder.resolve("lake").toString();
      var rows = LakeSource.from(uri, "a").follow().read(env);
      LakeSink.into(uri, "log").write(rows, LakeSource.type(rows));
      assertThatThrownBy(env::execute).hasStackTraceContaining("add 'cycles' to the setting");
    } else {
      refuses("INSERT INTO a SELECT id, kg FROM " + last, "add 'cycles' to the setting");
    }
    assertThat(lake.table(written).version()).isEqualTo(version);
  }

  @Test
  void copiesWithNoKeyAreNotedOnlyOnceKeyedRowsCanReachThem() throws Exception {
    takeCheckpoints();
    elsewhere("CREATE TABLE copy (id BIGINT, kg BIGINT)", "INSERT INTO log VALUES (1, 1)");
    TableResult middle = start("INSERT INTO copy SELECT * FROM log");
    await(start("INSERT INTO a SELECT * FROM copy"), () -> rows("a").equals(List.of("1 1")));
    assertThat(lake.table("copy").version()).isOne();
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(2, sql.getConfig().getConfiguration());
    String uri = folder.resolve("lake").toString();
    var rows = LakeSource.from(uri, "a").follow().read(env);
    LakeSink.into(uri, "log").write(rows, LakeSource.type(rows));
    var closing = env.executeAsync();
    try {
      assertThatThrownBy(middle::await).hasStackTraceContaining("add 'cycles' to the setting");
    } finally {
      closing.cancel().get();
    }
    assertThat(rows("copy")).containsExactly("1 1");
  }

  @Test
  void copyingIsTurnedRoundAsTheRefusalSays() throws Exception {
    takeCheckpoints();
    elsewhere("INSERT INTO a VALUES (1, 1)");
    TableResult forth = start("INSERT INTO b SELECT * FROM a");
    await(forth, () -> !rows("b").isEmpty());
    forth.getJobClient().orElseThrow().cancel();
    awaitEnds();
    String back = "INSERT INTO a SELECT * FROM b";
    String refusal = ExceptionUtils.stringifyException(catchThrowable(() -> run(back)));
    run(Pattern.compile("ALTER TABLE.*'\\)").matcher(refusal).results().findFirst().get().group());
    elsewhere("INSERT INTO b VALUES (2, 2)");
    await(start(back), () -> rows("a").equals(List.of("1 1", "2 2")));
  }

  @Test
  void joinsOfSeveralTablesAtOnceAreRefused() throws Exception {
    elsewhere(
        "INSERT INTO a VALUES (1, 1), (2, 1), (3, 2)",
        "INSERT INTO b VALUES (1, 10), (2, 20)",
        "INSERT INTO wide VALUES (1, 1, 'ann'), (2, 2, 'bo')");
    String insert =
        "INSERT INTO log SELECT a.id, b.kg + w.kg FROM a %1$s JOIN b %1$s ON a.kg = b.id JOIN wide %1$s w ON b.id = w.id"
            .formatted(ONCE);
    sql.getConfig().set("table.optimizer.multi-join.enabled", "true");
    refusesToStart(insert, "unknown-operators");
    sql.getConfig().set("table.optimizer.multi-join.enabled", "false");
    run(insert);
    assertThat(rows("log")).containsExactly("1 11", "2 11", "3 22");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RANK", "DENSE_RANK"})
  void tiedRowsAreRankedOnlyInBatchMode(String rank) throws Exception {
    elsewhere("INSERT INTO log VALUES (1, 5), (2, 5)");
    String query = "SELECT id, " + rank + "() OVER (ORDER BY kg) FROM log" + ONCE;
    refusesToStart(query, "tied-ranks");
    refusesToStart("INSERT INTO a " + query, "tied-ranks");
    connect(EnvironmentSettings.inBatchMode());
    run("INSERT INTO a " + query);
    assertThat(rows("a")).containsExactly("1 1", "2 1");
  }

  @Test
  void rowsThatAreTiedInTimeWouldGetWrongRanksToo() throws Exception {
    run(
        "CREATE TEMPORARY TABLE ticks (n BIGINT NOT NULL, ts AS TO_TIMESTAMP_LTZ(n / 2 * 1000, 3),"
            + " WATERMARK FOR ts AS ts - INTERVAL '1' MINUTE) WITH ('connector' = 'datagen',"
            + " 'fields.n.kind' = 'sequence', 'fields.n.start' = '2', 'fields.n.end' = '4')");
    String insert = "INSERT INTO a SELECT n, RANK() OVER (ORDER BY ts) FROM ticks";
    refusesToStart(insert, "tied-ranks");
    allow("tied-ranks");
    run(insert);
    assertThat(rows("a")).as("the ranks are 1, 1 and 3").containsExactly("2 2", "3 2", "4 3");
  }

  /** Both sides have a column "ts", which only in v is the time of a deduplication. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          v.id, v.kg FROM v JOIN d ON v.id = d.id AND v.ts < d.ts | true
          v.id, v.kg FROM d JOIN v ON v.id = d.id AND v.ts < d.ts | true
          v.id, v.kg FROM d JOIN v ON v.id = d.id AND HOUR(v.ts) < d.kg | true
          id, kg FROM d WHERE EXISTS (SELECT 1 FROM v WHERE v.id = d.id AND v.ts < d.ts) | true
          v.id, v.kg FROM v JOIN a ON v.id = a.id JOIN d ON v.id = d.id AND v.ts < d.ts | true
          w.id, w.kg FROM (SELECT id, kg, ts AS `it's` FROM v) w JOIN a ON w.id = a.id AND HOUR(`it's`) < a.kg | true
          v.id, HOUR(v.ts) FROM v JOIN d ON v.id = d.id AND v.kg < HOUR(d.ts) | false
          v.id, HOUR(v.ts) FROM d JOIN v ON v.id = d.id AND v.kg < HOUR(d.ts) | false
          """)
  void onlyTheTimeOfVersionsIsRefusedInConditions(String query, boolean isRefused) {
    var env = new StreamExecutionEnvironment();
    var streams = streams(env);
    Stream.of(
            "CREATE TEMPORARY TABLE ticks (id BIGINT NOT NULL, kg BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('connector' = 'datagen')",
            "CREATE TEMPORARY VIEW v AS SELECT id, kg, CAST(ts AS TIMESTAMP(3)) AS ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY ts DESC) AS r FROM ticks) WHERE r = 1",
            "CREATE TEMPORARY TABLE d (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT, ts TIMESTAMP(3)) WITH ('connector' = 'datagen')")
        .forEach(streams::executeSql);
    streams.createStatementSet().addInsertSql("INSERT INTO b SELECT " + query).attachAsDataStream();
    if (isRefused) {
      assertThatThrownBy(() -> LakeJobs.check(env.getStreamGraph()))
          .hasMessageContaining("event-time-conditions");
    } else {
      assertThat(Step.Submitted.allOf(LakeJobs.check(env.getStreamGraph())))
          .anyMatch(it -> it.factory() instanceof VersionedView);
    }
  }

  /** Writes a note, a key and a weight from the first row of each partition of these rows. */
  private void checkFirstRows(String rows, String partition, String selected, String filter) {
    var env = new StreamExecutionEnvironment();
    var streams = streams(env);
    streams.executeSql(
        "CREATE TEMPORARY TABLE s (note STRING, id BIGINT, kg BIGINT, st ROW<x BIGINT, y BIGINT>) WITH ('connector' = 'datagen')");
    String insert =
        "INSERT INTO noted SELECT %s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY %s ORDER BY kg) n FROM (SELECT %s FROM s)) WHERE n = 1 %s";
    streams
        .createStatementSet()
        .addInsertSql(insert.formatted(selected, partition, rows, filter))
        .attachAsDataStream();
    LakeJobs.check(env.getStreamGraph());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          *; id; note || 'it''s', kg, id; ""; true
          TRIM(note) `it's`, id, kg; id; `it's`, kg, id; ""; true
          TRIM(note) `it's`, id, kg; id; `it's`, id, kg; AND kg > 3; true
          TRIM(note) `1) note`, id, kg; id; `1) note`, kg, id; ""; true
          TRIM(note) `note (`, id, kg; id; `note (`, kg, id; ""; true
          TRIM(note) `note (long)`, id, kg; id; `note (long)`, id, kg; ""; false
          *; id; note || ', [(', id, kg; ""; false
          *; st.x; note, st.x, kg; ""; false
          *; st.x; note, st.y, kg; ""; true
          *; id / 10; note, id / 10, kg; ""; false
          *; id / 10; note, id / 5, kg; ""; true
          note, kg AS id, id AS kg, id / 10 AS part; part; note, id / 10, kg; ""; true
          """)
  void firstRowsPassOnlyWhereTheKeyIsKnownToBeThePartition(
      String rows, String partition, String selected, String filter, boolean isRefused)
      throws Exception {
    elsewhere("CREATE TABLE noted (note VARCHAR, id BIGINT PRIMARY KEY, kg BIGINT)");
    if (isRefused) {
      assertThatThrownBy(() -> checkFirstRows(rows, partition, selected, filter))
          .hasMessageContaining("displaced-rows");
    } else {
      assertThatNoException().isThrownBy(() -> checkFirstRows(rows, partition, selected, filter));
    }
  }

  @Test
  void unknownHazardsAreRefused() {
    allow("cycles;cylces");
    refuses("INSERT INTO a VALUES (1, 1)", "has \"cylces\"");
  }
}
