package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;

/** A connector's options. Those of {@link LakeOptions} begin with {@code lake.} too. */
final class SinkConfig extends AbstractConfig {
  private static final String PREFIX = "lake.";
  private static final String URI = "lake.uri";
  private static final String TABLE = "lake.table";
  private static final String WRITER = "lake.writer";
  private static final String INTERVAL = "lake.commit.interval.ms";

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

  /** Whether a transform may send a record to a table that its topic does not tell. */
  boolean mayRoute() {
    return getString(TABLE) == null && !originalsStrings().getOrDefault("transforms", "").isBlank();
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
    return "all".equalsIgnoreCase(originalsStrings().get("errors.tolerance"));
  }
}
