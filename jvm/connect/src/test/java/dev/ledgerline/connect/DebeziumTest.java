package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.Examples;
import dev.ledgerline.Fixtures;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two connectors of the manual, between a real PostgreSQL and a lake. */
class DebeziumTest extends WithWorker {
  private static final ArrowType TEXT = new ArrowType.Utf8();
  private static final ArrowType DATE = new ArrowType.Date(DateUnit.DAY);
  private static final ArrowType TIME = new ArrowType.Time(TimeUnit.MICROSECOND, 64);
  private static final ArrowType NAIVE = new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
  private static final ArrowType ZONED = new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
  private static final ArrowType DOUBLE =
      new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
  private static final FieldType UUID =
      new FieldType(
          true,
          new ArrowType.FixedSizeBinary(16),
          null,
          Map.of("ARROW:extension:name", "arrow.uuid"));

  private static final String MICROS = "(extract(epoch from @) * 1000000)::bigint";
  private static final String BYTES =
      "(select '[' || string_agg((((get_byte(@, n) + 128) % 256) - 128)::text, ', ' order by n)"
          + " || ']' from generate_series(0, length(@) - 1) n)";

  /** Ends a query that gives enough items for PostgreSQL to store their sum apart from the row. */
  private static final String MANY = " from generate_series(1, 3000) n)";

  /**
   * A column of the database and of the lake.
   *
   * @param shown SQL that shows the value {@code @} as {@link Fixtures#rows} does
   */
  private record Column(String sql, Field field, String shown, String first, String second) {
    Column(String sql, ArrowType type, String shown, String first, String second) {
      this(sql, Field.nullable("c", type), shown, first, second);
    }
  }

  private static final List<Column> USUAL =
      List.of(
          new Column("boolean default true", new ArrowType.Bool(), "@", "false", "true"),
          new Column("smallint default 3", new ArrowType.Int(16, true), "@", "-32768", "3"),
          new Column("bigint default 0", Fixtures.LONG, "@", "9007199254740993", "0"),
          new Column("float8", DOUBLE, "@", "0.30000000000000004", "'NaN'"),
          new Column(
              "real",
              new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE),
              "@",
              "1.1",
              "'-Infinity'"),
          new Column("text default 'new'", TEXT, "@", "'é😀'", "''"),
          new Column(
              "numeric(20, 2) default 1.5",
              new ArrowType.Decimal(20, 2, 128),
              "@",
              "123456789012345678.91",
              "-26588.24"),
          new Column(
              "numeric", new ArrowType.Decimal(38, 5, 128), "round(@, 5)", "-0.00125", "1e30"),
          new Column("money", new ArrowType.Decimal(19, 2, 128), "@::numeric", "19.99", "-3"),
          new Column(
              "date default '2020-02-29'",
              DATE,
              "@ - '1970-01-01'",
              "'2027-01-05'",
              "'1500-03-01'"),
          new Column("time", TIME, MICROS, "'23:59:59.999999'", "'00:00'"),
          new Column("time(3)", TIME, MICROS, "'10:00:00.123'", "'00:00:01'"),
          new Column(
              "timetz",
              TIME,
              MICROS.replace("@", "(@ at time zone 'UTC')::time"),
              "'10:00:00.5+02'",
              "'23:00-03'"),
          new Column(
              "timestamp",
              NAIVE,
              "to_json(@) #>> '{}'",
              "'2027-01-05 10:00:00.123456'",
              "'1969-12-31 23:59:59.999999'"),
          new Column(
              "timestamp(3)",
              NAIVE,
              "to_json(@) #>> '{}'",
              "'2027-01-05 10:00:00.123'",
              "'9999-12-31 23:59:59.999'"),
          new Column(
              "timestamptz default now()",
              ZONED,
              MICROS,
              "'2027-01-05 10:00:00.123456+02'",
              "'1969-07-20 20:17Z'"),
          new Column(
              "interval",
              new ArrowType.Duration(TimeUnit.MICROSECOND),
              "'PT' || trim_scale(extract(epoch from @)) || 'S'",
              "'1.5 seconds'",
              "'59 seconds'"),
          new Column(
              "uuid",
              new Field("c", UUID, null),
              BYTES.replace("@", "uuid_send(@)"),
              "md5('a')::uuid",
              "md5('b')::uuid"),
          new Column("jsonb", TEXT, "@", "'{\"a\": [1, null]}'", "'null'"),
          new Column("mood default 'calm'", TEXT, "@", "'cross'", "'calm'"),
          new Column("bytea", new ArrowType.Binary(), BYTES, "'\\x00ff'", "'\\x01'"),
          new Column("integer[]", listOf(Fixtures.LONG), "to_json(@)", "'{1, null}'", "'{}'"),
          new Column(
              "date[]",
              listOf(DATE),
              "'[' || @[1] - '1970-01-01' || ']'",
              "'{2027-01-05}'",
              "'{1969-12-31}'"));

  private static final List<Column> LONG_VALUES =
      List.of(
          new Column("integer", Fixtures.LONG, "@", "1", "2"),
          large("text", Field.nullable("c", TEXT), "@", "string_agg(md5(n::text), '')"),
          large("jsonb", Field.nullable("c", TEXT), "@", "jsonb_agg(md5(n::text))"),
          large(
              "bytea",
              Field.nullable("c", new ArrowType.Binary()),
              BYTES,
              "string_agg(substr(sha256(n::text::bytea), 1, 2), '')"),
          large("text[]", listOf(TEXT), "to_json(@)", "array_agg(md5(n::text))"),
          large("uuid[]", listOf(TEXT), "to_json(@)", "array_agg(md5(n::text)::uuid)"),
          large("integer[]", listOf(Fixtures.LONG), "to_json(@)", "array_agg(hashint4(n))"),
          large("bigint[]", listOf(Fixtures.LONG), "to_json(@)", "array_agg(hashint4(n))"));

  private static Postgres postgres;
  private final String source = name + "-source";
  private Connection database;
  private List<Column> columns;
  private int marks;
  private int partitions = 1;

  private static Field listOf(ArrowType item) {
    var items = List.of(Field.nullable("item", item));
    return new Field("c", FieldType.nullable(new ArrowType.List()), items);
  }

  private static Column large(String sql, Field field, String shown, String sum) {
    return new Column(sql, field, shown, "(select " + sum + MANY, null);
  }

  @BeforeAll
  static void startDatabase(@TempDir Path folder) throws Exception {
    postgres = new Postgres(folder);
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("create type mood as enum ('calm', 'cross')");
    }
  }

  @AfterAll
  static void stopDatabase() throws Exception {
    if (postgres != null) {
      postgres.close();
    }
  }

  @BeforeEach
  void connectToDatabase() throws SQLException {
    database = postgres.connect();
  }

  @AfterEach
  void removeSource() throws Exception {
    request("DELETE", "connectors/" + source, null);
    database.close();
  }

  /** Runs SQL in which {@code $} is this test's table. */
  private void sql(String text) throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute(text.replace("$", name));
    }
  }

  private String each(Function<Integer, String> part) {
    return IntStream.range(0, columns.size()).boxed().map(part).collect(Collectors.joining(", "));
  }

  /** The key is text, which a key in JSON could be taken for. */
  private void createTables(List<Column> given) throws SQLException {
    columns = given;
    sql(
        "create table $ (id text primary key, %s)"
            .formatted(each(at -> "c" + at + " " + columns.get(at).sql)));
    var fields = new ArrayList<>(List.of(Field.nullable("id", TEXT)));
    for (Column it : columns) {
      fields.add(
          new Field("c" + (fields.size() - 1), it.field.getFieldType(), it.field.getChildren()));
    }
    lake.createTable(name, new Schema(fields), Fixtures.KEYED);
  }

  private void insert(String id, Function<Column, String> value) throws SQLException {
    sql("insert into $ values ('%s', %s)".formatted(id, each(at -> value.apply(columns.get(at)))));
  }

  private void update(String id, Function<Column, String> value) throws SQLException {
    String values = each(at -> "c" + at + " = " + value.apply(columns.get(at)));
    sql("update $ set %s where id = '%s'".formatted(values, id));
  }

  private static Map<String, String> example(int block) throws Exception {
    var properties = new Properties();
    properties.load(new StringReader(Examples.blocks("connect.md", "properties").get(block)));
    var settings = new HashMap<String, String>();
    properties.stringPropertyNames().forEach(it -> settings.put(it, properties.getProperty(it)));
    settings.remove("name");
    return settings;
  }

  /** Starts both connectors, and waits for the snapshot. */
  private void mirror(Map<String, String> ofSource, Map<String, String> ofSink) throws Exception {
    startSink(ofSink);
    insert("first", it -> "null");
    startSource(ofSource);
    awaitRow("first");
  }

  private void startSink(Map<String, String> ofSink) throws Exception {
    createTopic("corvid.public." + name, partitions);
    putSink(ofSink);
  }

  private void putSink(Map<String, String> ofSink) throws Exception {
    var sink = example(2);
    sink.putAll(
        Map.of(
            "lake.uri",
            folder.toString(),
            "lake.commit.interval.ms",
            "50",
            "topics.regex",
            "corvid[.]public[.]" + name));
    sink.putAll(ofSink);
    rest("PUT", "config", sink);
  }

  private void startSource(Map<String, String> more) throws Exception {
    var settings = example(1);
    settings.putAll(
        Map.of(
            "database.port",
            String.valueOf(postgres.port),
            "slot.name",
            name,
            "table.include.list",
            "public." + name,
            "custom.metric.tags",
            "test=" + name,
            "poll.interval.ms",
            "20"));
    settings.putAll(more);
    var reply = request("PUT", "connectors/" + source + "/config", settings);
    assertThat(reply.statusCode()).as(reply.body()).isLessThan(300);
  }

  private String sourceStatus() throws Exception {
    return request("GET", "connectors/" + source + "/status", null).body();
  }

  private void awaitRow(String id) throws Exception {
    Fixtures.await(
        "the row " + id,
        () -> {
          assertThat(task().path("trace").asText()).isEmpty();
          assertThat(sourceStatus()).doesNotContain("FAILED");
          return Fixtures.rows(lake.table(name).latest().scan().columns("id")::read).contains(id);
        });
  }

  /** Waits for a last row to come through, and compares all of them. */
  private void assertSameRows() throws Exception {
    String mark = "mark" + marks++;
    insert(mark, it -> "null");
    awaitRow(mark);
    assertThat(Fixtures.rows(lake.table(name))).containsExactlyInAnyOrderElementsOf(sourceRows());
  }

  private List<String> sourceRows() throws SQLException {
    String shown =
        each(
            at ->
                "coalesce((%s)::text, 'null')"
                    .formatted(columns.get(at).shown.replace("@", "c" + at)));
    var rows = new ArrayList<String>();
    try (Statement statement = database.createStatement();
        ResultSet found =
            statement.executeQuery(
                "select concat_ws(' ', id, %s) from %s".formatted(shown, name))) {
      while (found.next()) {
        rows.add(found.getString(1));
      }
    }
    return rows;
  }

  @Test
  void tasksOfSeveralPartitionsFollowOneTable() throws Exception {
    partitions = 3;
    createTables(LONG_VALUES.subList(0, 2));
    mirror(Map.of(), Map.of("tasks.max", "3"));
    for (int round = 0; round < 3; round++) {
      for (int n = 0; n < 6; n++) {
        insert("long" + round + n, Column::first);
        insert("short" + round + n, it -> "null");
      }
      sql("update $ set c0 = coalesce(c0, 0) + 1");
      sql("update $ set id = id || 'x' where id like 'short%'");
      sql("delete from $ where id like '%%%s%s%%'".formatted(round, round));
      sql("update $ set c0 = c0 * 2");
      // No one row is the last of every partition.
      Set<String> due = Set.copyOf(sourceRows());
      Fixtures.await(
          "the source's rows",
          () -> {
            List<String> rows = Fixtures.rows(lake.table(name));
            return rows.size() == due.size() && due.equals(Set.copyOf(rows));
          });
    }
    assertThat(request("GET", "connectors/" + name + "/status", null).body())
        .doesNotContain("FAILED");
  }

  private void changeRowsOfUsualTypes(
      List<Column> given, Map<String, String> ofSource, Map<String, String> ofSink)
      throws Exception {
    createTables(given);
    insert("read", Column::first);
    insert("read-too", Column::second);
    insert("read-deleted", Column::first);
    mirror(ofSource, ofSink);
    assertSameRows();
    for (String id : List.of("kept", "updated", "cleared", "moved", "deleted", "back")) {
      insert(id, Column::first);
    }
    sql("insert into $ (id) values ('defaults')");
    assertSameRows();
    update("updated", Column::second);
    update("cleared", it -> "null");
    sql("update $ set id = 'arrived' where id = 'moved'");
    sql("delete from $ where id in ('deleted', 'read-deleted', 'back')");
    insert("back", Column::second);
    assertSameRows();
  }

  @ParameterizedTest
  @ValueSource(strings = {"json.JsonConverter", "storage.StringConverter"})
  void theTableEqualsTheDatabase(String keys) throws Exception {
    changeRowsOfUsualTypes(
        USUAL, Map.of(), Map.of("key.converter", "org.apache.kafka.connect." + keys));
  }

  @Test
  void soItDoesWithUnwrappedRecords() throws Exception {
    changeRowsOfUsualTypes(
        USUAL,
        Map.of(
            "transforms", "row",
            "transforms.row.type", "io.debezium.transforms.ExtractNewRecordState",
            "key.converter.schemas.enable", "false",
            "time.precision.mode", "isostring"),
        Map.of("key.converter", "org.apache.kafka.connect.storage.StringConverter"));
  }

  @Test
  void longValuesOutliveUpdatesThatLeaveThemAlone() throws Exception {
    createTables(LONG_VALUES);
    mirror(Map.of(), Map.of());
    insert("early", Column::first);
    assertSameRows();
    sql("begin");
    insert("late", Column::first);
    sql("update $ set c0 = 2; commit");
    assertSameRows();

    sql("alter table $ replica identity full");
    sql("update $ set id = 'moved' where id = 'early'");
    assertSameRows();

    sql("alter table $ replica identity default");
    sql("update $ set id = 'lost' where id = 'late'");
    assertThat(awaitFailure()).contains("did not send", "REPLICA IDENTITY FULL");
    assertThat(Fixtures.rows(lake.table(name))).noneMatch(it -> it.startsWith("lost"));
  }

  @Test
  void nullsThatMayStandForLongValuesAreBad() throws Exception {
    Column floats = large("float8[]", listOf(DOUBLE), "to_json(@)", "array_agg(0.5 + sin(n) / 4)");
    createTables(List.of(LONG_VALUES.get(0), floats));
    sql("alter table $ replica identity full");
    mirror(Map.of(), Map.of());
    insert("long", Column::first);
    sql("update $ set c0 = 2");
    assertSameRows();
    sql("alter table $ replica identity default");
    sql("update $ set c0 = 3 where id = 'long'");
    assertThat(awaitFailure()).contains("the null in \"c1\"", "REPLICA IDENTITY FULL");
    assertThat(Fixtures.rows(lake.table(name))).anyMatch(it -> it.startsWith("long 2 [0."));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keysThatShiftUnderDeferrableConstraintsKeepTheirRows(int count) throws Exception {
    partitions = count;
    createTables(USUAL);
    sql("alter table $ drop constraint $_pkey, add primary key (id) deferrable");
    sql("alter table $ replica identity full");
    for (int n = 0; n < 9; n++) {
      insert(String.valueOf(n), n % 2 == 0 ? Column::first : Column::second);
    }
    sql("update $ set c1 = id::int");
    mirror(Map.of(), Map.of("consumer.override.max.poll.records", "2"));
    for (String key : List.of("id::int + 1", "10 - id::int", "id::int * 4 % 11")) {
      sql("update $ set id = %s where id <> 'first'".formatted(key));
      Set<String> due = Set.copyOf(sourceRows());
      Fixtures.await(
          "the source's rows",
          () -> {
            assertThat(task().path("trace").asText()).isEmpty();
            return due.equals(Set.copyOf(Fixtures.rows(lake.table(name))));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void generatedColumnsStopTheTask(boolean hasSnapshot) throws Exception {
    String generated = "integer generated always as (c0 * 10) stored";
    createTables(
        List.of(LONG_VALUES.get(0), new Column(generated, Fixtures.LONG, "@", null, null)));
    sql("alter table $ replica identity full");
    sql("insert into $ values ('first', 1)");
    startSink(Map.of("errors.tolerance", "all"));
    startSource(Map.of("snapshot.mode", hasSnapshot ? "initial" : "no_data"));
    Fixtures.await(
        "the task to fail",
        () -> {
          sql("update $ set c0 = 5 where " + (!hasSnapshot || !ids(name).isEmpty()));
          return task().has("trace");
        });
    assertThat(awaitFailure()).contains("lacks the columns [c1]", "generated");
    assertThat(Fixtures.rows(lake.table(name))).isSubsetOf("first 1 10");

    stop();
    lake.table(name).alter(List.of(Alteration.dropColumn("c1")));
    columns = columns.subList(0, 1);
    rest("PUT", "resume", null);
    assertSameRows();
  }

  /** An expected failure. Today the column is null, since no event shows that the source has it. */
  @Test
  void generatedColumnsThatAreAddedLaterAreFollowed() throws Exception {
    createTables(LONG_VALUES.subList(0, 1));
    mirror(Map.of(), Map.of());
    lake.table(name).alter(List.of(Alteration.addColumn(Field.nullable("c1", Fixtures.LONG))));
    sql("alter table $ add c1 int generated always as (c0 * 10) stored");
    sql("insert into $ values ('last', 5)");
    awaitRow("last");
    assertThatThrownBy(() -> assertThat(Fixtures.rows(lake.table(name))).contains("last 5 50"))
        .hasMessageContaining("last 5 null");
  }

  @Test
  void columnsThatAreAddedHideNoneThatIsDropped() throws Exception {
    createTables(LONG_VALUES.subList(0, 1));
    mirror(Map.of(), Map.of());
    for (String column : List.of("c1", "c2")) {
      lake.table(name).alter(List.of(Alteration.addColumn(Field.nullable(column, Fixtures.LONG))));
    }
    sql("alter table $ drop c0, add c1 int, add c2 int; update $ set c1 = 3");
    assertThat(awaitFailure()).contains("lacks the columns [c0]");
  }

  @Test
  void columnsMayBeAddedAheadOfTheSourceButNotOutliveIt() throws Exception {
    createTables(LONG_VALUES.subList(0, 1));
    mirror(Map.of(), Map.of());
    for (String column : List.of("c1", "c2")) {
      lake.table(name).alter(List.of(Alteration.addColumn(Field.nullable(column, Fixtures.LONG))));
    }
    for (String column : List.of("c1", "c2")) {
      sql("update $ set c0 = 2; alter table $ add %s int; update $ set %1$s = 3".formatted(column));
    }
    columns = List.of(columns.get(0), columns.get(0), columns.get(0));
    assertSameRows();
    sql("alter table $ drop c2; insert into $ values ('last', 4, 5)");
    assertThat(awaitFailure()).contains("lacks the columns [c2]", "lake.unsent.columns");
    stop();
    putSink(Map.of("lake.unsent.columns", "c2"));
    rest("PUT", "resume", null);
    awaitRow("last");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "integer[] | {{1,2},{3,4}}       | false | several dimensions",
        "time[]    | {10:00:00.123456}   | false | microseconds",
        "timestamp | 1500-03-01 10:00:00 | true  | before 1583"
      })
  void valuesThatDebeziumChangesAreBad(String type, String value, boolean isRead, String why)
      throws Exception {
    var fields = Map.of("integer[]", listOf(Fixtures.LONG), "time[]", listOf(TIME));
    Field field = fields.getOrDefault(type, Field.nullable("c", NAIVE));
    createTables(List.of(new Column(type, field, "@", "'" + value + "'", null)));
    if (isRead) {
      insert("changed", Column::first);
      startSink(Map.of());
      startSource(Map.of());
    } else {
      mirror(Map.of(), Map.of());
      insert("changed", Column::first);
    }
    assertThat(awaitFailure()).contains("Debezium may have changed \"c0\"", why);
    assertThat(ids(name)).doesNotContain("changed");
  }

  /** These faults are Debezium's, and no sink can tell their records from sound ones. */
  @Test
  void debeziumSendsNullForValuesThatItCannotConvert() throws Exception {
    sql("create table $ (id text primary key, amount numeric, floats float8[], nets inet[])");
    sql("insert into $ values ('first')");
    createTopic("corvid.public." + name);
    startSource(Map.of());
    try (var consumer = consumer()) {
      consumer.assign(List.of(new TopicPartition("corvid.public." + name, 0)));
      consumer.seekToBeginning(consumer.assignment());
      var rows = new ArrayList<String>();
      Callable<Integer> count =
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
              if (record.value() != null) {
                rows.add(JSON.readTree(record.value()).at("/payload/after").toString());
              }
            }
            return rows.size();
          };
      Fixtures.await("the snapshot", () -> count.call() == 1);
      sql(
          "insert into $ values ('a', 'NaN', (select array_agg(sin(n))%s, (select".formatted(MANY)
              + " array_agg('0.0.0.0'::inet + abs(hashint4(n)::bigint))%s)".formatted(MANY));
      sql("update $ set amount = 'Infinity' where id = 'a'");
      sql("update $ set id = 'b' where id = 'a'");
      Fixtures.await("the events", () -> count.call() == 5);
      String nulls = "{\"id\":\"%s\",\"amount\":null,\"floats\":null,\"nets\":null}";
      assertThat(rows).endsWith(nulls.formatted("a"), "null", nulls.formatted("b"));
    }
  }

  @Test
  void truncatesStopTheTaskThoughItToleratesBadRecords() throws Exception {
    createTables(USUAL.subList(0, 1));
    mirror(Map.of(), Map.of("errors.tolerance", "all"));
    sql("truncate $");
    insert("later", Column::first);
    assertThat(awaitFailure()).contains("offset 1 of", "truncated", "offset to 2");
    assertThat(Fixtures.rows(lake.table(name))).containsExactly("first null");

    stop();
    Schema schema = lake.table(name).schema();
    lake.dropTable(name);
    lake.createTable(name, schema, Fixtures.KEYED);
    setOffset("corvid.public." + name, 2L);
    rest("PUT", "resume", null);
    assertSameRows();
  }

  @Test
  void infiniteTimesAreBadRecords() throws Exception {
    var times = USUAL.stream().filter(it -> it.sql.matches("(date |timestamp).*")).toList();
    createTables(times);
    mirror(Map.of(), Map.of("errors.tolerance", "all"));
    for (int at = 0; at < times.size(); at++) {
      for (String value : List.of("infinity", "-infinity")) {
        sql("insert into $ (id, c%s) values ('%s%s', '%s')".formatted(at, at, value, value));
      }
    }
    insert("last", Column::first);
    awaitRow("last");
    assertThat(Fixtures.rows(lake.table(name))).noneMatch(it -> it.contains("infinity"));
  }
}
