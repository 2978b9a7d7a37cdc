package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connectors that start at an instant, and then lose their lake or their consumer group. */
class StartsTest extends WithWorker {
  private static final String RESET = "consumer.override.auto.offset.reset";
  private static final String START = "lake.start";

  private final Instant start = Instant.now().minus(Duration.ofHours(1));

  private void sendOld(String topic, int id) throws Exception {
    produce(topic, start.toEpochMilli() - 1, null, "{\"id\": " + id + "}");
  }

  private void send(String topic, int... ids) throws Exception {
    for (int id : ids) {
      produce(topic, start.toEpochMilli(), null, "{\"id\": " + id + "}");
    }
  }

  private void start(Map<String, String> more) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    sendOld(name, 0);
    var settings = new HashMap<>(more);
    settings.put(START, start.toString());
    connect(settings);
    drain();
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "by_duration:PT1H"})
  void startsByTheTimeOfDayAreRefused(String reset) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    send(name, 1);
    connect(Map.of(RESET, reset));
    assertThat(awaitFailure()).contains(RESET + " to earliest", START);
    connect(Map.of(RESET, "earliest"));
    Fixtures.await("the record", () -> ids(name).equals("1"));

    var config = new SinkConfig(Map.of("lake.uri", "memory://"));
    assertThatThrownBy(() -> config.checkConsumer(Map.of("auto.offset.reset", reset)))
        .hasMessageContaining(START);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"yesterday", "2027-01-05", "3000-01-01T00:00:00Z", "1960-01-01T00:00:00Z"})
  void startsMustBePastInstants(String given) {
    assertThatThrownBy(() -> new SinkConfig(Map.of("lake.uri", "memory://", START, given)))
        .hasMessageContaining(START);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void idlePartitionsAndLateRecordsAreNotSkipped(boolean losesGroup) throws Exception {
    String idle = name + "-idle";
    createTopic(idle);
    lake.createTable(idle, Fixtures.PAIRS);
    sendOld(idle, 7);
    start(Map.of("topics", name + "," + idle));
    sendOld(name, 1);
    drain();
    stop();
    sendOld(name, 2);
    send(name, 3);
    send(idle, 8);
    sendOld(idle, 9);
    if (losesGroup) {
      deleteGroup();
    }
    resume();
    assertThat(List.of(ids(name), ids(idle))).containsExactly("1 2 3", "8 9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void partitionsThatComeInAnOutageSkipNothing(boolean restarts, @TempDir Path store)
      throws Exception {
    try (var servers = new Servers(store);
        Lake remote = Lake.open(Servers.LAKE, servers.via("direct"))) {
      remote.createTable(name, Fixtures.PAIRS);
      var settings =
          new HashMap<>(
              Map.of(START, start.toString(), "topics", "", "topics.regex", name + "(-late)?"));
      settings.putAll(
          Map.of(
              "lake.uri",
              Servers.LAKE,
              "lake.table",
              name,
              "lake.timeout",
              "4",
              "lake.via",
              "direct"));
      settings.put("consumer.override.metadata.max.age.ms", "200");
      servers.options.forEach((option, value) -> settings.put("lake." + option, value));
      sendOld(name, 0);
      connect(settings);
      drain();
      Servers.command("cluster", "set", "--outage", "true", "--dir=" + store);
      String late = name + "-late";
      createTopic(late);
      sendOld(late, 0);
      awaitAssignment(late);
      if (restarts) {
        stop();
      }
      send(late, 1, 2);
      Servers.command("cluster", "set", "--heal", "--dir=" + store);
      rest("PUT", "resume", null);
      send(late, 3);
      drain();
      assertThat(Fixtures.rows(remote.table(name))).containsExactly("1 null", "2 null", "3 null");
      stop();
    }
  }

  private void awaitAssignment(String topic) throws Exception {
    Fixtures.await(
        "the task to get " + topic,
        () ->
            admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().stream()
                .flatMap(it -> it.assignment().topicPartitions().stream())
                .anyMatch(it -> it.topic().equals(topic)));
  }

  @ParameterizedTest
  @CsvSource({"0, 0 1 1 2 2 3 4", "2, 1 2 2 3 4", "4, 1 2 4"})
  void offsetsThatWereSetOutliveTheGroup(long offset, String expected) throws Exception {
    start(Map.of());
    send(name, 1, 2);
    drain();
    stop();
    send(name, 3, 4);
    setOffset(name, offset);
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo(expected);
  }

  @Test
  void resetsStartAtTheInstantAgain() throws Exception {
    start(Map.of());
    send(name, 1);
    drain();
    stop();
    send(name, 2);
    rest("DELETE", "offsets", null);
    resume();
    assertThat(ids(name)).isEqualTo("1 1 2");
  }

  @Test
  void tablesThatAreReplacedWhileItIsStoppedGetEveryRecord() throws Exception {
    start(Map.of());
    send(name, 1);
    drain();
    stop();
    lake.dropTable(name);
    lake.createTable(name, Fixtures.PAIRS);
    send(name, 2);
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("1 2");
  }

  @ParameterizedTest
  @CsvSource({"true, 2 3", "false, 3"})
  void routedRecordsResumeWithoutTheirGroup(boolean hasWritten, String expected) throws Exception {
    lake.createTable("routed", Fixtures.PAIRS);
    start(route("routed"));
    lake.dropTable(name);
    if (hasWritten) {
      send(name, 2);
      drain();
    }
    stop();
    send(name, 3);
    deleteGroup();
    resume();
    assertThat(ids("routed")).isEqualTo(expected);
  }
}
