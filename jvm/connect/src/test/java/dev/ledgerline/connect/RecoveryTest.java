package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables that have lost records which their consumer group has passed. */
class RecoveryTest extends WithWorker {
  @TempDir Path copies;

  private void send(int... ids) throws Exception {
    for (int id : ids) {
      produce(name, null, null, "{\"id\": " + id + "}");
    }
  }

  private void write(Map<String, String> settings, int... ids) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    connect(settings);
    send(ids);
    drain();
  }

  private String backup() {
    return copies.resolve("backup").toString();
  }

  private void backUp() throws Exception {
    Servers.command("backup", backup(), "--lake", folder.toString());
  }

  private void goBack(Map<String, String> settings) throws Exception {
    stop();
    lake.close();
    lake = Lake.open(backup(), Fixtures.CREATE);
    var moved = new HashMap<>(settings);
    moved.put("lake.uri", backup());
    connect(moved);
  }

  private void assertRefused(String expected) throws Exception {
    // A refusal must leave the group what it needs to refuse again.
    for (int tries = 0; tries < 2; tries++) {
      rest("PUT", "resume", null);
      assertThat(awaitFailure()).contains(expected, "delete its consumer group");
      stop();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false, 0 1 2 3 4", "true, false, 0 1 2 3 4", "false, true, 0 1 4"})
  void backupsThatLackRecordsStopTheTask(boolean routes, boolean skips, String expected)
      throws Exception {
    Map<String, String> settings = routes ? route(name) : Map.of();
    write(settings, 0, 1);
    backUp();
    send(2, 3);
    drain();
    goBack(settings);
    // Connect reports a failed start only when its poll ends.
    send(4);
    assertRefused("up to offset 4, and now has it only up to 2");
    if (skips) {
      setOffset(name, 4L);
    } else {
      deleteGroup();
    }
    resume();
    assertThat(ids(name)).isEqualTo(expected);
  }

  @Test
  void backupsThatHaveEveryRecordDoNot() throws Exception {
    write(Map.of(), 0, 1);
    backUp();
    goBack(Map.of());
    send(2);
    resume();
    assertThat(ids(name)).isEqualTo("0 1 2");
  }

  @Test
  void backupsThatAreOlderThanTheTableStopTheTask() throws Exception {
    backUp();
    write(Map.of(), 0, 1);
    goBack(Map.of());
    lake.createTable(name, Fixtures.PAIRS);
    send(2);
    assertRefused("up to offset 2, and now has it only up to 0");
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("0 1 2");
  }

  @Test
  void theSuccessorOfDroppedTablesGoesOn() throws Exception {
    write(Map.of(), 0, 1);
    stop();
    lake.dropTable(name);
    lake.createTable(name, Fixtures.PAIRS);
    send(2);
    resume();
    assertThat(ids(name)).isEqualTo("2");
  }

  @Test
  void restoresStopTheTaskUntilItsRecordsAreWrittenAgain() throws Exception {
    write(Map.of(), 0, 1);
    final long version = lake.table(name).version();
    send(2);
    drain();
    Servers.command("restore", name, "--version", "" + version, "--lake", folder.toString());
    send(3);
    assertThat(awaitFailure()).contains("restore", "ledgerline resume");
    stop();
    Servers.command("resume", name, "--lake", folder.toString());
    assertRefused("up to offset 3, and now has it only up to 2");
    deleteGroup();
    resume();
    assertThat(ids(name)).isEqualTo("0 1 2 3");
  }

  @Test
  void tablesThatGoBackUnderRunningTasksStopThem() throws Exception {
    write(Map.of(), 0, 1, 2);
    try (var transaction = lake.transaction()) {
      transaction.table(name).moveOffsets("connect/" + name, Map.of(name + "-0", new Move(3L, 1L)));
      transaction.commit();
    }
    send(3);
    assertThat(awaitFailure()).contains("up to offset 3, and now has it only up to 1");
    assertThat(ids(name)).isEqualTo("0 1 2");
  }
}
