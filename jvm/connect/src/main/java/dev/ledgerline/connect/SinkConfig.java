package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.sink.SinkTask;

/** A connector's options. Those of {@link LakeOptions} begin with {@code lake.} too. */
final class SinkConfig extends AbstractConfig {
  private static final String OVERRIDE = "consumer.override.";
  private static final String BY_DURATION = "by_duration:";
  private static final String PREFIX = "lake.";
  private static final String URI = "lake.uri";
  private static final String TABLE = "lake.table";
  private static final String WRITER = "lake.writer";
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
              WRITER,
              ConfigDef.Type.STRING,
              null,
              ConfigDef.Importance.LOW,
              "The name under which tables keep the offsets. By default it is connect/NAME.");

  SinkConfig(Map<String, String> given) {
    super(DEFINITION, given, false);
    options();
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

  /** Whether the connector subscribes to a topic. */
  boolean reads(String topic) {
    String listed = setting(SinkTask.TOPICS_CONFIG);
    String pattern = setting(SinkTask.TOPICS_REGEX_CONFIG);
    return listed.isEmpty()
        ? pattern.isEmpty() || topic.matches(pattern)
        : Stream.of(listed.split(",")).map(String::strip).anyMatch(topic::equals);
  }

  /** Whether records may go to a table. A transform may send them to any. */
  boolean mayWrite(String table) {
    return getString(TABLE) == null
        ? reads(table) || hasTransforms()
        : getString(TABLE).equals(table);
  }

  /** Whether a record's table is known only once the transforms have had it. */
  boolean mayRoute() {
    return getString(TABLE) == null && hasTransforms();
  }

  private boolean hasTransforms() {
    return !setting("transforms").isEmpty();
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
        hasTransforms()
            && Stream.of(setting("transforms").split(","))
                .map(alias -> setting("transforms." + alias.strip() + ".type"))
                .anyMatch(type -> !KEEPS_VALUES.matcher(type).matches());
    return new Decoder(isTransformed, defaulting);
  }

  /** Fails if the consumer would pass records that no table has yet. */
  void refuseAutoCommit(Map<String, Object> ofWorker) {
    String name = ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG;
    if (Boolean.parseBoolean(ofConsumer(name, ofWorker))) {
      throw new ConfigException(
          "with " + name + ", a crash would lose records: set " + OVERRIDE + name + " to false");
    }
  }

  /** How far back a new partition starts, if that goes by the time of its assignment. */
  Optional<Duration> ageOfFirstRecords(Map<String, Object> ofWorker) {
    String reset = ofConsumer(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, ofWorker);
    if (reset.startsWith(BY_DURATION)) {
      return Optional.of(Duration.parse(reset.substring(BY_DURATION.length())));
    }
    return reset.equals("latest") ? Optional.of(Duration.ZERO) : Optional.empty();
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
