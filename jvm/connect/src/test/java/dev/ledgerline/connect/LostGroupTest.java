package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Servers;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connector whose consumer group is gone, or names too few tables, goes on rightly or fails. */
class LostGroupTest extends WithWorker {
  private final long minute =
      Duration.ofMillis(System.currentTimeMillis()).toMinutes() * 60_000 - 600_000;

  private void send(int... ids) throws Exception {
    for (int id : ids) {
      produce(name, null, null, "{\"id\": " + id + "}");
    }
  }

  /** Sends each record to the table that a pattern makes of its time. */
  private static Map<String, String> byTime(String table, String pattern) {
    return Map.of(
        "transforms",
        "r",
        "transforms.r.type",
        "org.apache.kafka.connect.transforms.TimestampRouter",
        "transforms.r.topic.format",
        table + "${timestamp}",
        "transforms.r.timestamp.format",
        pattern);
  }

  private void writeAndStop(Map<String, String> settings, int... ids) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    send(ids);
    connect(settings);
    drain();
    stop();
  }

  @Test
  void routesGetTheirRecordsThoughAnotherTableIsAhead() throws Exception {
    var fields =
        List.of(Field.nullable("id", Fixtures.LONG), Field.notNullable("kg", Fixtures.LONG));
    lake.createTable("s1", new Schema(fields), Fixtures.KEYED);
    lake.createTable("s2", new Schema(fields), Fixtures.KEYED);
    produce(name, minute - 1, null, "{\"id\": 0}");
    var settings = new HashMap<>(byTime("s", "s"));
    settings.put("lake.start", Instant.ofEpochMilli(minute).toString());
    connect(settings);
    drain();
    stop();
    produce(name, minute + 2000, null, "{\"id\": 1}");
    produce(name, minute + 1000, null, "{\"id\": 2, \"kg\": 2}");
    assertThatThrownBy(this::resume).hasMessageContaining("no old value");
    assertThat(ids("s1")).isEqualTo("2");
    stop();
    lake.dropTable("s2");
    lake.createTable("s2", Fixtures.PAIRS);
    deleteGroup();
    resume();
    assertThat(List.of(ids("s1"), ids("s2"))).containsExactly("2", "1");
  }

  @Test
  void offsetsThatWereSetForwardHoldByDefault() throws Exception {
    writeAndStop(Map.of(), 0, 1, 2);
    send(3, 4);
    setOffset(name, 4L);
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("0 1 2 4");
  }

  @Test
  void offsetsThatWereSetHoldForEveryRoute() throws Exception {
    lake.createTable("s1", Fixtures.PAIRS);
    lake.createTable("s2", Fixtures.PAIRS);
    produce(name, minute + 1000, null, "{\"id\": 0}");
    connect(byTime("s", "s"));
    drain();
    stop();
    produce(name, minute + 2000, null, "{\"id\": 1}");
    produce(name, minute + 1000, null, "{\"id\": 2}");
    setOffset(name, 2L);
    resume();
    stop();
    produce(name, minute + 2000, null, "{\"id\": 3}");
    deleteGroup();
    resume();
    assertThat(List.of(ids("s1"), ids("s2"))).containsExactly("0 2", "3");
  }

  @Test
  void offsetsThatWereSetBeforeTheFirstStartHoldOrAreRefused() throws Exception {
    connect(Map.of("topics", name + "-none"));
    Fixtures.await("the task", () -> !task().isMissingNode());
    stop();
    connect(Map.of());
    send(0, 1, 2);
    assertThatThrownBy(() -> setOffset(name, 1L)).hasMessageContaining("no table can keep");
    lake.createTable(name, Fixtures.PAIRS);
    setOffset(name, 1L);
    deleteGroup();
    // Nothing shows that the topic is still the one for which the offset was meant.
    rest("PUT", "resume", null);
    assertThat(awaitFailure()).contains("lost it since its offset was changed");
    assertThat(ids(name)).isEmpty();
    stop();
    setOffset(name, 1L);
    resume();
    assertThat(ids(name)).isEqualTo("1 2");
  }

  @ParameterizedTest
  @CsvSource({"false, 2, 2", "true, 2, 2", "false, 0, 0 1 2", "true, , 0 1 2"})
  void theNextTableGetsNoRecordOfTheRenamedOneUnasked(boolean routes, Long offset, String expected)
      throws Exception {
    writeAndStop(routes ? route(name) : Map.of(), 0, 1);
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    send(2);
    deleteGroup();
    for (int tries = 0; tries < 2; tries++) {
      rest("PUT", "resume", null);
      assertThat(awaitFailure()).contains("\"archive\"", "to 2 to skip those");
      stop();
    }
    assertThat(ids(name)).isEmpty();
    setOffset(name, offset);
    resume();
    stop();
    deleteGroup();
    resume();
    assertThat(List.of(ids("archive"), ids(name))).containsExactly("0 1", expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void renamedTablesRaiseNoDoubtOnceTheNextHasRecords(boolean routes) throws Exception {
    writeAndStop(routes ? route(name) : Map.of(), 0, 1);
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    send(2);
    resume();
    stop();
    send(3);
    deleteGroup();
    resume();
    assertThat(List.of(ids("archive"), ids(name))).containsExactly("0 1", "2 3");
  }

  @Test
  void newerRecordsOfTheRenamedTableAreNotTakenForAnotherTopic() throws Exception {
    writeAndStop(Map.of(), 0);
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    produce(name, minute, null, "{\"id\": 1}");
    resume();
    stop();
    send(2);
    deleteGroup();
    rest("PUT", "resume", null);
    assertThat(awaitFailure()).contains("an earlier table got it", "to 2 to skip those");
    stop();
    setOffset(name, 2L);
    resume();
    assertThat(List.of(ids("archive"), ids(name))).containsExactly("0", "1 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tablesThatAreUndroppedKeepTheirPlaces(boolean losesGroup) throws Exception {
    writeAndStop(Map.of(), 0, 1);
    lake.dropTable(name);
    send(2);
    if (losesGroup) {
      deleteGroup();
    }
    rest("PUT", "resume", null);
    awaitFailure();
    stop();
    Servers.command("undrop", name, "--lake", folder.toString());
    resume();
    assertThat(ids(name)).isEqualTo("0 1 2");
  }

  @Test
  void tablesThatTheConnectorLeftAreNotTakenForRenamed() throws Exception {
    writeAndStop(Map.of(), 0, 1);
    lake.createTable("next", Fixtures.PAIRS);
    connect(Map.of("lake.table", "next"));
    deleteGroup();
    resume();
    assertThat(List.of(ids(name), ids("next"))).containsExactly("0 1", "0 1");
  }

  /** Their names are so long that the group can hold only some of the twenty. */
  private List<String> feedManyTables() throws Exception {
    String prefix = "s".repeat(240);
    List<String> tables = IntStream.range(0, 20).mapToObj(n -> prefix + n).toList();
    for (int n = 0; n < tables.size(); n++) {
      lake.createTable(tables.get(n), Fixtures.PAIRS);
      produce(name, minute + n * 1000L, null, "{\"id\": " + n + "}");
    }
    connect(byTime(prefix, "s"));
    drain();
    stop();
    assertThat(committed(name).metadata()).doesNotContain(tables.get(0) + "=");
    loseCommitsOfGroup(0);
    return tables;
  }

  @Test
  void renamedTablesThatTheGroupDoesNotNameAreFound() throws Exception {
    String first = feedManyTables().get(0);
    lake.renameTable(first, "archive");
    lake.createTable(first, Fixtures.PAIRS);
    rest("PUT", "resume", null);
    assertThat(awaitFailure()).contains("\"archive\"", "its name back");
    stop();
    assertThat(ids(first)).isEmpty();
    lake.dropTable(first);
    lake.renameTable("archive", first);
    resume();
    assertThat(ids(first)).isEqualTo("0");
  }

  @Test
  void failedChangesAreTakenBackInTablesThatTheGroupDoesNotName() throws Exception {
    List<String> tables = feedManyTables();
    failToSetOffset(0);
    resume();
    assertThat(tables).allMatch(it -> ids(it).equals(String.valueOf(tables.indexOf(it))));
  }
}
