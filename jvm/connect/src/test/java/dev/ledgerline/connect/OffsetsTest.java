package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Move;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics, consumer groups and tables that change under a connector. */
class OffsetsTest extends WithWorker {
  private final long now = System.currentTimeMillis();
  private final String other = name + "-other";

  @BeforeEach
  void createTables() throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    lake.createTable(other, Fixtures.PAIRS);
    createTopic(other);
  }

  /** All have one time, which so says nothing of their topic. */
  private void send(String topic, int... ids) throws Exception {
    for (int id : ids) {
      produce(topic, now, null, "{\"id\": " + id + "}");
    }
  }

  private void connectBoth() throws Exception {
    connect(Map.of("topics", name + ", " + other));
    send(name, 1, 2, 3);
    send(other, 7);
    drain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void topicsThatAreMadeAgainFailTheTaskWithSoundAdvice(boolean keepsPosition) throws Exception {
    connectBoth();
    if (keepsPosition) {
      rest("PUT", "pause", null);
      Fixtures.await("the pause", () -> task().path("state").asText().equals("PAUSED"));
    } else {
      stop();
    }
    admin.deleteTopics(List.of(name)).all().get();
    createTopic(name);
    send(name, 11, 12, 13, 14, 15);
    rest("PUT", "resume", null);
    assertThat(awaitFailure()).contains("made again", "each of the topic's partitions to 0");
    stop();
    setOffset(name, 0L);
    resume();
    assertThat(ids(name)).isEqualTo("1 2 3 11 12 13 14 15");
    assertThat(ids(other)).isEqualTo("7");
  }

  @Test
  void resetsWriteRecordsAgainThoughTheGroupIsGone() throws Exception {
    connectBoth();
    stop();
    deleteGroup();
    rest("DELETE", "offsets", null);
    resume();
    assertThat(ids(name)).isEqualTo("1 1 2 2 3 3");
    assertThat(ids(other)).isEqualTo("7 7");
  }

  @Test
  void partitionsThatResetsDidNotNameAreNotSkippedInSilence() throws Exception {
    connectBoth();
    stop();
    var lost = Set.of(new TopicPartition(other, 0));
    insist(() -> admin.deleteConsumerGroupOffsets(group, lost).all().get());
    rest("DELETE", "offsets", null);
    rest("PUT", "resume", null);
    assertThat(awaitFailure()).contains(other + "-0", "to 0 to write them again");
    stop();
    setOffset(other, 0L);
    resume();
    assertThat(ids(name)).isEqualTo("1 1 2 2 3 3");
    assertThat(ids(other)).isEqualTo("7 7");
  }

  @Test
  void resettingOnePartitionLeavesTheOthers() throws Exception {
    connectBoth();
    stop();
    setOffset(name, null);
    send(other, 8);
    resume();
    assertThat(ids(name)).isEqualTo("1 1 2 2 3 3");
    assertThat(ids(other)).isEqualTo("7 8");
    assertThat(lake.table(other).offsets("connect/" + name)).hasSize(2);
  }

  private void sendAroundLateBadRecord() throws Exception {
    send(name, 1);
    produce(name, now + 1, null, "{\"id\": \"bad\"}");
    send(name, 2);
  }

  @Test
  void badRecordsThatComeAgainAreSkipped() throws Exception {
    connect(Map.of("errors.tolerance", "all"));
    sendAroundLateBadRecord();
    drain();
    stop();
    var start = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(0));
    insist(() -> admin.alterConsumerGroupOffsets(group, start).all().get());
    send(name, 3);
    resume();
    assertThat(ids(name)).isEqualTo("1 2 3");
  }

  @Test
  void offsetsWithNoTopicIdResumeAndGainOne() throws Exception {
    sendAroundLateBadRecord();
    var stored = Map.of(name + "-0", new Move(null, 3L), name + "-0/time", new Move(null, now));
    try (var transaction = lake.transaction()) {
      transaction.table(name).moveOffsets("connect/" + name, stored);
      transaction.commit();
    }
    send(name, 3);
    connect(Map.of());
    drain();
    assertThat(ids(name)).isEqualTo("3");
    var id = admin.describeTopics(List.of(name)).allTopicNames().get().get(name).topicId();
    assertThat(lake.table(name).offsets("connect/" + name))
        .isEqualTo(Map.of(name + "-0", 4L, name + "-0/time/" + id + "@" + Place.markOf(name), now));
  }

  @Test
  void recordsGoToTheTableThatHasTheNameNow() throws Exception {
    connectBoth();
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    send(name, 4, 5);
    drain();
    assertThat(ids("archive")).isEqualTo("1 2 3");
    assertThat(ids(name)).isEqualTo("4 5");
  }

  @Test
  void consumersThatCommitByThemselvesAreRefused() throws Exception {
    send(name, 1);
    connect(Map.of("consumer.override.enable.auto.commit", "true"));
    assertThat(awaitFailure()).contains("set consumer.override.enable.auto.commit to false");
    connect(Map.of("consumer.override.enable.auto.commit", "false"));
    Fixtures.await("the record", () -> ids(name).equals("1"));
  }

  @Test
  void groupsNameTablesBeforeThoseGetRecords() throws Exception {
    send(name, 1);
    connect(Map.of("lake.commit.interval.ms", "600000"));
    Fixtures.await(
        "the group to name a table", () -> !GroupOffset.holders(committed(name)).isEmpty());
    assertThat(GroupOffset.holders(committed(name)))
        .containsExactly(new GroupOffset.Holder(lake.table(name).id(), name));
    assertThat(ids(name)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"crash, 4", "set, 1 2 3 4"})
  void theNextTableGetsSavedRecordsOnlyIfAsked(String how, String expected) throws Exception {
    connectBoth();
    stop();
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    if (how.equals("crash")) {
      loseCommitsOfGroup(0);
    } else {
      setOffset(name, 0L);
    }
    send(name, 4);
    resume();
    assertThat(List.of(ids("archive"), ids(name))).containsExactly("1 2 3", expected);
  }

  @Test
  void changesOfOffsetsThatFailDoubleNoRows() throws Exception {
    connectBoth();
    stop();
    loseCommitsOfGroup(2);
    failToSetOffset(0);
    send(name, 4);
    resume();
    assertThat(ids(name)).isEqualTo("1 2 3 4");
  }

  private void makeAgainWhilePaused(String... topics) throws Exception {
    rest("PUT", "pause", null);
    Fixtures.await("the pause", () -> task().path("state").asText().equals("PAUSED"));
    admin.deleteTopics(List.of(topics)).all().get();
    for (String topic : topics) {
      createTopic(topic);
    }
    // A producer has the broker create any topic of its own that is still missing.
    for (String topic : topics) {
      send(topic, 11, 12, 13, 14, 15);
    }
    rest("PUT", "resume", null);
  }

  @Test
  void newTopicsAreNoticedThoughTheTableHasNoOffsets() throws Exception {
    connectBoth();
    stop();
    setOffset(name, 3L);
    send(other, 8);
    resume();
    makeAgainWhilePaused(name);
    // A consumer that sees the topic missing gives up its position, and has no need to fail.
    Fixtures.await("an outcome", () -> task().has("trace") || ids(name).contains("15"));
    if (task().has("trace")) {
      assertThat(awaitFailure()).contains("[" + name + "]", "made again");
      stop();
      setOffset(name, 0L);
      resume();
    }
    assertThat(ids(name)).isEqualTo("1 2 3 11 12 13 14 15");
  }

  @Test
  void noOldPositionReachesTheGroupWhenSeveralTopicsAreMadeAgain() throws Exception {
    connectBoth();
    makeAgainWhilePaused(name, other);
    assertThat(awaitFailure()).contains("made again");
    stop();
    for (String table : List.of(name, other)) {
      lake.dropTable(table);
      lake.createTable(table, Fixtures.PAIRS);
    }
    resume();
    assertThat(List.of(ids(name), ids(other))).containsOnly("11 12 13 14 15");
  }
}
