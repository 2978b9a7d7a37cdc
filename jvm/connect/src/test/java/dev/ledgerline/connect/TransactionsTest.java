package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic whose producer aborted the transaction of record 1, and committed that of record 2. */
class TransactionsTest extends WithWorker {
  private static final String LEVEL = "consumer.override.isolation.level";

  @BeforeEach
  void fillTopic() throws Exception {
    lake.createTable(name, Fixtures.PAIRS);
    try (var producer = transactionalProducer()) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(name, "{\"id\": 1}")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(name, "{\"id\": 2}"));
      producer.commitTransaction();
    }
  }

  private void awaitLastRecord() throws Exception {
    Fixtures.await("the last record", () -> ids(name).contains("2"));
  }

  @Test
  void abortedRecordsAreLeftOut() throws Exception {
    connect(Map.of());
    awaitLastRecord();
    assertThat(ids(name)).isEqualTo("2");
  }

  @Test
  void soTheyAreUnlessKafkasDefaultIsAskedFor() throws Exception {
    connect(Map.of(LEVEL, "read_uncommitted"));
    awaitLastRecord();
    assertThat(ids(name)).isEqualTo("1 2");
  }

  /** It has a worker of its own, since the group's newer protocol takes no session timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNewerConsumerMustBeTold(boolean isTold, @TempDir Path files) throws Exception {
    Path connector =
        Files.writeString(
            files.resolve("connector.properties"),
            """
            name=%s
            topics=%1$s
            connector.class=%s
            lake.uri=%s
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.schemas.enable=false
            consumer.override.group.protocol=consumer
            """
                    .formatted(name, LakeSinkConnector.class.getName(), folder)
                + (isTold ? LEVEL + "=read_committed" : ""));
    int port = Broker.freePort();
    Process worker = broker.startWorker(files.resolve("worker"), port, "", connector);
    try {
      if (isTold) {
        awaitLastRecord();
      } else {
        String status = "connectors/" + name + "/status";
        insist(() -> request(port, "GET", status, null));
        Fixtures.await(
            "the refusal", () -> request(port, "GET", status, null).body().contains(LEVEL));
      }
      assertThat(ids(name)).isEqualTo(isTold ? "2" : "");
    } finally {
      worker.destroyForcibly().waitFor();
    }
  }
}
