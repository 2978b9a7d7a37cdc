package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connectors that start by time, and then lose their lake or their consumer group. */
class StartsTest extends WithWorker {
  private static final String RESET = "consumer.override.auto.offset.reset";

  private final long old = System.currentTimeMillis() - Duration.ofHours(2).toMillis();

  private void send(String topic, int... ids) throws Exception {
    for (int id : ids) {
      produce(topic, old, null, "{\"id\": " + id + "}");
    }
  }

  private String ids(Lake of) {
    return String.join(" ", Fixtures.rows(of.table(name).latest().scan().columns("id")::read));
  }

  private void awaitStart(String topic) throws Exception {
    Fixtures.await(
        "the start in " + topic,
        () ->
            admin
                .listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get()
                .keySet()
                .stream()
                .anyMatch(it -> it.topic().equals(topic)));
  }

  private void start(Map<String, String> settings) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    send(name, 0);
    connect(settings);
    drain();
  }

  private void resumeWithoutGroup() throws Exception {
    insist(() -> admin.deleteConsumerGroups(List.of(group)).all().get());
    rest("PUT", "resume", null);
    drain();
  }

  @ParameterizedTest
  @CsvSource({"latest, false", "by_duration:PT1H, true"})
  void partitionsThatComeInAnOutageSkipNothing(String reset, boolean restarts, @TempDir Path store)
      throws Exception {
    try (var servers = new Servers(store);
        Lake remote = Lake.open(Servers.LAKE, servers.via("direct"))) {
      remote.createTable(name, Fixtures.PAIRS);
      var settings =
          new HashMap<>(Map.of(RESET, reset, "topics", "", "topics.regex", name + "(-late)?"));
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
      send(name, 0);
      connect(settings);
      drain();
      Servers.command("cluster", "set", "--outage", "true", "--dir=" + store);
      String late = name + "-late";
      createTopic(late);
      awaitStart(late);
      if (restarts) {
        stop();
      }
      send(late, 1, 2);
      Servers.command("cluster", "set", "--heal", "--dir=" + store);
      rest("PUT", "resume", null);
      send(late, 3);
      drain();
      assertThat(ids(remote)).isEqualTo("1 2 3");
      stop();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 1 2 2 3 4", "4, 1 2 4"})
  void offsetsThatWereSetOutliveTheGroup(long offset, String expected) throws Exception {
    start(Map.of(RESET, "latest"));
    send(name, 1, 2);
    drain();
    stop();
    send(name, 3, 4);
    var partition = Map.of("kafka_topic", name, "kafka_partition", 0);
    var change = Map.of("partition", partition, "offset", Map.of("kafka_offset", offset));
    rest("PATCH", "offsets", Map.of("offsets", List.of(change)));
    resumeWithoutGroup();
    assertThat(ids(lake)).isEqualTo(expected);
  }

  @Test
  void tablesOverruleTentativeStarts() throws Exception {
    start(Map.of(RESET, "latest"));
    stop();
    send(name, 1, 2);
    var end = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(3, "tentative"));
    insist(() -> admin.alterConsumerGroupOffsets(group, end).all().get());
    send(name, 3);
    rest("PUT", "resume", null);
    drain();
    assertThat(ids(lake)).isEqualTo("1 2 3");
  }

  @Test
  void tablesThatAreReplacedUnderAnIdleTaskGetItsStart() throws Exception {
    start(Map.of(RESET, "latest"));
    send(name, 1, 2);
    drain();
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    stop();
    send(name, 3);
    resumeWithoutGroup();
    assertThat(ids(lake)).isEqualTo("3");
  }

  @Test
  void transformsThatRouteNothingKeepTheStart() throws Exception {
    start(
        Map.of(
            RESET,
            "latest",
            "transforms",
            "c",
            "transforms.c.type",
            "org.apache.kafka.connect.transforms.Cast$Value",
            "transforms.c.spec",
            "id:int64"));
    stop();
    send(name, 3);
    resumeWithoutGroup();
    assertThat(ids(lake)).isEqualTo("3");
  }
}
