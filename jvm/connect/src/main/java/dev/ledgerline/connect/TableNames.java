package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** Finds a task's tables. When one loses its name, it allows some time for another to take it. */
final class TableNames {
  private static final Duration LONGEST_GAP = Duration.ofSeconds(30);

  private final Lake lake;
  private final Set<String> found = new HashSet<>();
  private final Map<String, Long> missedAtNanos = new HashMap<>();
  private final Map<Route, Saved> furthest = new HashMap<>();

  private record Route(String name, TopicPartition partition) {}

  private record Saved(long table, Place place) {}

  TableNames(Lake lake) {
    this.lake = lake;
  }

  /** Notes where a table stands in a partition whose records may come again. */
  void note(Table table, Place place) {
    furthest.merge(
        new Route(table.name(), place.partition()),
        new Saved(table.id(), place),
        (old, now) -> old.table != now.table && old.place.next() > place.next() ? old : now);
  }

  /** Whether a record was saved in a table that had the name before this one. */
  boolean isInPredecessor(Table table, SinkRecord record, String topicId) {
    Saved saved = furthest.get(new Route(table.name(), Place.partitionOf(record)));
    return saved != null && saved.table != table.id() && saved.place.hasPassed(record, topicId);
  }

  Table find(String name) {
    try {
      Table table = lake.table(name);
      found.add(name);
      missedAtNanos.remove(name);
      return table;
    } catch (NotFoundException error) {
      long since = missedAtNanos.computeIfAbsent(name, it -> System.nanoTime());
      if (!found.contains(name) || System.nanoTime() - since > LONGEST_GAP.toNanos()) {
        throw error;
      }
      throw new TableBuffer.ReadAgainException("no table has the name \"" + name + "\" now", error);
    }
  }
}
