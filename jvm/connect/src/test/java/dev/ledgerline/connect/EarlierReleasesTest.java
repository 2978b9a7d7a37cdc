package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Move;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Connectors that go on from what releases 0.2 to 0.4 stored. The topic has the records 0 to 4, and
 * the table has no rows, so its rows are those that this release has written.
 */
class EarlierReleasesTest extends WithWorker {
  private final long now = System.currentTimeMillis();

  @BeforeEach
  void fillTopic() throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    for (int id = 0; id < 5; id++) {
      produce(name, now, null, "{\"id\": " + id + "}");
    }
  }

  /** Stores offsets such as {@code P=3 P/time/ID=T}, for the partition, its topic and its time. */
  private void store(String offsets) throws Exception {
    var id = admin.describeTopics(List.of(name)).allTopicNames().get().get(name).topicId();
    var moves = new HashMap<String, Move>();
    for (String one : offsets.split(" ")) {
      String[] parts = one.split("=");
      moves.put(
          name + "-0" + parts[0].substring(1).replace("ID", id.toString()),
          new Move(null, parts[1].equals("T") ? now : Long.parseLong(parts[1])));
    }
    try (var transaction = lake.transaction()) {
      transaction.table(name).moveOffsets("connect/" + name, moves);
      transaction.commit();
    }
  }

  private String naming() {
    return "%s=%016x ".formatted(name, lake.table(name).id());
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "0.2 stopped,              P=3 P/time=T,                      3, '',        3 4",
    "0.2 crashed,              P=3 P/time=T,                      1, '',        3 4",
    "0.2 lost its group,       P=3 P/time=T,                       ,   ,        3 4",
    "0.2 started at the end,   ,                                  2, '',        2 3 4",
    "0.3 crashed,              P=3 P/time/ID=T,                   1, names,     3 4",
    "0.3 lost its group,       P=3 P/time/ID=T,                    ,   ,        3 4",
    "0.3 kept a start,         P/start/ID=2,                      2, '',        2 3 4",
    "0.3 has only its start,   P/start/ID=2,                       ,   ,        2 3 4",
    "0.3 started in an outage, ,                                  2, tentative, 2 3 4",
    "0.3 has an earlier start, P/start/ID=1,                      4, tentative, 1 2 3 4",
    "0.3 has earlier records,  P=2 P/time/ID=T,                   4, tentative, 2 3 4",
    "0.4 stopped,              P=3 P/time/ID=T,                   3, all,       3 4",
    "0.4 crashed,              P=3 P/time/ID=T,                   1, all,       3 4",
    "0.3 set its offset,       P/was=3 P/was/time/ID=T P/set=1,   1, '',        1 2 3 4",
    "0.3 has only that offset, P/was=3 P/was/time/ID=T P/set=4,    ,   ,        4",
    "0.3 failed to set it,     P/was=3 P/was/time/ID=T P/set=0,   1, names,     3 4",
    "0.3 reset its offsets,    P/was=3 P/was/time/ID=T,            ,   ,        0 1 2 3 4",
  })
  void storedStatesAreHonoured(
      String what, String offsets, Long inGroup, String metadata, String expected)
      throws Exception {
    if (offsets != null) {
      store(offsets);
    }
    if (inGroup != null) {
      setGroup(inGroup, metadata.replace("all", "all names").replace("names", naming()));
    }
    connect(Map.of());
    drain();
    assertThat(ids(name)).isEqualTo(expected);
    stop();
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo(expected);
  }

  @Test
  void startsThatOnlyTheGroupHadAreKeptBeforeAnyRecord() throws Exception {
    setGroup(5, "");
    connect(Map.of());
    Fixtures.await("the task's commit", () -> GroupOffset.isOwn(committed(name)));
    stop();
    produce(name, now, null, "{\"id\": 5}");
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tablesThatWereRenamedAfterCrashesDoubleNoRows(boolean isNamed) throws Exception {
    store(isNamed ? "P=3 P/time/ID=T" : "P=3 P/time=T");
    setGroup(1, isNamed ? naming() : "");
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    connect(Map.of());
    if (!isNamed) {
      assertThat(awaitFailure()).contains("\"archive\"", "to 3 to skip those");
      stop();
      setOffset(name, 3L);
    }
    resume();
    assertThat(ids(name)).isEqualTo("3 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void routedTablesThatWereRenamedDoubleNoRows(boolean hasGroup) throws Exception {
    store("P=3 P/time=T");
    if (hasGroup) {
      setGroup(1, "");
    }
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    connect(route(name));
    for (int tries = 0; tries < 2; tries++) {
      rest("PUT", "resume", null);
      assertThat(awaitFailure()).contains("\"archive\"", "to 3 to skip those");
      stop();
    }
    assertThat(ids(name)).isEmpty();
    setOffset(name, 3L);
    resume();
    assertThat(ids(name)).isEqualTo("3 4");
  }

  @Test
  void routedTablesThatKeptTheirNamesGoOnAfterCrashes() throws Exception {
    store("P=3 P/time=T");
    setGroup(1, "");
    connect(route(name));
    drain();
    assertThat(ids(name)).isEqualTo("3 4");
  }

  @Test
  void crashesBetweenTwoRoutesLoseAndDoubleNothingOnceNamesAreTrusted() throws Exception {
    store("P=5 P/time=T");
    setGroup(1, "");
    lake.createTable("behind", Fixtures.PAIRS);
    var settings = new HashMap<>(route("behind"));
    connect(settings);
    assertThat(awaitFailure()).contains("set lake.trust.names to true");
    stop();
    settings.put("lake.trust.names", "true");
    connect(settings);
    resume();
    assertThat(List.of(ids(name), ids("behind"))).containsExactly("", "1 2 3 4");
    assertThat(lake.table(name).offsets("connect/" + name)).containsEntry(name + "-0", 5L);
  }

  @Test
  void changesThatFailBeforeTheGroupNamesTablesDoubleNoRows() throws Exception {
    store("P/was=3 P/was/time=T P/set=0");
    setGroup(1, "");
    connect(Map.of());
    assertThat(awaitFailure()).contains("may have failed", "to 3 to go on");
    assertThat(ids(name)).isEmpty();
  }

  @Test
  void routedTablesGainTheirNamesBeforeAnyRecord() throws Exception {
    store("P=5 P/time=T");
    setGroup(5, "");
    connect(route(name));
    Fixtures.await("the task's commit", () -> GroupOffset.isOwn(committed(name)));
    stop();
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    produce(name, now, null, "{\"id\": 5}");
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("5");
  }
}
