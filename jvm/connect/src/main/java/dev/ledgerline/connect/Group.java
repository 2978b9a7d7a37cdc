package dev.ledgerline.connect;

import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import dev.ledgerline.UnavailableException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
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
  private final SinkConfig config;
  private final Map<TopicPartition, GroupOffset> offsets = new HashMap<>();

  /** The tables that each partition's offset names, and that could not be read at the start. */
  private final Map<TopicPartition, List<Table>> missing = new HashMap<>();

  private final Set<TopicPartition> unread = new HashSet<>();
  private final Set<TopicPartition> unsaved = new HashSet<>();

  Group(Lake lake, Worker worker, TableNames names, SinkConfig config) {
    this.lake = lake;
    this.worker = worker;
    this.names = names;
    this.config = config;
    places = new Places(lake, config);
    if (config.start().isPresent() && worker.consumer().isEmpty()) {
      throw new ConfigException("this worker does not give its consumer, which lake.start needs");
    }
  }

  void open(Collection<TopicPartition> partitions) {
    worker.consumer().ifPresent(it -> unread.addAll(partitions));
    read();
    save();
  }

  void close(Collection<TopicPartition> partitions) {
    for (var each : List.of(offsets.keySet(), missing.keySet(), unread, unsaved)) {
      partitions.forEach(each::remove);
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
    Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(unread());
    var read = new HashMap<Long, Optional<Map<TopicPartition, Place>>>();
    var named = new HashMap<TopicPartition, List<Held>>();
    unread.forEach(it -> named.put(it, namedBy(committed.get(it), it, read)));
    // Any table may have records of these, or have had its place set aside.
    Set<TopicPartition> doubted =
        unread.stream()
            .filter(
                it ->
                    !GroupOffset.saysAll(committed.get(it))
                        || named.get(it).stream().anyMatch(held -> held.place().isSetAside()))
            .collect(Collectors.toSet());
    Map<TopicPartition, List<Held>> surveyed = survey(doubted);
    var bySetting = new StartSetting(consumer, unread(), config.start());
    var starts = new HashMap<TopicPartition, GroupOffset>();
    var sought = new HashMap<TopicPartition, Long>();
    var settled = new HashMap<Held, Place>();
    for (TopicPartition it : unread) {
      var others = new ArrayList<>(surveyed.getOrDefault(it, List.of()));
      named
          .get(it)
          .forEach(held -> others.removeIf(other -> other.table().id() == held.table().id()));
      String topicId = worker.topicId(it.topic());
      var resumption =
          new Resumption(config, it, topicId, committed.get(it), named.get(it), others);
      long start = resumption.start(() -> bySetting.of(it));
      settled.putAll(resumption.settle(start));
      var offset = new GroupOffset(start, committed.get(it));
      missing.put(it, new ArrayList<>());
      for (Held held : named.get(it)) {
        if (read.get(held.table().id()).isPresent()) {
          offset.requireRecords(new Held(held.table(), settled.get(held)));
        } else {
          missing.get(it).add(held.table());
        }
      }
      starts.put(it, offset);
      if (!resumption.goesByGroup()) {
        sought.put(it, start);
      }
    }
    places.move(settled);
    offsets.putAll(starts);
    names.forgetUnmarked(unread);
    settled.forEach(
        (held, place) -> {
          if (config.mayRoute()
              && !config.trustsNames()
              && place.next() > 0
              && place.mark().isEmpty()) {
            names.noteUnmarked(new Held(held.table(), place));
          }
          if (named.get(place.partition()).contains(held)
              || !place.isEmpty() && !new Held(held.table(), place).isRenamed(config)) {
            names.note(held.table(), place);
            offsets.get(place.partition()).add(held.table(), place.next());
            note(new Held(held.table(), place));
          }
        });
    worker.seek(sought);
    unsaved.addAll(doubted);
    unread.clear();
  }

  private List<Held> namedBy(
      OffsetAndMetadata committed,
      TopicPartition partition,
      Map<Long, Optional<Map<TopicPartition, Place>>> read) {
    var named = new ArrayList<Held>();
    for (GroupOffset.Holder holder : GroupOffset.holders(committed)) {
      Table table = lake.table(holder.id(), holder.name());
      Map<TopicPartition, Place> all =
          read.computeIfAbsent(table.id(), it -> places.ofAny(table)).orElse(Map.of());
      named.add(new Held(table, all.getOrDefault(partition, Place.none(partition))));
    }
    return named;
  }

  /** The places in some partitions. If no table has one, it gives a table that can keep a start. */
  private Map<TopicPartition, List<Held>> survey(Set<TopicPartition> partitions) {
    if (partitions.isEmpty()) {
      return Map.of();
    }
    Set<String> needed =
        partitions.stream().map(it -> config.table(it.topic())).collect(Collectors.toSet());
    var found = new HashMap<TopicPartition, List<Held>>();
    partitions.forEach(it -> found.put(it, new ArrayList<>()));
    List<Held> all = places.survey(needed::contains);
    all.stream()
        .filter(it -> partitions.contains(it.place().partition()))
        .forEach(it -> found.get(it.place().partition()).add(it));
    found.forEach((it, held) -> places.keeper(it, held, all).ifPresent(held::add));
    return found;
  }

  /** Fails unless a table that is to get a partition's records has those that came before. */
  void requireRecords(Held now) {
    TopicPartition partition = now.place().partition();
    GroupOffset own = offsets.get(partition);
    if (own == null) {
      return;
    }
    own.requireRecords(now);
    for (Table earlier : missing.get(partition)) {
      if (earlier.name().equals(now.table().name())
          && now.place().next() < own.passed(earlier)
          && Places.isUnknown(earlier)) {
        // A backup that is older than a table has no trace of it, and nor has a purge left one.
        own.requireRecords(new Held(earlier, now.place()));
      }
    }
  }

  /** Notes a place that a table has saved. */
  void note(Held saved) {
    GroupOffset own = offsets.get(saved.place().partition());
    if (own != null) {
      own.note(saved);
    }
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
            worker.consumer().orElseThrow().commitSync(toCommit(unsaved));
            unsaved.clear();
          });
    }
    return unsaved.isEmpty();
  }

  /** What Connect is to commit, once the tables in use have all the records before some offsets. */
  Map<TopicPartition, OffsetAndMetadata> pass(Map<TopicPartition, OffsetAndMetadata> reached) {
    var own = new HashSet<>(reached.keySet());
    own.retainAll(offsets.keySet());
    own.forEach(it -> offsets.get(it).moveTo(reached.get(it).offset()));
    var passed = new HashMap<>(reached);
    passed.putAll(toCommit(own));
    return passed;
  }

  private Map<TopicPartition, OffsetAndMetadata> toCommit(Set<TopicPartition> partitions) {
    return partitions.stream()
        .collect(Collectors.toMap(it -> it, it -> offsets.get(it).toCommit()));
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
