package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.ledgerline.Examples;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.Servers;
import dev.ledgerline.Table;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The connector of docs/connect.md, with a real broker and workers that are processes. Standalone
 * workers that run one connector share its consumer group, and so its partitions.
 */
class WorkersTest {
  private static final int PARTITIONS = 4;
  private static final int KEYS = 20;

  @TempDir Path folder;
  private final List<Process> workers = new ArrayList<>();
  private Broker broker;
  private Lake lake;
  private Admin admin;
  private KafkaProducer<String, String> producer;
  private long sent;
  private int port;

  @BeforeEach
  void start() throws Exception {
    broker = new Broker(folder.resolve("kafka"));
    Map<String, Object> client = Map.of("bootstrap.servers", broker.address);
    admin = Admin.create(client);
    admin
        .createTopics(
            Stream.of("scans", "parcels")
                .map(it -> new NewTopic(it, PARTITIONS, (short) 1))
                .toList())
        .all()
        .get();
    producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
    useLake(folder.resolve("lake").toString(), Map.of());
  }

  private void useLake(String uri, Map<String, String> options) throws Exception {
    lake = Lake.open(uri, LakeOptions.of(options).with("create", "true").with("via", "direct"));
    lake.createTable("scans", Fixtures.PAIRS);
    lake.createTable("parcels", Fixtures.PAIRS, Fixtures.KEYED);
    var connector =
        new StringBuilder(
            Examples.blocks("connect.md", "properties").get(0).replace(Servers.LAKE, uri));
    options.forEach((name, value) -> connector.append("lake." + name + "=" + value + "\n"));
    Files.writeString(folder.resolve("connector"), connector + "lake.commit.interval.ms=150\n");
  }

  @AfterEach
  void stop() throws Exception {
    for (Process worker : workers) {
      worker.destroyForcibly().waitFor();
    }
    producer.close();
    admin.close();
    broker.close();
    lake.close();
  }

  private Process startWorker() throws Exception {
    port = Broker.freePort();
    Path name = folder.resolve("worker-" + workers.size());
    workers.add(broker.startWorker(name, port, folder.resolve("connector")));
    return workers.get(workers.size() - 1);
  }

  /** Scan n also sets its parcel's weight to n, or deletes that parcel if n divides by 7. */
  private void send() {
    for (long end = sent + 5; sent < end; sent++) {
      String key = String.valueOf(sent % KEYS);
      producer.send(new ProducerRecord<>("scans", key, "{\"id\": %d, \"kg\": 0}".formatted(sent)));
      producer.send(
          new ProducerRecord<>(
              "parcels", key, sent % 7 == 0 ? null : "{\"kg\": %d}".formatted(sent)));
    }
  }

  /** Goes on sending until all that was sent before is saved. */
  private void flow() throws Exception {
    send();
    long wanted = sent;
    Fixtures.await(
        "the scans",
        () -> {
          send();
          assertThat(workers.get(workers.size() - 1).isAlive())
              .as(
                  () ->
                      contentOf(folder.resolve("worker-" + (workers.size() - 1) + ".log").toFile()))
              .isTrue();
          List<String> saved = Fixtures.rows(lake.table("scans"));
          assertThat(saved).doesNotHaveDuplicates();
          return saved.size() >= wanted && saved.get((int) wanted - 1).equals((wanted - 1) + " 0");
        });
  }

  private void awaitTasks(int count) throws Exception {
    Fixtures.await(
        count + " tasks",
        () -> {
          send();
          var group =
              admin
                  .describeConsumerGroups(List.of("connect-scans"))
                  .all()
                  .get()
                  .get("connect-scans");
          return group.members().size() == count
              && group.members().stream()
                  .noneMatch(it -> it.assignment().topicPartitions().isEmpty());
        });
  }

  private void awaitAll(int copies) throws Exception {
    List<String> scans =
        LongStream.range(0, copies * sent).mapToObj(n -> n / copies + " 0").toList();
    Set<String> parcels =
        LongStream.range(sent - KEYS, sent)
            .filter(n -> n % 7 != 0)
            .mapToObj(n -> n % KEYS + " " + n)
            .collect(Collectors.toSet());
    Fixtures.await(
        "every record",
        () ->
            lake.table("scans").latest().scan().count() >= scans.size()
                && Set.copyOf(Fixtures.rows(lake.table("parcels"))).equals(parcels));
    assertThat(Fixtures.rows(lake.table("scans"))).isEqualTo(scans);
  }

  private int rest(String method, String path) throws Exception {
    URI address = URI.create("http://127.0.0.1:" + port + "/connectors/scans/" + path);
    var request =
        HttpRequest.newBuilder(address)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.noBody());
    return HttpClient.newHttpClient()
        .send(request.build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  @Test
  void theExampleRuns() throws Exception {
    startWorker();
    flow();
    awaitAll(1);
  }

  @Test
  void relaysAreKilledBeforeDuringAndAfterCommits() throws Exception {
    try (var servers = new Servers(folder.resolve("store"))) {
      var options = new HashMap<>(servers.options);
      options.put("via", "relay");
      lake.close();
      useLake(Servers.LAKE, options);
      startWorker();
      for (Servers.Moment moment : Servers.Moment.values()) {
        flow();
        var sender = Executors.newSingleThreadScheduledExecutor();
        sender.scheduleWithFixedDelay(this::send, 0, 20, TimeUnit.MILLISECONDS);
        try {
          servers.killRelays(moment, lake.table("scans"));
        } finally {
          sender.shutdown();
          assertThat(sender.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
        }
      }
      flow();
      awaitAll(1);
    }
  }

  @Test
  void killsRebalancesAndZombiesLoseAndDoubleNothing() throws Exception {
    final Process first = startWorker();
    producer.send(new ProducerRecord<>("scans", "0", "{\"id\": \"one\"}"));
    flow();
    final Process second = startWorker();
    awaitTasks(4);
    flow();

    // It has records in hand, which others then save.
    Fixtures.signal("STOP", first);
    flow();
    Fixtures.signal("CONT", first);
    awaitTasks(4);
    flow();

    // The table now has rows whose offsets Kafka has yet to be told of.
    Table scans = lake.table("scans");
    for (long version = scans.version(); scans.version() == version; ) {
      send();
      Thread.sleep(1);
    }
    first.destroyForcibly();
    second.destroyForcibly();
    startWorker();
    flow();
    awaitAll(1);
    var letters = new TopicPartition("bad-scans", 0);
    assertThat(
            admin
                .listOffsets(Map.of(letters, OffsetSpec.latest()))
                .partitionResult(letters)
                .get()
                .offset())
        .isPositive();

    assertThat(rest("PUT", "stop")).isEqualTo(204);
    Fixtures.await("the offsets to be reset", () -> rest("DELETE", "offsets") == 200);
    assertThat(scans.offsets("connect/scans").keySet())
        .allMatch(it -> it.matches("scans-\\d+/was.*"));
    assertThat(rest("PUT", "resume")).isEqualTo(202);
    awaitAll(2);

    assertThat(rest("PUT", "stop")).isEqualTo(204);
    Fixtures.await("the offsets to be reset", () -> rest("DELETE", "offsets") == 200);
    assertThat(rest("DELETE", "offsets")).isEqualTo(200);
    assertThat(scans.offsets("connect/scans")).isEmpty();
    assertThat(rest("PUT", "resume")).isEqualTo(202);
    awaitAll(3);
  }
}
