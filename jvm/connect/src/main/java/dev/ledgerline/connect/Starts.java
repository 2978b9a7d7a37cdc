package dev.ledgerline.connect;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;

/**
 * Where a task starts a partition that its consumer group lacks. With {@code auto.offset.reset} set
 * to {@code latest} or {@code by_duration}, only the connector's first start may go by the time, or
 * a later one would skip records. So the tables say how far it had got, or where it first started.
 */
final class Starts {
  /** The metadata of a group's offset that holds only if no table says otherwise. */
  private static final String TENTATIVE = "tentative";

  /** The least time between two looks at whether other tables have taken the keepers' names. */
  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(30);

  private record InTopic(TopicPartition partition, String topicId) {}

  private final Lake lake;
  private final Worker worker;
  private final SinkConfig config;
  private final Places places;

  /** How old the first records may be. It is empty if the consumer does not start by time. */
  private final Optional<Duration> age;

  /** The table that is known to have each partition's start, or a later offset. */
  private final Map<TopicPartition, Table> keepers = new HashMap<>();

  /** What the time gave when it was first asked. The lake may answer much later. */
  private final Map<InTopic, Long> byTime = new HashMap<>();

  private long checkedNanos = System.nanoTime();

  Starts(Lake lake, Worker worker, SinkConfig config) {
    this.lake = lake;
    this.worker = worker;
    this.config = config;
    places = new Places(lake, config.writer());
    age = config.ageOfFirstRecords(worker.settings("consumer."));
    if (goByTime()) {
      // By duration, the consumer would take no position until a record came.
      worker.resetToEarliest();
    }
  }

  boolean goByTime() {
    return age.isPresent() || !byTime.isEmpty();
  }

  /** Takes over a group's offset if it is a tentative start, and tells whether it was. */
  boolean adopt(TopicPartition partition, OffsetAndMetadata committed) {
    boolean isTentative = TENTATIVE.equals(committed.metadata());
    if (isTentative) {
      byTime.put(inTopic(partition), committed.offset());
    }
    return isTentative;
  }

  /** Leaves these partitions' starts with the group, for any task that gets them in an outage. */
  void saveTentative(Consumer<?, ?> consumer, Set<TopicPartition> partitions) {
    var tentative = new HashMap<TopicPartition, OffsetAndMetadata>();
    partitions.stream()
        .map(this::inTopic)
        .filter(byTime::containsKey)
        .forEach(
            it -> tentative.put(it.partition, new OffsetAndMetadata(byTime.get(it), TENTATIVE)));
    try {
      consumer.commitSync(tentative);
    } catch (WakeupException stopping) {
      consumer.commitSync(tentative);
      throw stopping;
    }
  }

  Map<TopicPartition, Long> find(Consumer<?, ?> consumer, Set<TopicPartition> partitions) {
    if (age.isEmpty() || partitions.isEmpty()) {
      // A tentative start was left before the connector's setting was changed.
      partitions.stream()
          .filter(it -> byTime.containsKey(inTopic(it)))
          .forEach(it -> consumer.seekToBeginning(Set.of(it)));
      return partitions.stream().collect(Collectors.toMap(it -> it, consumer::position));
    }
    var starts = new HashMap<>(startsNow(consumer, partitions));
    starts.replaceAll((it, now) -> byTime.computeIfAbsent(inTopic(it), absent -> now));
    List<Place> held =
        lake.tables().parallelStream()
            .filter(config::mayWrite)
            .flatMap(name -> table(name).stream())
            .flatMap(table -> places.ofAny(table).values().stream())
            .toList();
    starts.replaceAll((it, at) -> Place.resume(held, it, worker.topicId(it.topic())).orElse(at));
    return starts;
  }

  private InTopic inTopic(TopicPartition partition) {
    return new InTopic(partition, worker.topicId(partition.topic()));
  }

  private Map<TopicPartition, Long> startsNow(
      Consumer<?, ?> consumer, Set<TopicPartition> partitions) {
    var starts = new HashMap<>(consumer.endOffsets(partitions));
    if (!age.get().isZero()) {
      long since = Math.max(0, System.currentTimeMillis() - age.get().toMillis());
      var first =
          consumer.offsetsForTimes(
              partitions.stream().collect(Collectors.toMap(it -> it, it -> since)));
      starts.replaceAll((it, end) -> first.get(it) == null ? end : first.get(it).offset());
    }
    return starts;
  }

  /**
   * Has a table keep the group's offset in each partition of which it has had no record.
   *
   * @param used the tables that the task writes. If transforms may choose the table, any of them
   *     will do, or else the one with the topic's name
   */
  void keep(Map<TopicPartition, Long> offsets, Collection<Table> used) {
    if (age.isEmpty()) {
      return;
    }
    if (System.nanoTime() - checkedNanos > BETWEEN_CHECKS.toNanos()) {
      checkKeepers();
    }
    for (Table table : used) {
      keepers.values().removeIf(it -> it.name().equals(table.name()) && it.id() != table.id());
    }
    offsets.keySet().stream()
        .filter(it -> !keepers.containsKey(it))
        .collect(Collectors.groupingBy(it -> config.table(it.topic())))
        .forEach(
            (name, partitions) ->
                Stream.concat(
                        used.stream().filter(it -> config.mayRoute()).map(Table::name),
                        Stream.of(name))
                    .flatMap(it -> table(it).stream())
                    .findFirst()
                    .ifPresent(table -> keepIn(table, partitions, offsets)));
  }

  /** Forgets the tables that have lost their names, so that their successors get the starts. */
  void checkKeepers() {
    Set<Long> named =
        keepers.values().parallelStream()
            .map(Table::name)
            .distinct()
            .flatMap(it -> table(it).stream())
            .map(Table::id)
            .collect(Collectors.toSet());
    keepers.values().removeIf(it -> !named.contains(it.id()));
    checkedNanos = System.nanoTime();
  }

  private void keepIn(
      Table table, List<TopicPartition> partitions, Map<TopicPartition, Long> offsets) {
    Map<TopicPartition, Place> held = places.of(table);
    places.move(
        table,
        partitions.stream().map(it -> held.getOrDefault(it, Place.none(it))).toList(),
        it -> it.startedAt(offsets.get(it.partition()), worker.topicId(it.partition().topic())));
    partitions.forEach(it -> keepers.put(it, table));
  }

  private Optional<Table> table(String name) {
    try {
      return Optional.of(lake.table(name));
    } catch (NotFoundException | InvalidInputException absent) {
      return Optional.empty();
    }
  }
}
