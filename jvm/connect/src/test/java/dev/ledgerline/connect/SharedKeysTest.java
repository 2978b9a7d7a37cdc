package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Debezium's events for one key, with commits and restarts at chosen points between them. */
class SharedKeysTest {
  private static final Schema ROW =
      SchemaBuilder.struct()
          .field("id", Schema.INT64_SCHEMA)
          .field("kg", Schema.OPTIONAL_INT64_SCHEMA)
          .optional();
  private static final Schema SOURCE =
      SchemaBuilder.struct()
          .field("connector", Schema.STRING_SCHEMA)
          .field("txId", Schema.INT64_SCHEMA);
  private static final Schema EVENT =
      SchemaBuilder.struct()
          .name("t.Envelope")
          .field("op", Schema.STRING_SCHEMA)
          .field("source", SOURCE)
          .field("before", ROW)
          .field("after", ROW);

  @TempDir Path folder;
  private LakeSinkTask task;
  private long offset;
  private long transaction;

  private void start() {
    Class<?>[] types = {SinkTaskContext.class};
    task = new LakeSinkTask();
    task.initialize(
        (SinkTaskContext)
            Proxy.newProxyInstance(getClass().getClassLoader(), types, (it, call, with) -> null));
    task.start(Map.of("name", "sink", "lake.uri", folder.toString()));
  }

  private static Struct row(char kg) {
    return new Struct(ROW).put("id", 1L).put("kg", kg == '_' ? null : Long.valueOf(kg - '0'));
  }

  private Struct event(String step) {
    char op = step.charAt(0);
    return new Struct(EVENT)
        .put("op", String.valueOf(op))
        .put("source", new Struct(SOURCE).put("connector", "postgresql").put("txId", transaction))
        .put("before", op == 'c' ? null : row(step.charAt(1)))
        .put("after", op == 'd' ? null : row(step.charAt(step.length() - 1)));
  }

  private void put(Struct event) {
    Schema schema = event == null ? null : EVENT;
    task.put(List.of(new SinkRecord("t", 0, null, Map.of("id", 1L), schema, event, offset++)));
  }

  private void commit() {
    task.preCommit(Map.of(new TopicPartition("t", 0), new OffsetAndMetadata(offset)));
  }

  private void take(String step) {
    switch (step) {
      case ";" -> transaction++;
      case "x" -> put(null);
      case "restart" -> {
        commit();
        task.stop();
        start();
      }
      default -> put(event(step));
    }
  }

  /** {@code u57} updates the row from 5 to 7, {@code x} is a tombstone, and {@code _} is null. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the earlier row leaves,            c5 ; c6 d5 x,                 1 6",
    "with no tombstones,                c5 ; c6 d5 ; d6,              ''",
    "both rows leave,                   c5 ; c6 d5 x d6 x,            ''",
    "three rows meet,                   c5 ; c6 c7 d6 x d5 x,         1 7",
    "the later row is updated,          c5 ; c6 u67 d5 x,             1 7",
    "the earlier row is updated,        c5 ; c6 u57 d6 x,             1 7",
    "both are of one transaction,       c5 c6 d5 x,                   1 6",
    "a restart before the insert,       c5 ; restart c6 d5 x,         1 6",
    "a restart before the tombstone,    c5 ; c6 d5 restart x,         1 6",
    "a restart before the delete,       c5 ; c6 restart d5 x,         stops at 1 6",
    "the later row leaves,              c5 ; c6 d6 x,                 stops at 1 6",
    "the rows are equal,                c5 ; c5 d5 x,                 stops at 1 5",
    "a row comes and goes,              c5 d5 x,                      ''",
    "a row goes and comes,              c5 ; d5 x c6 d_ x c7,         1 7",
    "an insert comes twice,             c5 ; c5 ; d5 x,               ''",
    "and the task restarts,             c5 ; c5 restart ; d_ x,       ''",
    "and its transaction deletes it,    c5 c5 d_ x,                   stops at 1 5",
  })
  void theTableHasTheRowThatIsLeft(String what, String steps, String expected) {
    for (boolean commitsEach : List.of(false, true)) {
      try (Lake lake = Lake.open(folder.toString(), Fixtures.CREATE)) {
        lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
        String outcome = run(steps, commitsEach) + String.join("", Fixtures.rows(lake.table("t")));
        assertThat(outcome).as("with a commit at each step: %s", commitsEach).isEqualTo(expected);
        lake.dropTable("t");
      }
    }
  }

  /** An expected failure. Today the table is empty. */
  @Test
  void deletesThatComeAgainWithoutTheirInsertsSpareTheRow() {
    try (Lake lake = Lake.open(folder.toString(), Fixtures.CREATE)) {
      lake.createTable("t", Fixtures.PAIRS, Fixtures.KEYED);
      run("c5 ; c6 d5 x restart d5 x", true);
      assertThatThrownBy(() -> assertThat(Fixtures.rows(lake.table("t"))).containsExactly("1 6"))
          .hasMessageContaining("[]");
    }
  }

  private String run(String steps, boolean commitsEach) {
    start();
    try {
      for (String step : steps.split(" ")) {
        take(step);
        if (commitsEach) {
          commit();
        }
      }
      commit();
      return "";
    } catch (ConnectException error) {
      assertThat(error).hasMessageContaining("deferrable");
      return "stops at ";
    } finally {
      task.stop();
    }
  }
}
