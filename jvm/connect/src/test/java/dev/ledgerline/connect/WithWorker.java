package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tests that share a real broker and a worker process. Each has a lake, and one name for its
 * connector, its topic of one partition and its table.
 */
abstract class WithWorker {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  static Admin admin;
  static Broker broker;
  private static Process worker;
  private static int port;
  private static int tests;

  final String name = "t" + tests++;
  final String group = "connect-" + name;
  @TempDir Path folder;
  Lake lake;
  private KafkaProducer<String, String> producer;
  private final Map<TopicPartition, Long> ends = new HashMap<>();

  @BeforeAll
  static void startWorker(@TempDir Path shared) throws Exception {
    broker = new Broker(shared.resolve("kafka"));
    admin = Admin.create(Map.of("bootstrap.servers", broker.address));
    port = Broker.freePort();
    worker = broker.startWorker(shared.resolve("worker"), port);
    insist(() -> request("GET", "health", null));
    Fixtures.await("the worker", () -> request("GET", "health", null).statusCode() == 200);
  }

  @AfterAll
  static void stopWorker() throws Exception {
    worker.destroyForcibly().waitFor();
    admin.close();
    broker.close();
  }

  @BeforeEach
  void open() throws Exception {
    lake = Lake.open(folder.toString(), Fixtures.CREATE);
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address, "enable.idempotence", false, "linger.ms", 0);
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    createTopic(name);
  }

  @AfterEach
  void close() throws Exception {
    request("DELETE", "connectors/" + name, null);
    producer.close();
    lake.close();
  }

  /** Repeats a request that is refused until an earlier one has taken effect. */
  static void insist(Callable<?> request) throws Exception {
    Fixtures.await(
        "a request to be taken",
        () -> {
          try {
            request.call();
            return true;
          } catch (ExecutionException | ConnectException refused) {
            return false;
          }
        });
  }

  static void createTopic(String topic) throws Exception {
    createTopic(topic, 1);
  }

  static void createTopic(String topic, int partitions) throws Exception {
    var topics = List.of(new NewTopic(topic, partitions, (short) 1));
    insist(() -> admin.createTopics(topics).all().get());
  }

  static HttpResponse<String> request(String method, String path, Object body) throws Exception {
    return request(port, method, path, body);
  }

  static HttpResponse<String> request(int port, String method, String path, Object body)
      throws Exception {
    String text = body == null ? "" : JSON.writeValueAsString(body);
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(text));
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  void rest(String method, String what, Object body) throws Exception {
    var reply = request(method, "connectors/" + name + "/" + what, body);
    assertThat(reply.statusCode()).as(reply.body()).isLessThan(300);
  }

  void connect(Map<String, String> more) throws Exception {
    var settings = new HashMap<String, String>();
    settings.put("connector.class", LakeSinkConnector.class.getName());
    settings.put("lake.uri", folder.toString());
    settings.put("lake.commit.interval.ms", "50");
    settings.put("topics", name);
    settings.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    settings.put("value.converter.schemas.enable", "false");
    settings.put("consumer.override.fetch.max.wait.ms", "20");
    settings.putAll(more);
    rest("PUT", "config", settings);
  }

  void setOffset(String topic, Long offset) throws Exception {
    var one = JSON.createObjectNode();
    one.putPOJO("partition", Map.of("kafka_topic", topic, "kafka_partition", 0));
    one.putPOJO("offset", offset == null ? null : Map.of("kafka_offset", offset));
    rest("PATCH", "offsets", Map.of("offsets", List.of(one)));
  }

  JsonNode task() throws Exception {
    return JSON.readTree(request("GET", "connectors/" + name + "/status", null).body())
        .at("/tasks/0");
  }

  String awaitFailure() throws Exception {
    Fixtures.await("the task to fail", () -> task().has("trace"));
    return task().get("trace").asText();
  }

  void stop() throws Exception {
    rest("PUT", "stop", null);
    Fixtures.await("the task to stop", () -> task().isMissingNode());
  }

  void resume() throws Exception {
    rest("PUT", "resume", null);
    drain();
  }

  /** The settings of a transform that sends every record to one table. */
  static Map<String, String> route(String table) {
    return Map.of(
        "transforms", "route",
        "transforms.route.type", "org.apache.kafka.connect.transforms.RegexRouter",
        "transforms.route.regex", ".+",
        "transforms.route.replacement", table);
  }

  String ids(String table) {
    return String.join(" ", Fixtures.rows(lake.table(table).latest().scan().columns("id")::read));
  }

  OffsetAndMetadata committed(String topic) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().get(new TopicPartition(topic, 0));
  }

  void setGroup(long offset, String metadata) throws Exception {
    var given = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(offset, metadata));
    insist(() -> admin.alterConsumerGroupOffsets(group, given).all().get());
  }

  /** Leaves the group as a crash would have, if its last commit had been of this offset. */
  void loseCommitsOfGroup(long offset) throws Exception {
    setGroup(offset, committed(name).metadata());
  }

  void deleteGroup() throws Exception {
    insist(() -> admin.deleteConsumerGroups(List.of(group)).all().get());
  }

  /** The tables take the change, and the group refuses it because it has a member. */
  void failToSetOffset(long offset) throws Exception {
    try (var member = consumer()) {
      member.subscribe(List.of(name));
      Fixtures.await("a member", () -> !member.poll(Duration.ofMillis(100)).isEmpty());
      assertThatThrownBy(() -> setOffset(name, offset))
          .hasMessageContaining("consumer group offsets");
    }
  }

  /** Another consumer in the connector's group, which commits nothing. */
  KafkaConsumer<String, String> consumer() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address, "group.id", group, "enable.auto.commit", false);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  KafkaProducer<String, String> transactionalProducer() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address, "transactional.id", name);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  void produce(String topic, Long time, String key, String value) throws Exception {
    long offset = producer.send(new ProducerRecord<>(topic, 0, time, key, value)).get().offset();
    ends.put(new TopicPartition(topic, 0), offset + 1);
  }

  /** Waits until the consumer group has passed every record. */
  void drain() throws Exception {
    Fixtures.await(
        "the records",
        () -> {
          assertThat(task().path("trace").asText()).isEmpty();
          var passed = new HashMap<TopicPartition, Long>();
          var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
          offsets.get().forEach((partition, at) -> passed.put(partition, at.offset()));
          return passed.entrySet().containsAll(ends.entrySet());
        });
  }
}
