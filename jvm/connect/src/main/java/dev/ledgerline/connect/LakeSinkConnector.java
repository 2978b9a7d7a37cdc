package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.Table;
import dev.ledgerline.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/**
 * Writes Kafka's records to tables, exactly once. A table with a key takes upserts and tombstones.
 */
public final class LakeSinkConnector extends SinkConnector {
  static final String VERSION = "0.1.0";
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
   * Has the tables forget these partitions, so that the consumer group alone says where to go on.
   */
  @Override
  public boolean alterOffsets(Map<String, String> given, Map<TopicPartition, Long> offsets) {
    var config = new SinkConfig(given);
    try (Lake lake = config.open()) {
      var tables = new ArrayList<>(lake.tables());
      if (!config.mayRoute()) {
        tables.retainAll(offsets.keySet().stream().map(it -> config.table(it.topic())).toList());
      }
      tables.forEach(name -> forget(lake, lake.table(name), config.writer(), offsets.keySet()));
    }
    return true;
  }

  private static void forget(
      Lake lake, Table table, String writer, Set<TopicPartition> partitions) {
    Map<String, Long> saved = table.offsets(writer);
    var moves = new HashMap<String, Move>();
    partitions.forEach(it -> moves.putAll(Place.of(it, saved).movesTo(Place.none(it))));
    if (!moves.isEmpty()) {
      try (Transaction transaction = lake.transaction()) {
        transaction.join(table).moveOffsets(writer, moves);
        transaction.commit();
      }
    }
  }
}
