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

  private final Map<TopicPartition, Held> unmarked = new HashMap<>();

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

  /** Notes that an earlier release gave a table records, and did not store under which name. */
  void noteUnmarked(Held held) {
    unmarked.merge(
        held.place().partition(),
        held,
        (old, now) -> old.place().next() > now.place().next() ? old : now);
  }

  void forgetUnmarked(Set<TopicPartition> partitions) {
    partitions.forEach(unmarked::remove);
  }

  /** Fails if a record that its table lacks may be in one that had the name before. */
  void requireNoUnmarkedPredecessor(Table table, SinkRecord record, String topicId) {
    Held other = unmarked.get(Place.partitionOf(record));
    if (other != null && other.place().isOf(topicId) && other.place().covers(record)) {
      throw BadRecords.intolerable(
          record,
          ("an earlier release took the table \"%s\" up to offset %s, perhaps under the name"
                  + " \"%s\". %sthe partition's offset to %2$s to skip those records, or to %s to"
                  + " write them all. Or give the table its name back. If no table was renamed,"
                  + " set %s to true, and each gets only what it lacks")
              .formatted(
                  other.table().name(),
                  other.place().next(),
                  table.name(),
                  Place.HOW_TO_SET,
                  record.originalKafkaOffset(),
                  SinkConfig.TRUSTS_NAMES));
    }
  }

  Table find(String name) {
    Table table = lake.table(name);
    found.add(name);
    return table;
  }

  /** What to throw when any step finds that the table of a name is gone. */
  RuntimeException missed(String name, NotFoundException error) {
    long since = missedAtNanos.computeIfAbsent(name, it -> System.nanoTime());
    return found.contains(name) && System.nanoTime() - since <= LONGEST_GAP.toNanos()
        ? new TableBuffer.ReadAgainException("no table has the name \"" + name + "\" now", error)
        : error;
  }

  /** Ends the wait for a name, whose table has all the records in hand. */
  void reached(String name) {
    missedAtNanos.remove(name);
  }
}
