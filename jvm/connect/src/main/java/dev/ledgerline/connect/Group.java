package dev.ledgerline.connect;

import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import dev.ledgerline.UnavailableException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task's dealings with its consumer group, which must name a table before that gets a partition's
 * records. So the next task finds those records though the table is renamed, and can tell whether
 * anybody has set the group's offset since.
 */
final class Group {
  private static final Logger LOG = LoggerFactory.getLogger(Group.class);

  private final Lake lake;
  private final Worker worker;
  private final TableNames names;
  private final Places places;
  private final Starts starts;
  private final Map<TopicPartition, GroupOffset> offsets = new HashMap<>();
  private final Set<TopicPartition> unread = new HashSet<>();
  private final Set<TopicPartition> unsaved = new HashSet<>();

  /** The offsets of the partitions that it has just given up, until it is given others. */
  private Map<TopicPartition, Long> closed = Map.of();

  Group(Lake lake, Worker worker, TableNames names, SinkConfig config) {
    this.lake = lake;
    this.worker = worker;
    this.names = names;
    places = new Places(lake, config.writer());
    starts = new Starts(lake, worker, config);
  }

  void open(Collection<TopicPartition> partitions) {
    closed = Map.of();
    worker.consumer().ifPresent(it -> unread.addAll(partitions));
    read();
    save();
  }

  void close(Collection<TopicPartition> partitions) {
    closed =
        each(
            partitions.stream().filter(offsets::containsKey).collect(Collectors.toSet()),
            GroupOffset::offset);
    for (var each : List.of(offsets.keySet(), unread, unsaved)) {
      partitions.forEach(each::remove);
    }
  }

  /** Leaves the starts in any table that has taken another's name while no record came. */
  void stop() {
    if (!closed.isEmpty()) {
      attempt(
          () -> {
            starts.checkKeepers();
            starts.keep(closed, List.of());
          });
    }
  }

  /** The partitions in which it has yet to find where to go on. Their records must not be taken. */
  Set<TopicPartition> unread() {
    return Set.copyOf(unread);
  }

  void read() {
    if (!unread.isEmpty()) {
      attempt(() -> resume(worker.consumer().orElseThrow()));
    }
  }

  private void resume(Consumer<?, ?> consumer) {
    var committed = new HashMap<>(consumer.committed(unread()));
    committed.values().removeIf(Objects::isNull);
    committed.entrySet().removeIf(it -> starts.adopt(it.getKey(), it.getValue()));
    var lacking = new HashSet<>(unread);
    lacking.removeAll(committed.keySet());
    try {
      resume(consumer, committed, lacking);
    } catch (UnavailableException | CommitUnknownException outage) {
      starts.saveTentative(consumer, lacking);
      throw outage;
    }
  }

  private void resume(
      Consumer<?, ?> consumer,
      Map<TopicPartition, OffsetAndMetadata> committed,
      Set<TopicPartition> lacking) {
    Map<TopicPartition, Long> found = starts.find(consumer, lacking);
    found.forEach((it, at) -> offsets.put(it, new GroupOffset(at)));
    var held = new HashMap<Long, Map<TopicPartition, Place>>();
    committed.forEach((it, at) -> offsets.put(it, inherit(it, at, held)));
    starts.keep(each(unread, GroupOffset::offset), List.of());
    if (starts.goByTime()) {
      worker.seek(found);
      unsaved.addAll(lacking);
    }
    unread.clear();
  }

  private GroupOffset inherit(
      TopicPartition partition,
      OffsetAndMetadata committed,
      Map<Long, Map<TopicPartition, Place>> held) {
    var inherited = new GroupOffset(committed.offset());
    for (GroupOffset.Holder holder : GroupOffset.holders(committed)) {
      Table table = lake.table(holder.id(), holder.name());
      Place place =
          held.computeIfAbsent(table.id(), it -> places.ofAny(table))
              .getOrDefault(partition, Place.none(partition));
      if (place.isSetAside()) {
        // The group still names the table, so the change of its offset has failed.
        places.move(table, List.of(place), Place::takenBack);
        held.remove(table.id());
        place = place.takenBack();
      }
      names.note(table, place);
      inherited.add(table, place.next());
    }
    return inherited;
  }

  /** Notes that a table is to have a record. It must not be saved there before {@link #save}. */
  void expect(Table table, TopicPartition partition, long offset) {
    GroupOffset own = offsets.get(partition);
    if (own != null && own.add(table, offset + 1)) {
      unsaved.add(partition);
    }
  }

  /** Tells whether the group now has each partition's start, and names its tables. */
  boolean save() {
    if (!unsaved.isEmpty()) {
      attempt(
          () -> {
            worker.consumer().orElseThrow().commitSync(each(unsaved, GroupOffset::toCommit));
            unsaved.clear();
          });
    }
    return unsaved.isEmpty();
  }

  /** What Connect is to commit, once the tables in use have all the records before some offsets. */
  Map<TopicPartition, OffsetAndMetadata> pass(
      Map<TopicPartition, OffsetAndMetadata> reached, Collection<Table> used) {
    var own = new HashSet<>(reached.keySet());
    own.retainAll(offsets.keySet());
    starts.keep(each(own, GroupOffset::offset), used);
    own.forEach(it -> offsets.get(it).moveTo(reached.get(it).offset()));
    var passed = new HashMap<>(reached);
    passed.putAll(each(own, GroupOffset::toCommit));
    return passed;
  }

  private <T> Map<TopicPartition, T> each(
      Set<TopicPartition> partitions, Function<GroupOffset, T> value) {
    return partitions.stream()
        .collect(Collectors.toMap(it -> it, it -> value.apply(offsets.get(it))));
  }

  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (WakeupException meantForConnect) {
      worker.consumer().orElseThrow().wakeup();
    } catch (RetriableException
        | RebalanceInProgressException
        | CommitFailedException
        | UnavailableException
        | CommitUnknownException
        | ConflictException error) {
      LOG.warn("No records are saved until the task's offsets can be read and committed", error);
    }
  }
}
