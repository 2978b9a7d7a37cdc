package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkConnector;

/**
 * Writes Kafka's records to tables, exactly once. A table with a key takes upserts and tombstones.
 */
public final class LakeSinkConnector extends SinkConnector {
  static final String VERSION = "0.4.0";
  private Map<String, String> given;

  @Override
  public void start(Map<String, String> given) {
    try (Lake lake = new SinkConfig(given).open()) {
      this.given = given;
    }
  }

  @Override
  public void stop() {}

  @Override
  public Class<? extends Task> taskClass() {
    return LakeSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int count) {
    return Collections.nCopies(count, given);
  }

  @Override
  public ConfigDef config() {
    return SinkConfig.DEFINITION;
  }

  @Override
  public String version() {
    return VERSION;
  }

  /**
   * Has the tables set these partitions aside, so that the consumer group alone says where to go
   * on. Connect may yet fail to change the group, and the next task then takes them back.
   *
   * <p>For a reset, Connect names only the partitions that the group has, each with null. So no
   * partition stands for all. If it names some, a user may have meant only those, and the others
   * are marked so that a task neither skips their records nor writes them again.
   */
  @Override
  public boolean alterOffsets(Map<String, String> given, Map<TopicPartition, Long> offsets) {
    var config = new SinkConfig(given);
    boolean mayBeReset = offsets.values().stream().allMatch(Objects::isNull);
    UnaryOperator<Place> alter =
        place -> {
          if (offsets.containsKey(place.partition())) {
            return place.setAside(offsets.get(place.partition()));
          } else if (mayBeReset && config.reads(place.partition().topic())) {
            return offsets.isEmpty() ? Place.none(place.partition()) : place.perhapsReset();
          }
          return place;
        };
    try (Lake lake = config.open()) {
      var places = new Places(lake, config);
      List<Held> all = places.survey(name -> config.mayRoute() || config.writes(name));
      var changes = new HashMap<Held, Place>();
      all.forEach(it -> changes.put(it, alter.apply(it.place())));
      offsets.forEach(
          (partition, offset) -> {
            if (offset != null) {
              keeper(places, partition, all)
                  .ifPresent(it -> changes.put(it, alter.apply(it.place())));
            }
          });
      places.move(changes);
    }
    return true;
  }

  /** Fails if only the group would have the offset, since that may expire. */
  private static Optional<Held> keeper(Places places, TopicPartition partition, List<Held> all) {
    List<Held> held = all.stream().filter(it -> it.place().partition().equals(partition)).toList();
    Optional<Held> keeper = places.keeper(partition, held, all);
    if (keeper.isEmpty() && held.isEmpty()) {
      throw new ConnectException(
          "no table can keep the offset of %s. Create the table \"%s\" first, or set lake.start"
              .formatted(partition, places.config().likelyTable(partition.topic())));
    }
    return keeper;
  }
}
