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
import org.apache.kafka.common.TopicPartition;

/**
 * Where a task starts a partition that its consumer group lacks. With {@code auto.offset.reset} set
 * to {@code latest} or {@code by_duration}, only the connector's first start may go by the time, or
 * a later one would skip records. So the tables say how far it had got, or where it first started.
 */
final class Starts {
  private final Lake lake;
  private final Worker worker;
  private final SinkConfig config;
  private final Places places;

  /** How old the first records may be. It is empty if the consumer does not start by time. */
  private final Optional<Duration> age;

  /** The table that is known to have each partition's start, or a later offset. */
  private final Map<TopicPartition, Table> keepers = new HashMap<>();

  Starts(Lake lake, Worker worker, SinkConfig config) {
    this.lake = lake;
    this.worker = worker;
    this.config = config;
    places = new Places(lake, config.writer());
    age = config.ageOfFirstRecords(worker.consumerSettings());
    if (goByTime()) {
      // By duration, the consumer would take no position until a record came.
      worker.resetToEarliest();
    }
  }

  boolean goByTime() {
    return age.isPresent();
  }

  Map<TopicPartition, Long> find(Consumer<?, ?> consumer, Set<TopicPartition> partitions) {
    if (age.isEmpty() || partitions.isEmpty()) {
      return partitions.stream().collect(Collectors.toMap(it -> it, consumer::position));
    }
    var starts = new HashMap<>(consumer.endOffsets(partitions));
    if (!age.get().isZero()) {
      long since = Math.max(0, System.currentTimeMillis() - age.get().toMillis());
      var first =
          consumer.offsetsForTimes(
              partitions.stream().collect(Collectors.toMap(it -> it, it -> since)));
      starts.replaceAll((it, end) -> first.get(it) == null ? end : first.get(it).offset());
    }
    List<Place> held =
        lake.tables().parallelStream()
            .filter(config::mayWrite)
            .flatMap(name -> table(name).stream())
            .flatMap(table -> places.ofAny(table).values().stream())
            .toList();
    starts.replaceAll((it, at) -> Place.resume(held, it, worker.topicId(it.topic())).orElse(at));
    return starts;
  }

  /**
   * Has a table keep the group's offset in each partition of which it has had no record.
   *
   * @param used the tables that the task writes. Any of them will do if transforms choose the table
   */
  void keep(Map<TopicPartition, Long> offsets, Collection<Table> used) {
    if (age.isEmpty()) {
      return;
    }
    for (Table table : used) {
      keepers.values().removeIf(it -> it.name().equals(table.name()) && it.id() != table.id());
    }
    offsets.keySet().stream()
        .filter(it -> !keepers.containsKey(it))
        .collect(Collectors.groupingBy(it -> config.table(it.topic())))
        .forEach(
            (name, partitions) ->
                (config.mayRoute() ? used.stream().map(Table::name) : Stream.of(name))
                    .flatMap(it -> table(it).stream())
                    .findFirst()
                    .ifPresent(table -> keepIn(table, partitions, offsets)));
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
