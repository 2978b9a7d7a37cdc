package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.sink.SinkTask;

/** A connector's options. Those of {@link LakeOptions} begin with {@code lake.} too. */
final class SinkConfig extends AbstractConfig {
  static final String TRUSTS_KEYS = "lake.trust.keys";
  static final String TRUSTS_NAMES = "lake.trust.names";
  static final String UNSENT = "lake.unsent.columns";
  private static final String OVERRIDE = "consumer.override.";
  private static final String PREFIX = "lake.";
  private static final String URI = "lake.uri";
  private static final String TABLE = "lake.table";
  private static final String WRITER = "lake.writer";
  private static final String START = "lake.start";
  private static final String INTERVAL = "lake.commit.interval.ms";
  private static final String CONVERTER = "value.converter";
  private static final String REPLACES_NULLS = "replace.null.with.default";

  /** Kafka's transforms that leave keys and values as they are. */
  private static final Pattern KEEPS_VALUES =
      Pattern.compile(
          "org\\.apache\\.kafka\\.connect\\.transforms\\.(RegexRouter|TimestampRouter|Filter)");

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(URI, ConfigDef.Type.STRING, ConfigDef.Importance.HIGH, "The lake's address.")
          .define(
              TABLE,
              ConfigDef.Type.STRING,
              null,
              ConfigDef.Importance.HIGH,
              "The table for all records. By default each goes to the table with its topic's name.")
          .define(
              INTERVAL,
              ConfigDef.Type.LONG,
              1000,
              ConfigDef.Range.atLeast(0),
              ConfigDef.Importance.MEDIUM,
              "How long a task gathers records before it commits them.")
          .define(
              START,
              ConfigDef.Type.STRING,
              null,
              ConfigDef.Importance.MEDIUM,
              "A past instant at which new partitions start. By default they are read whole.")
          .define(
              TRUSTS_KEYS,
              ConfigDef.Type.BOOLEAN,
              false,
              ConfigDef.Importance.MEDIUM,
              "States that a tombstone's key is the table's key, where no other record shows it.")
          .define(
              TRUSTS_NAMES,
              ConfigDef.Type.BOOLEAN,
              false,
              ConfigDef.Importance.LOW,
              "States that no table has been renamed since release 0.3 or an earlier one wrote it.")
          .define(
              UNSENT,
              ConfigDef.Type.LIST,
              List.of(),
              ConfigDef.Importance.LOW,
              "The columns that Debezium's events may lack. An update leaves them as they are.")
          .define(
              WRITER,
              ConfigDef.Type.STRING,
              null,
              ConfigDef.Importance.LOW,
              "The name under which tables keep the offsets. By default it is connect/NAME.");

  SinkConfig(Map<String, String> given) {
    super(DEFINITION, given, false);
    options();
    // Records that came before a later instant could not be skipped by a seek.
    if (start().filter(it -> it.isAfter(Instant.now()) || it.isBefore(Instant.EPOCH)).isPresent()) {
      throw new ConfigException(START, getString(START), "it must lie between 1970 and now");
    }
  }

  Optional<Instant> start() {
    try {
      return Optional.ofNullable(getString(START)).map(Instant::parse);
    } catch (DateTimeParseException error) {
      throw new ConfigException(START, getString(START), "give it as 2027-01-05T10:00:00Z");
    }
  }

  boolean trustsKeys() {
    return getBoolean(TRUSTS_KEYS);
  }

  boolean trustsNames() {
    return getBoolean(TRUSTS_NAMES);
  }

  List<String> unsentColumns() {
    return getList(UNSENT);
  }

  Lake open() {
    return Lake.open(getString(URI), options());
  }

  private LakeOptions options() {
    var options = new HashMap<String, String>();
    originalsStrings()
        .forEach(
            (name, value) -> {
              if (name.startsWith(PREFIX) && !DEFINITION.names().contains(name)) {
                options.put(name.substring(PREFIX.length()), value);
              }
            });
    return LakeOptions.of(options);
  }

  String table(String topic) {
    return getString(TABLE) == null ? topic : getString(TABLE);
  }

  /** The table for a topic if only Kafka's {@code RegexRouter} routes it. It is a hint. */
  String likelyTable(String topic) {
    String routed = topic;
    for (String prefix : transforms()) {
      if (setting(prefix + "type").endsWith(".RegexRouter")) {
        Matcher matcher = Pattern.compile(setting(prefix + "regex")).matcher(routed);
        routed = matcher.matches() ? matcher.replaceFirst(setting(prefix + "replacement")) : routed;
      }
    }
    return table(routed);
  }

  /** Whether the connector subscribes to a topic. */
  boolean reads(String topic) {
    String listed = setting(SinkTask.TOPICS_CONFIG);
    String pattern = setting(SinkTask.TOPICS_REGEX_CONFIG);
    return listed.isEmpty()
        ? pattern.isEmpty() || topic.matches(pattern)
        : Stream.of(listed.split(",")).map(String::strip).anyMatch(topic::equals);
  }

  /** Whether records go to a table unless a transform sends them elsewhere. */
  boolean writes(String table) {
    return getString(TABLE) == null ? reads(table) : getString(TABLE).equals(table);
  }

  /** Whether a record's table is known only once the transforms have had it. */
  boolean mayRoute() {
    return getString(TABLE) == null && !transforms().isEmpty();
  }

  /** What the settings of each transform begin with. */
  private List<String> transforms() {
    return Stream.of(setting("transforms").split(","))
        .filter(it -> !it.isBlank())
        .map(it -> "transforms." + it.strip() + ".")
        .toList();
  }

  Decoder decoder(Worker worker) {
    var defaulting = new ArrayList<String>();
    // A converter has the settings that stand beside its class.
    Map<String, Object> converter =
        setting(CONVERTER).isEmpty()
            ? worker.settings(CONVERTER + ".")
            : originalsWithPrefix(CONVERTER + ".");
    if (!converter.containsKey(REPLACES_NULLS)) {
      defaulting.add(CONVERTER + "." + REPLACES_NULLS);
    }
    worker.transformsWith(REPLACES_NULLS).stream()
        .map(alias -> "transforms." + alias + "." + REPLACES_NULLS)
        .filter(it -> setting(it).isEmpty())
        .forEach(defaulting::add);
    boolean isTransformed =
        transforms().stream().anyMatch(it -> !KEEPS_VALUES.matcher(setting(it + "type")).matches());
    return new Decoder(isTransformed, defaulting);
  }

  /** Fails if the consumer would pass records that no table has yet. */
  void checkConsumer(Map<String, Object> ofWorker) {
    String name = ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
    if (Boolean.parseBoolean(ofConsumer(name, ofWorker))) {
      throw new ConfigException(
          "with " + name + ", a crash would lose records: set " + OVERRIDE + name + " to false");
    }
    String reset = ConsumerConfig.AUTO_OFFSET_RESET_CONFIG;
    if (ofConsumer(reset, ofWorker).matches("(?i)latest|by_duration.*")) {
      throw new ConfigException(
          ("with this %s, a task whose consumer group is gone would skip records: set %s%s to"
                  + " earliest, and %s to the instant from which you want records")
              .formatted(reset, OVERRIDE, reset, START));
    }
  }

  /** Kafka's default would give a table the records of transactions that their producer aborts. */
  void chooseIsolation(Worker worker) {
    String name = ConsumerConfig.ISOLATION_LEVEL_CONFIG;
    boolean isChosen =
        originals().containsKey(OVERRIDE + name) || worker.settings("consumer.").containsKey(name);
    if (!isChosen && worker.consumer().isPresent() && !worker.readCommitted()) {
      throw new ConfigException(
          "this consumer would give the records of aborted transactions: set %s%s to read_committed"
              .formatted(OVERRIDE, name));
    }
  }

  private String ofConsumer(String name, Map<String, Object> ofWorker) {
    return String.valueOf(originals().getOrDefault(OVERRIDE + name, ofWorker.get(name))).strip();
  }

  /** One of Connect's own settings, or nothing. */
  private String setting(String name) {
    return Objects.toString(originals().get(name), "").strip();
  }

  String writer() {
    return getString(WRITER) == null
        ? "connect/" + originalsStrings().get("name")
        : getString(WRITER);
  }

  Duration interval() {
    return Duration.ofMillis(getLong(INTERVAL));
  }

  boolean toleratesBadRecords() {
    return "all".equalsIgnoreCase(setting("errors.tolerance"));
  }
}
