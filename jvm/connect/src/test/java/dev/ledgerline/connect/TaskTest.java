package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.ConflictException;
import dev.ledgerline.FencedException;
import dev.ledgerline.Fixtures;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Rows;
import dev.ledgerline.SqlView;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import dev.ledgerline.connect.TableBuffer.Step;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A task by itself, given what Connect would give it. */
class TaskTest {
  private static final TopicPartition FIRST = new TopicPartition("t", 0);
  private static final TopicPartition SECOND = new TopicPartition("t", 1);
  @TempDir Path folder;
  private Lake lake;
  private final List<LakeSinkTask> tasks = new ArrayList<>();
  private final List<String> reported = new ArrayList<>();
  private Consumer<Step> watcher = step -> {};

  @BeforeEach
  void open() {
    lake = Lake.open(folder.toString(), Fixtures.CREATE);
  }

  @AfterEach
  void close() {
    tasks.forEach(LakeSinkTask::stop);
    lake.close();
  }

  private LakeSinkTask task(boolean reports) {
    return task(reports, Map.of("name", "sink", "lake.uri", folder.toString()));
  }

  private LakeSinkTask task(boolean reports, Map<String, String> config) {
    ErrantRecordReporter reporter =
        (record, error) -> {
          reported.add(error.getMessage());
          return CompletableFuture.completedFuture(null);
        };
    Class<?>[] types = {SinkTaskContext.class};
    var task = new LakeSinkTask(step -> watcher.accept(step));
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                types,
                (context, method, arguments) ->
                    reports && method.getName().equals("errantRecordReporter") ? reporter : null));
    task.start(config);
    tasks.add(task);
    return task;
  }

  private static SinkRecord record(
      TopicPartition from, long offset, long time, Object key, Object value) {
    return new SinkRecord(
        from.topic(),
        from.partition(),
        null,
        key,
        null,
        value,
        offset,
        time,
        TimestampType.CREATE_TIME);
  }

  private static List<SinkRecord> values(Object... values) {
    return IntStream.range(0, values.length)
        .mapToObj(at -> record(FIRST, at, 5, null, values[at]))
        .toList();
  }

  private static List<SinkRecord> events(TopicPartition from, long first, long end) {
    return LongStream.range(first, end)
        .mapToObj(n -> record(from, n, 5, null, Map.of("id", n, "kg", from.partition())))
        .toList();
  }

  private static void commit(LakeSinkTask task, TopicPartition partition) {
    task.preCommit(Map.of(partition, new OffsetAndMetadata(0)));
  }

  @Test
  void zombiesAndRedeliveriesAddNothing() {
    Table table = lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask zombie = task(false);
    LakeSinkTask successor = task(false);
    zombie.put(events(FIRST, 0, 2));
    successor.put(events(FIRST, 0, 3));
    successor.put(events(SECOND, 0, 1));
    commit(zombie, FIRST);
    assertThatThrownBy(() -> commit(successor, FIRST)).isInstanceOf(FencedException.class);
    successor.put(events(FIRST, 0, 4));
    commit(successor, FIRST);
    commit(successor, SECOND);
    zombie.put(events(FIRST, 2, 3));
    assertThatThrownBy(() -> commit(zombie, FIRST)).isInstanceOf(FencedException.class);
    assertThat(Fixtures.rows(table)).containsExactly("0 0", "0 1", "1 0", "2 0", "3 0");
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_WRITE", "BEFORE_COMMIT"})
  void dropsThatMeetCommitsAreWaitedOut(Step moment) {
    lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(false);
    watcher =
        step -> {
          if (step == moment) {
            lake.dropTable("t");
          }
        };
    task.put(events(FIRST, 0, 2));
    assertThatThrownBy(() -> commit(task, FIRST))
        .isInstanceOf(TableBuffer.ReadAgainException.class);
    watcher = step -> {};
    Table next = lake.createTable("t", Fixtures.PAIRS);
    task.put(events(FIRST, 0, 2));
    commit(task, FIRST);
    assertThat(Fixtures.rows(next)).containsExactly("0 0", "1 0");
  }

  @Test
  void recordsThatMeetAnOutageAreNotAcknowledged() throws Exception {
    try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      LakeSinkTask task =
          task(
              false,
              Map.of(
                  "name",
                  "sink",
                  "lake.uri",
                  "s3://corvid/lake",
                  "lake.timeout",
                  "0.3",
                  "lake.storage.aws_endpoint",
                  "http://127.0.0.1:" + silent.getLocalPort(),
                  "lake.storage.aws_allow_http",
                  "true",
                  "lake.storage.aws_region",
                  "us-east-1",
                  "lake.storage.aws_access_key_id",
                  "test",
                  "lake.storage.aws_secret_access_key",
                  "test"));
      task.put(events(FIRST, 0, 2));
      commit(task, SECOND);
      assertThatThrownBy(() -> commit(task, FIRST)).hasMessageContaining("out of reach");
      commit(task, FIRST);
    }
  }

  @Test
  void topicsThatWereMadeAgainAreRefused() {
    lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(true);
    task.put(events(FIRST, 0, 3));
    commit(task, FIRST);
    assertThatThrownBy(() -> task(true).put(List.of(record(FIRST, 0, 6, null, Map.of("id", 9)))))
        .hasMessageContaining("each of the topic's partitions to 0");
  }

  private void store(Table table, String writer, Map<String, Long> offsets) {
    var moves = new HashMap<String, Move>();
    offsets.forEach((name, to) -> moves.put(name, new Move(null, to)));
    try (var transaction = lake.transaction()) {
      transaction.join(table).moveOffsets(writer, moves);
      transaction.commit();
    }
  }

  @Test
  void resetsLeaveOtherConnectorsTopicsUnderOneWriter() {
    Table table = lake.createTable("all", Fixtures.PAIRS);
    store(table, "connect/sink", Map.of("t-1-0", 3L, "t-1-0/time", 5L, "other-0", 4L));
    var config =
        Map.of(
            "name",
            "sink",
            "lake.uri",
            folder.toString(),
            "lake.table",
            "all",
            "topics.regex",
            "t-.*");
    new LakeSinkConnector().alterOffsets(config, Map.of());
    assertThat(table.offsets("connect/sink")).isEqualTo(Map.of("other-0", 4L));
  }

  @Test
  void recordsInHandGoByTheColumnsAtTheirCommit() {
    var single = new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
    Table table = lake.createTable("t", Fixtures.PAIRS);
    table.alter(List.of(Alteration.addColumn(Field.nullable("lat", single))));
    LakeSinkTask task = task(false);
    task.put(values(Map.of("id", 1, "lat", 41.902782123), Map.of("kg", 1), Map.of("id", 3)));
    table.alter(
        List.of(
            Alteration.dropColumn("kg"),
            Alteration.widenColumn(
                "lat", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE))));
    assertThatThrownBy(() -> commit(task, FIRST)).hasMessageContaining("offset 1 of t-0");
    assertThat(Fixtures.rows(table)).containsExactly("1 41.902782123");
    assertThat(table.offsets("connect/sink")).containsEntry("t-0", 1L);
  }

  private static final Schema SWAPPED =
      new Schema(List.of(Fixtures.PAIRS.findField("kg"), Fixtures.PAIRS.findField("id")));

  private void replace(Table table, TableOptions options) {
    table.latest().replacement(SWAPPED, options).create(lake, List.of());
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_WRITE", "BEFORE_COMMIT"})
  void recordsThatMeetAReplaceGoByItsColumnsAndKey(Step moment) {
    Table table = lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(false);
    var records = values(Map.of("id", 1, "kg", 10), Map.of("id", 1, "kg", 20));
    task.put(records);
    watcher =
        step -> {
          if (step == moment && table.version() == 0) {
            replace(table, Fixtures.KEYED);
          }
        };
    assertThatThrownBy(() -> commit(task, FIRST)).isInstanceOf(ConflictException.class);
    task.put(records);
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("20 1");
  }

  @Test
  void offsetsRefuseAReplaceUntilTheyAreReset() {
    Table table = lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(false);
    task.put(events(FIRST, 0, 2));
    commit(task, FIRST);
    task.put(events(FIRST, 2, 4));
    assertThatThrownBy(() -> replace(table, TableOptions.DEFAULT))
        .hasMessageContaining("connect/sink");
    table.resetWriter("connect/sink");
    replace(table, TableOptions.DEFAULT);
    assertThatThrownBy(() -> commit(task, FIRST)).isInstanceOf(FencedException.class);
    task.put(events(FIRST, 2, 4));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("0 2", "0 3");
  }

  @Test
  void recordsWaitWhileTheirTablesNameIsAViews() {
    lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(false);
    task.put(events(FIRST, 0, 2));
    lake.dropTable("t");
    var texts = Map.of("spark", "SELECT 1 AS id, 2 AS kg");
    lake.saveView("t", new SqlView(Fixtures.PAIRS, texts, null, List.of(), Map.of()), false);
    assertThatThrownBy(() -> commit(task, FIRST)).hasMessageContaining("no table has the name");
    assertThatThrownBy(() -> task(false).put(events(FIRST, 0, 2))).hasMessageContaining("a view");
    lake.dropView("t");
    Table next = lake.createTable("t", Fixtures.PAIRS);
    task.put(events(FIRST, 0, 2));
    commit(task, FIRST);
    assertThat(Fixtures.rows(next)).containsExactly("0 0", "1 0");
  }

  @Test
  void unsetRequiredFieldsMeanTheirDefaults() {
    Table table = lake.createTable("t", Fixtures.PAIRS);
    var schema =
        SchemaBuilder.struct()
            .field("id", SchemaBuilder.int64().defaultValue(7L).build())
            .field("kg", SchemaBuilder.int64().optional().defaultValue(8L).build());
    LakeSinkTask task = task(false);
    task.put(values(new Struct(schema.build())));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("7 null");
  }

  @Test
  void resultsDoNotDependOnWhereCommitsFall() {
    List<Map<String, Integer>> steps =
        Arrays.asList(
            Map.of("a", 1, "b", 1),
            Map.of("a", 2),
            Map.of("b", 3),
            null,
            Map.of("b", 4),
            Map.of("a", 5));
    List<String> wanted = List.of("7 1 1", "7 2 1", "7 2 3", "", "7 null 4", "7 5 4");
    var schema =
        new Schema(Stream.of("id", "a", "b").map(it -> Field.nullable(it, Fixtures.LONG)).toList());
    for (int last = 1; last < steps.size(); last++) {
      for (int cut = 0; cut < last; cut++) {
        var partition = new TopicPartition("t" + last + cut, 0);
        Table table = lake.createTable(partition.topic(), schema, Fixtures.KEYED);
        LakeSinkTask task = task(false);
        for (int at = 0; at <= last; at++) {
          task.put(List.of(record(partition, at, 5, "7", steps.get(at))));
          if (at == cut || at == last) {
            commit(task, partition);
          }
        }
        assertThat(String.join("", Fixtures.rows(table)))
            .as(partition.topic())
            .isEqualTo(wanted.get(last));
      }
    }
  }

  @Test
  void badRecordsAreReportedOrFailTheTask() {
    Table table =
        lake.createTable(
            "t", new Schema(List.of(Field.notNullable("id", new ArrowType.Int(8, false)))));
    List<SinkRecord> records =
        values(
            Map.of("id", 256),
            Map.of("id", 1.5),
            Map.of("id", "1"),
            Map.of(),
            Map.of("id", 1, "kg", 1),
            "text",
            null,
            Map.of("id", 2));
    assertThatThrownBy(() -> task(false).put(records)).isInstanceOf(DataException.class);
    LakeSinkTask task = task(true);
    task.put(records);
    assertThat(reported)
        .hasSize(7)
        .anyMatch(it -> it.contains("\"kg\""))
        .anyMatch(it -> it.contains("\"id\" cannot be null"));

    table.alter(List.of(Alteration.addColumn(Field.nullable("kg", Fixtures.LONG))));
    task.put(List.of(record(FIRST, 8, 5, null, Map.of("id", 3, "kg", 30))));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("2 null", "3 30");
    assertThatThrownBy(() -> task(true).put(events(new TopicPartition("none", 0), 0, 1)))
        .isInstanceOf(NotFoundException.class);
  }

  private record Case(Field field, Object good, String shown, Object bad) {
    Case(ArrowType type, Object good, String shown, Object bad) {
      this(Field.nullable("c", type), good, shown, bad);
    }
  }

  private static Field nested(ArrowType type, Field... parts) {
    return new Field("c", FieldType.nullable(type), List.of(parts));
  }

  private static List<Case> cases() {
    Field item = Field.nullable("item", Fixtures.LONG);
    var pair =
        List.of(
            Field.notNullable("key", new ArrowType.Utf8()), Field.nullable("value", Fixtures.LONG));
    var uuid =
        new FieldType(
            true,
            new ArrowType.FixedSizeBinary(16),
            null,
            Map.of("ARROW:extension:name", "arrow.uuid"));
    var struct =
        new Struct(SchemaBuilder.struct().field("item", SchemaBuilder.int32().build()).build())
            .put("item", 4);
    return List.of(
        new Case(new ArrowType.Bool(), true, "true", 1),
        new Case(new ArrowType.Int(16, true), -32768L, "-32768", 32768),
        new Case(new ArrowType.Int(64, false), new BigDecimal("18446744073709551615"), "-1", -1),
        new Case(new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE), -0.1, "-0.1", 1e60),
        new Case(new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE), 3L, "3.0", "3"),
        new Case(new ArrowType.Decimal(5, 2, 128), 1.1, "1.10", "1.111"),
        new Case(new ArrowType.Utf8(), "é😀", "é😀", String.valueOf((char) 0xd800)),
        new Case(
            new ArrowType.Binary(), ByteBuffer.wrap(new byte[] {1, 2, 3}, 1, 2), "[2, 3]", "AQ=="),
        new Case(new ArrowType.FixedSizeBinary(1), new byte[] {1}, "[1]", new byte[2]),
        new Case(
            new Field("c", uuid, null),
            "00000000-0000-0000-0000-000000000001",
            "[" + "0, ".repeat(15) + "1]",
            "0-0-0-0-1"),
        new Case(new ArrowType.Date(DateUnit.DAY), new Date(-86_400_000), "-1", new Date(1)),
        new Case(new ArrowType.Time(TimeUnit.SECOND, 32), "00:01:02", "62", new Date(1)),
        new Case(
            new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"),
            "1970-01-01T01:00:01+01:00",
            "1000000",
            1000L),
        new Case(
            new ArrowType.Timestamp(TimeUnit.NANOSECOND, null),
            new Date(-1),
            "1969-12-31T23:59:59.999",
            "3000-01-01T00:00:00"),
        new Case(new ArrowType.Duration(TimeUnit.MILLISECOND), "PT1.5S", "PT1.5S", "PT0.0001S"),
        new Case(
            nested(new ArrowType.List(), item), Arrays.asList(1, null), "[1,null]", List.of("1")),
        new Case(nested(new ArrowType.FixedSizeList(2), item), List.of(1, 2), "[1,2]", List.of(1)),
        new Case(nested(new ArrowType.Struct(), item), struct, "{\"item\":4}", Map.of("other", 1)),
        new Case(
            nested(
                new ArrowType.Map(false),
                new Field("entries", FieldType.notNullable(new ArrowType.Struct()), pair)),
            Map.of("a", 1),
            "[{\"key\":\"a\",\"value\":1}]",
            Collections.singletonMap(null, 1)));
  }

  @Test
  void keysOfEveryTypeFindTheirRequiredValues() {
    var required = Field.notNullable("kg", Fixtures.LONG);
    for (Case one : cases()) {
      if (one.field.getType().isComplex()
          || one.field.getType() instanceof ArrowType.FloatingPoint) {
        continue;
      }
      var schema = new Schema(List.of(one.field, required));
      final Table table = lake.createTable("t", schema, TableOptions.DEFAULT.withKey("c"));
      LakeSinkTask task = task(false);
      for (SinkRecord record : values(Map.of("c", one.good, "kg", 1), Map.of("c", one.good))) {
        task.put(List.of(record));
        commit(task, FIRST);
      }
      assertThat(Fixtures.rows(table)).containsExactly(one.shown + " 1");
      lake.dropTable("t");
    }
  }

  @Test
  void everyTypeIsWrittenOrRefusedByName() {
    List<Case> cases = cases();
    var fields = new ArrayList<Field>();
    var good = new HashMap<String, Object>();
    var values = new ArrayList<Object>(List.of(Map.of(), good));
    for (Case one : cases) {
      String name = "c" + fields.size();
      fields.add(new Field(name, one.field.getFieldType(), one.field.getChildren()));
      good.put(name, one.good);
      values.add(Map.of(name, one.bad));
    }
    Table table = lake.createTable("t", new Schema(fields));
    LakeSinkTask task = task(true);
    task.put(values(values.toArray()));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table))
        .containsExactlyInAnyOrder(
            "null ".repeat(cases.size()).strip(),
            cases.stream().map(Case::shown).collect(Collectors.joining(" ")));
    assertThat(reported).hasSameSizeAs(cases).allMatch(it -> it.contains("\""));
  }

  /** Gives a bad record, one that needs the rival's row, and one for the new row {@code n}. */
  private static void deliver(LakeSinkTask task, long n) {
    task.put(
        List.of(
            record(FIRST, 3 * n, 5, n, "text"),
            record(FIRST, 3 * n + 1, 5, 0, Map.of()),
            record(FIRST, 3 * n + 2, 5, n, Map.of("kg", n))));
    commit(task, FIRST);
  }

  private Table tableWithRequiredColumn() {
    var fields =
        List.of(Field.nullable("id", Fixtures.LONG), Field.notNullable("kg", Fixtures.LONG));
    return lake.createTable("t", new Schema(fields), Fixtures.KEYED);
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_WRITE", "BEFORE_COMMIT"})
  void rowsThatOthersDeleteAndPutBackDoNotStopTheTask(Step moment) {
    Table table = tableWithRequiredColumn();
    var rival = new Rival(lake, table, moment);
    watcher = rival::at;
    LakeSinkTask task = task(true);
    for (int races = 1; races <= 4; races++) {
      rival.deleteAndPutBack(races);
      deliver(task, races);
      assertThat(rival.isDone()).isTrue();
    }

    rival.deleteAndPutBack(6);
    assertThatThrownBy(() -> deliver(task, 5)).hasMessageContaining("others keep changing");
    assertThat(Fixtures.rows(table)).containsExactly("0 0", "1 1", "2 2", "3 3", "4 4");
    deliver(task, 5);
    assertThat(rival.isDone()).isTrue();
    assertThat(reported).noneMatch(it -> it.contains("no old value"));

    rival.deleteForGood();
    deliver(task, 6);
    assertThat(reported).last().asString().contains("offset 19 of t-0", "no old value");
    assertThat(Fixtures.rows(table)).containsExactly("1 1", "2 2", "3 3", "4 4", "5 5", "6 6");
    assertThat(table.offsets("connect/sink")).containsEntry("t-0", 21L);
  }

  @Test
  void conflictsHaveTheRecordsReadAgain() {
    Table table = tableWithRequiredColumn();
    new Rival(lake, table, null);
    LakeSinkTask task = task(true);
    // The task's rows are written for a column that then passes its name to another.
    table.alter(List.of(Alteration.addColumn(Field.nullable("note", Fixtures.LONG))));
    watcher =
        step -> {
          if (step == Step.BEFORE_COMMIT) {
            table.alter(
                List.of(
                    Alteration.renameColumn("note", "old"),
                    Alteration.addColumn(Field.nullable("note", Fixtures.LONG))));
          }
        };
    var records = values(Map.of("id", 0, "note", 7), Map.of("id", 1, "kg", 1));
    task.put(records);
    assertThatThrownBy(() -> commit(task, FIRST)).isExactlyInstanceOf(ConflictException.class);
    assertThat(table.offsets("connect/sink")).isEmpty();
    watcher = step -> {};
    task.put(records);
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("0 0 null 7", "1 1 null null");
    assertThat(reported).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_WRITE", "BEFORE_COMMIT"})
  void unchangedValuesNeverBecomeNullsThoughTheirRowGoes(Step moment) {
    Table table = lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    var rival = new Rival(lake, table, moment);
    watcher = rival::at;
    LakeSinkTask task = task(true);
    var unchanged = Map.of("id", 0, "kg", "__debezium_unavailable_value");
    var records = values(unchanged, Map.of("id", 1, "kg", 1));

    rival.deleteForGood();
    task.put(records);
    assertThatThrownBy(() -> commit(task, FIRST)).isExactlyInstanceOf(ConflictException.class);
    assertThat(Fixtures.rows(table)).isEmpty();
    rival.putBack();
    task.put(records);
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("0 0", "1 1");

    rival.deleteForGood();
    var later = List.of(record(FIRST, 2, 5, null, unchanged));
    task.put(later);
    assertThatThrownBy(() -> commit(task, FIRST)).isExactlyInstanceOf(ConflictException.class);
    task.put(later);
    commit(task, FIRST);
    assertThat(reported).singleElement().asString().contains("offset 2 of t-0", "did not send");
    assertThat(Fixtures.rows(table)).containsExactly("1 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partialRecordsForDoubledKeysFailTheTaskAndLoseNothing(boolean isRequired) {
    Table table =
        isRequired
            ? tableWithRequiredColumn()
            : lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    var records = values(Map.of("id", 1, "kg", 1), Map.of("id", 0));
    try (var allocator = new RootAllocator();
        var doubled = Fixtures.pairs(allocator, 0, 5, 0, 6);
        var single = Fixtures.pairs(allocator, 0, 7)) {
      table.append(Rows.of(doubled));
      // The table never stands still, so the refusal could pass for a lost race.
      watcher = step -> store(table, "other", Map.of("o" + table.version(), 0L));
      LakeSinkTask task = task(true);
      task.put(records);
      assertThatThrownBy(() -> commit(task, FIRST)).isInstanceOf(InvalidInputException.class);
      assertThatThrownBy(() -> task.put(records))
          .hasMessageContaining("a key is in several rows of \"t\"");
      assertThat(reported).isEmpty();
      assertThat(table.offsets("connect/sink")).isEmpty();
      assertThat(Fixtures.rows(table)).containsExactly("0 5", "0 6");
      table.upsert(Rows.of(single));
    }
    LakeSinkTask restarted = task(true);
    restarted.put(records);
    commit(restarted, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("0 7", "1 1");
  }

  private Table tableWithTextKey() {
    var fields = List.of(Field.notNullable("id", new ArrowType.Utf8()));
    return lake.createTable("t", new Schema(fields), Fixtures.KEYED);
  }

  @Test
  void tombstonesWhoseKeysAreStructsAsTextFailTheTask() {
    final Table table = tableWithTextKey();
    LakeSinkTask task = task(true);
    task.put(values(Map.of("id", "P1")));
    commit(task, FIRST);
    assertThatThrownBy(() -> task.put(List.of(record(SECOND, 0, 5, "Struct{id=P1}", null))))
        .hasMessageContainingAll("offset 0 of t-1", "a struct that was written as text");
    assertThat(reported).isEmpty();
    assertThat(table.offsets("connect/sink")).doesNotContainKey("t-1");
  }

  private LakeSinkTask taskThatTrustsKeys() {
    return task(
        true, Map.of("name", "sink", "lake.uri", folder.toString(), "lake.trust.keys", "true"));
  }

  /** The second is another row's key, and the third is P1 in Avro with no registry's header. */
  @ParameterizedTest
  @ValueSource(strings = {"parcel-P1", "P2", " P1-of-sixteen-long"})
  void tombstonesWhoseKeysNothingExplainsFailTheTask(String key) {
    final Table table = tableWithTextKey();
    LakeSinkTask task = task(true);
    task.put(values(Map.of("id", "P1"), Map.of("id", "P2")));
    task.put(
        List.of(record(FIRST, 2, 5, key, null), record(FIRST, 3, 5, null, Map.of("id", "P3"))));
    assertThatThrownBy(() -> commit(task, FIRST))
        .hasMessageContainingAll("offset 2 of t-0", "lake.trust.keys");
    assertThat(reported).isEmpty();
    assertThat(Fixtures.rows(table)).containsExactly("P1", "P2");
    assertThat(table.offsets("connect/sink")).containsEntry("t-0", 2L);

    LakeSinkTask told = taskThatTrustsKeys();
    told.put(List.of(record(FIRST, 2, 5, "P1", null)));
    commit(told, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("P2");
  }

  @Test
  void tombstonesNeedNoSettingIfTheirKeysNameColumnsOrTheirTopicExplainsThem() {
    final Table table = tableWithTextKey();
    LakeSinkTask task = task(true);
    task.put(values(Map.of("id", "P1"), Map.of("id", "P2"), Map.of("id", "P3")));
    task.put(List.of(record(FIRST, 3, 5, Map.of("id", "P1"), null)));
    commit(task, FIRST);
    task.put(
        List.of(record(FIRST, 4, 5, "P2", null), record(FIRST, 5, 5, "P4", Map.of("id", "P4"))));
    commit(task, FIRST);
    LakeSinkTask other = task(true);
    other.put(List.of(record(SECOND, 0, 5, "P3", null)));
    commit(other, SECOND);
    assertThat(Fixtures.rows(table)).containsExactly("P4");

    task.put(List.of(record(FIRST, 6, 5, "P4", Map.of("id", "P5"))));
    commit(task, FIRST);
    other.put(List.of(record(SECOND, 1, 5, "P4", null)));
    assertThatThrownBy(() -> commit(other, SECOND)).hasMessageContaining("offset 1 of t-1");
    assertThat(Fixtures.rows(table)).containsExactly("P4", "P5");
  }

  @Test
  void keysThatProveToDifferAfterTombstonesFailTheTask() {
    final Table table = tableWithTextKey();
    LakeSinkTask task = taskThatTrustsKeys();
    task.put(
        List.of(
            record(FIRST, 0, 5, null, Map.of("id", "P1")),
            record(FIRST, 1, 5, "parcel-P1", null),
            record(FIRST, 2, 5, "parcel-P2", null),
            record(FIRST, 3, 5, null, Map.of("id", "P3"))));
    commit(task, FIRST);
    var differing = List.of(record(FIRST, 4, 5, "parcel-P4", Map.of("id", "P4")));
    assertThatThrownBy(() -> task(true).put(differing))
        .hasMessageContainingAll("tombstone at 1", "record at 4", "offset to 1 to go on");
    assertThat(table.offsets("connect/sink")).containsEntry("t-0", 4L);
  }

  @Test
  void quotedKeysFailTheTaskWhereNoRecordShowsThatKeysDiffer() {
    final Table table = tableWithTextKey();
    LakeSinkTask task = task(true);
    task.put(values(Map.of("id", "P1")));
    commit(task, FIRST);
    assertThatThrownBy(() -> task.put(List.of(record(SECOND, 0, 5, "\"P1\"", null))))
        .hasMessageContainingAll("offset 0 of t-1", "key.converter");
    assertThat(table.offsets("connect/sink")).doesNotContainKey("t-1");
  }

  @Test
  void keysThatAgreeClearTheTombstonesBeforeThem() {
    final Table table = tableWithTextKey();
    LakeSinkTask task = task(true);
    task.put(List.of(record(FIRST, 0, 5, "P1", null)));
    commit(task, FIRST);
    task.put(
        List.of(
            record(FIRST, 1, 5, "P2", Map.of("id", "P2")),
            record(FIRST, 2, 5, "other", Map.of("id", "P3"))));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("P2", "P3");
  }

  @Test
  void tombstonesAreNoDeadLettersOnceKeysHaveDiffered() {
    lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    var records =
        List.of(record(FIRST, 0, 5, "id:1", Map.of("id", 1)), record(FIRST, 1, 5, "id:1", null));
    assertThatThrownBy(() -> task(true).put(records))
        .hasMessageContainingAll("tombstone at 1", "record at 0");
    assertThat(reported).isEmpty();
  }

  @Test
  void tasksOfOtherPartitionsDoNotRefuseAnUnchangedValue() {
    final Table table = lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
    LakeSinkTask task = task(true);
    LakeSinkTask other = task(true);
    task.put(values(Map.of("id", 0, "kg", 7)));
    commit(task, FIRST);
    other.put(List.of(record(SECOND, 0, 5, 1, Map.of("kg", 1)), record(SECOND, 1, 5, 2, null)));
    watcher =
        step -> {
          if (step == Step.BEFORE_COMMIT) {
            watcher = later -> {};
            commit(other, SECOND);
          }
        };
    task.put(List.of(record(FIRST, 1, 5, 0, Map.of("kg", "__debezium_unavailable_value"))));
    commit(task, FIRST);
    assertThat(Fixtures.rows(table)).containsExactly("0 7", "1 1");
  }

  @Test
  void recordsThatComeAgainAreNotWrittenToTheNextTable() {
    lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask first = task(false);
    first.put(events(FIRST, 0, 2));
    commit(first, FIRST);
    first.put(events(FIRST, 2, 3));
    lake.renameTable("t", "archive");
    final Table next = lake.createTable("t", Fixtures.PAIRS);
    assertThatThrownBy(() -> commit(first, FIRST)).hasMessageContaining("another table");
    first.put(events(FIRST, 0, 3));
    commit(first, FIRST);
    assertThat(Fixtures.rows(lake.table("archive"))).containsExactly("0 0", "1 0");
    assertThat(Fixtures.rows(next)).containsExactly("2 0");
  }

  @Test
  void recordsWaitForTheNextTableToTakeTheName() {
    lake.createTable("t", Fixtures.PAIRS);
    LakeSinkTask task = task(false);
    task.put(events(FIRST, 0, 2));
    lake.renameTable("t", "archive");
    assertThatThrownBy(() -> commit(task, FIRST)).hasMessageContaining("no table");
    task.put(events(FIRST, 0, 2));
    final Table next = lake.createTable("t", Fixtures.PAIRS);
    task.put(events(FIRST, 2, 3));
    assertThatThrownBy(() -> commit(task, FIRST)).hasMessageContaining("out of reach");
    task.put(events(FIRST, 0, 3));
    commit(task, FIRST);
    assertThat(Fixtures.rows(next)).containsExactly("0 0", "1 0", "2 0");
    assertThat(Fixtures.rows(lake.table("archive"))).isEmpty();
  }
}
