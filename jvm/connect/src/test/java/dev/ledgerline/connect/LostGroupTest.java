package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

/** Known issues: connectors whose consumer group is gone should go on as they would with it. */
class LostGroupTest extends WithWorker {
  private static final String RESET = "consumer.override.auto.offset.reset";

  private void send(int... ids) throws Exception {
    for (int id : ids) {
      produce(name, null, null, "{\"id\": " + id + "}");
    }
  }

  private String ids(String table) {
    return String.join(" ", Fixtures.rows(lake.table(table).latest().scan().columns("id")::read));
  }

  private void writeAndStop(int... ids) throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    send(ids);
    connect(Map.of());
    drain();
    stop();
  }

  private void setOffset(long offset) throws Exception {
    var partition = Map.of("kafka_topic", name, "kafka_partition", 0);
    var change = Map.of("partition", partition, "offset", Map.of("kafka_offset", offset));
    rest("PATCH", "offsets", Map.of("offsets", List.of(change)));
  }

  private void resume() throws Exception {
    rest("PUT", "resume", null);
    drain();
  }

  private void resumeWithoutGroup() throws Exception {
    insist(() -> admin.deleteConsumerGroups(List.of(group)).all().get());
    resume();
  }

  @Test
  void routesGetTheirRecordsThoughAnotherTableIsAhead() throws Exception {
    failOneRoute(2);
    resumeWithoutGroup();
    Fixtures.expectedToFail(() -> assertThat(ids("s2")).isEqualTo("1"));
  }

  /** Stops a connector after one of its two tables has refused its first commit, and mends that. */
  private void failOneRoute(int failing) throws Exception {
    var fields =
        List.of(Field.nullable("id", Fixtures.LONG), Field.notNullable("kg", Fixtures.LONG));
    lake.createTable("s1", new Schema(fields), Fixtures.KEYED);
    lake.createTable("s2", new Schema(fields), Fixtures.KEYED);
    send(0);
    connect(
        Map.ofEntries(
            Map.entry(RESET, "latest"),
            Map.entry("transforms", "r"),
            Map.entry("transforms.r.type", "org.apache.kafka.connect.transforms.TimestampRouter"),
            Map.entry("transforms.r.topic.format", "s${timestamp}"),
            Map.entry("transforms.r.timestamp.format", "s")));
    drain();
    stop();
    long minute = Duration.ofMillis(System.currentTimeMillis()).toMinutes() * 60_000;
    int ahead = 3 - failing;
    produce(name, minute + failing * 1000L, null, "{\"id\": 1}");
    produce(name, minute + ahead * 1000L, null, "{\"id\": 2, \"kg\": 2}");
    assertThatThrownBy(this::resume).hasMessageContaining("no old value");
    stop();
    lake.dropTable("s" + failing);
    lake.createTable("s" + failing, Fixtures.PAIRS);
  }

  @Test
  void offsetsThatWereSetForwardHoldByDefault() throws Exception {
    writeAndStop(0, 1, 2);
    send(3, 4);
    setOffset(4);
    resumeWithoutGroup();
    Fixtures.expectedToFail(() -> assertThat(ids(name)).isEqualTo("0 1 2 4"));
  }

  @Test
  void offsetsThatWereSetBeforeTheFirstStartHold() throws Exception {
    connect(Map.of("topics", name + "-none"));
    Fixtures.await("the task", () -> !task().isMissingNode());
    stop();
    connect(Map.of(RESET, "latest"));
    send(0, 1, 2);
    setOffset(1);
    lake.createTable(name, Fixtures.PAIRS);
    resumeWithoutGroup();
    Fixtures.expectedToFail(() -> assertThat(ids(name)).isEqualTo("1 2"));
  }

  @Test
  void theNextTableGetsNoRecordOfTheRenamedOne() throws Exception {
    writeAndStop(0, 1);
    lake.renameTable(name, "archive");
    lake.createTable(name, Fixtures.PAIRS);
    send(2);
    resumeWithoutGroup();
    Fixtures.expectedToFail(() -> assertThat(ids(name)).isEqualTo("2"));
  }
}
