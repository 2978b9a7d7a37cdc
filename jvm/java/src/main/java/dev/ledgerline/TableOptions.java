package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Everything about a table but its name and schema. Begin with {@link #DEFAULT}.
 *
 * @param key the columns that identify a row to an upsert
 * @param partitionBy each is a column, {@code day(c)}, {@code bucket(n, c)} or the like
 * @param retention how long a version stays readable once a newer one exists; null for 62 days
 * @param grace how long a write may take, from its first file to its commit; null for 6 hours
 * @param isolation the weakest that a write may use
 * @param properties free-form settings
 */
public record TableOptions(
    List<String> key,
    List<String> partitionBy,
    Duration retention,
    Duration grace,
    Isolation isolation,
    Map<String, String> properties) {
  /** No key and no partitions. */
  public static final TableOptions DEFAULT =
      new TableOptions(List.of(), List.of(), null, null, Isolation.WRITE_SERIALIZABLE, Map.of());

  /** Copies the lists and the map. */
  public TableOptions {
    key = List.copyOf(key);
    partitionBy = List.copyOf(partitionBy);
    properties = Map.copyOf(properties);
  }

  static TableOptions of(JsonNode it) {
    return new TableOptions(
        Values.list(it.get("key"), JsonNode::asText),
        Values.list(it.get("partition_by"), JsonNode::asText),
        Values.seconds(it.get("retention_seconds")),
        Values.seconds(it.get("grace_seconds")),
        Isolation.of(it.get("isolation").asText()),
        Values.map(it.get("properties"), JsonNode::asText));
  }

  /** The same, with this key. */
  public TableOptions withKey(String... columns) {
    return new TableOptions(List.of(columns), partitionBy, retention, grace, isolation, properties);
  }

  /** The same, with these partitions. */
  public TableOptions withPartitionBy(String... partitions) {
    return new TableOptions(key, List.of(partitions), retention, grace, isolation, properties);
  }

  Object given() {
    var given =
        new HashMap<String, Object>(
            Map.of(
                "key",
                key,
                "partition_by",
                partitionBy,
                "isolation",
                isolation,
                "properties",
                properties));
    given.put("retention", Values.span(retention));
    given.put("grace", Values.span(grace));
    return given;
  }
}
