package dev.ledgerline.connect;

import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Transaction;
import dev.ledgerline.TransactionTable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The records that a task has for one table. Each is converted as it comes, and again at its commit
 * if the table's columns have changed since.
 */
final class TableBuffer {
  /** About how many values take as much memory as Connect's own objects for one record. */
  private static final int RECORD_OVERHEAD = 8;

  /** How often a commit is tried while other writers change the rows that it needs. */
  private static final int MOST_TRIES = 5;

  /** The core's words for a partial row that has no one old row. Trying again cannot help. */
  private static final String DOUBLED_KEY = "a key is in several rows";

  /** The table has changed under its records, so they must be read again. */
  static final class ReadAgainException extends ConnectException {
    private static final long serialVersionUID = 1L;

    ReadAgainException(String why, Throwable cause) {
      super(why, cause);
    }
  }

  /** The moments of a save at which it matters what other writers do. */
  enum Step {
    BEFORE_WRITE,
    BEFORE_COMMIT,
    AFTER_REFUSAL
  }

  private final Lake lake;
  private final TableNames names;
  private final Group group;
  private final Table table;
  private final String writer;
  private final boolean trustsKeys;
  private final List<String> unsentColumns;
  private final Places places;
  private final Decoder decoder;
  private final BadRecords badRecords;
  private final Consumer<Step> watcher;
  private final Map<TopicPartition, Lane> lanes = new HashMap<>();
  private Columns columns;
  private boolean areColumnsFresh = true;

  /** The version at which it last read old rows. */
  private long oldRowsVersion;

  TableBuffer(
      Lake lake,
      TableNames names,
      Group group,
      String name,
      SinkConfig config,
      Decoder decoder,
      BadRecords badRecords,
      Consumer<Step> watcher) {
    this.watcher = watcher;
    this.lake = lake;
    this.names = names;
    this.group = group;
    unsentColumns = config.unsentColumns();
    writer = config.writer();
    trustsKeys = config.trustsKeys();
    places = new Places(lake, config);
    this.decoder = decoder;
    this.badRecords = badRecords;
    table = names.find(name);
    use(table.destination());
  }

  Table table() {
    return table;
  }

  /** Lets the next record that does not fit have the table's columns read again. */
  void doubtColumns() {
    areColumnsFresh = false;
  }

  /** Takes a record, unless the table has it. It throws for a bad one that is not tolerated. */
  void add(SinkRecord record, String topicId) {
    Lane lane = lanes.computeIfAbsent(Place.partitionOf(record), it -> open(it, topicId));
    Place place = lane.reached();
    place.requireTopic(topicId);
    if (names.isInPredecessor(table, record, topicId)) {
      return;
    }
    if (!place.covers(record)) {
      names.requireNoUnmarkedPredecessor(table, record, topicId);
      lane.add(record, topicId, it -> convertWhole(it, place));
    } else if (place.isOlderThan(record) && fits(record)) {
      // A stored time may leave out the bad records, so only a good one's time is a sign.
      throw place.lacks(record, topicId);
    } else {
      lane.skip(record, table.name());
    }
  }

  /** No partition of a new topic is written until all are reset, or the reset would double it. */
  private Lane open(TopicPartition partition, String topicId) {
    Map<TopicPartition, Place> held = places.of(table);
    held.values().stream()
        .filter(it -> it.partition().topic().equals(partition.topic()))
        .forEach(it -> it.requireTopic(topicId));
    Place none = Place.none(partition);
    Place place = held.getOrDefault(partition, none);
    if (place.isSetAside()) {
      // Once the group names this table again, the change of offsets would seem to have failed.
      places.move(Map.of(new Held(table, place), none));
      place = none;
    }
    group.requireRecords(new Held(table, place));
    return new Lane(place, table.name(), badRecords);
  }

  private boolean fits(SinkRecord record) {
    try {
      return !OldRows.areNeededBy(columns.convert(record, decoder));
    } catch (DataException error) {
      return false;
    }
  }

  private Change convert(SinkRecord record) {
    try {
      return columns.convert(record, decoder);
    } catch (DataException error) {
      if (areColumnsFresh) {
        throw error;
      }
      refresh();
      return columns.convert(record, decoder);
    }
  }

  /** Fails for a change event that would leave a column stale or empty. */
  private Change convertWhole(SinkRecord record, Place place) {
    Change change = convert(record);
    if (change.event() == null || change.deletes() || place.hadNoOther(change.event().fields())) {
      return change;
    }
    List<String> lacking =
        columns.names().stream()
            .filter(it -> !change.cells().containsKey(it) && !change.unchanged().contains(it))
            .filter(it -> !unsentColumns.contains(it))
            .toList();
    if (lacking.isEmpty()) {
      return change;
    } else if (areColumnsFresh) {
      throw Debezium.lacks(record, lacking);
    }
    refresh();
    return convertWhole(record, place);
  }

  private void refresh() {
    if (names.find(table.name()).id() != table.id()) {
      throw new ReadAgainException("another table has the name \"" + table.name() + "\" now", null);
    }
    use(table.destination());
    areColumnsFresh = true;
  }

  private void use(Destination latest) {
    Columns found = Columns.of(lake, latest);
    columns = found.equals(columns) ? columns : found;
  }

  /** About how many values it holds. */
  long values() {
    return lanes.values().stream().mapToLong(Lane::size).sum()
        * (columns.schema().getFields().size() + RECORD_OVERHEAD);
  }

  /** Saves the records of some partitions with their offsets. After a failure, forget them. */
  void commit(Set<TopicPartition> partitions) {
    List<Lane> due =
        partitions.stream().map(lanes::get).filter(it -> it != null && it.size() > 0).toList();
    if (!due.isEmpty()) {
      saveAgainstRivals(due);
      due.forEach(Lane::committed);
    }
    lanes.values().forEach(it -> group.note(new Held(table, it.saved())));
  }

  private void saveAgainstRivals(List<Lane> due) {
    List<Change> changes = judge(due);
    long lastRefusedAt = -1;
    for (int tries = 1; ; tries++) {
      try {
        save(due, changes);
        break;
      } catch (InvalidInputException error) {
        watcher.accept(Step.AFTER_REFUSAL);
        if (error.getMessage().contains(DOUBLED_KEY)) {
          throw error;
        }
        // A column or an old row may have gone since the records were judged.
        // A row may be back by now, so only a table that stood still shows that it was not that.
        long version = table.version();
        boolean mayBeRace =
            version != lastRefusedAt && changes.stream().anyMatch(OldRows::areNeededBy);
        lastRefusedAt = version;
        List<Change> refused = changes;
        changes = judge(due);
        if (changes.equals(refused)) {
          if (!mayBeRace) {
            throw error;
          } else if (tries >= MOST_TRIES) {
            throw new ReadAgainException("others keep changing \"" + table.name() + "\"", error);
          }
        }
      }
    }
  }

  /** The changes of those records that the table can take as it is now. */
  private List<Change> judge(List<Lane> due) {
    refresh();
    convertAgain(due);
    settleDoubtfulDeletes(due);
    Map<Change, Map<String, Object>> displaced = Map.of();
    boolean needsOldRows = changesOf(due).stream().anyMatch(OldRows::areNeededBy);
    if (needsOldRows || changesOf(due).stream().anyMatch(SharedKeys::mayShare)) {
      try (TableView view = table.latest()) {
        use(view.destination());
        oldRowsVersion = view.version();
        List<Change> changes = convertAgain(due);
        if (needsOldRows) {
          var old = new OldRows(view, columns, changes);
          due.forEach(lane -> lane.revise((record, change) -> old.follow(change)));
        }
        displaced =
            OldRows.of(
                view, columns, changesOf(due).stream().filter(SharedKeys::mayShare).toList());
      }
    }
    for (Lane lane : due) {
      lane.followKeys(displaced);
    }
    return due.stream().flatMap(Lane::changesToWrite).toList();
  }

  /**
   * A tombstone whose key is a lone value needs a record of its topic that shows what such keys
   * are, unless there is no row that it could mean. A compacted topic may begin with such.
   */
  private void settleDoubtfulDeletes(List<Lane> due) {
    List<Lane> doubtful =
        due.stream().filter(it -> !trustsKeys && it.hasDoubtfulDeletes()).toList();
    if (doubtful.isEmpty()) {
      return;
    } else if (changesOf(due).stream().allMatch(Change::deletes) && isEmpty()) {
      doubtful.forEach(Lane::skipDoubtfulDeletes);
      return;
    }
    // Read after the rows, so that it has what their records showed.
    var known = new HashMap<>(places.of(table));
    lanes.forEach((partition, lane) -> known.put(partition, lane.reached()));
    for (Lane lane : doubtful) {
      String topic = lane.reached().partition().topic();
      var its = known.values().stream().filter(it -> it.partition().topic().equals(topic)).toList();
      if (its.stream().noneMatch(Place::hasSameKey) || its.stream().anyMatch(Place::hasOtherKey)) {
        lane.refuseDoubtfulDeletes();
      }
    }
  }

  private boolean isEmpty() {
    try (TableView view = table.latest()) {
      return view.scan().count() == 0;
    }
  }

  private List<Change> convertAgain(List<Lane> due) {
    for (Lane lane : due) {
      lane.revise((record, it) -> it.columns() == columns ? it : columns.convert(record, decoder));
    }
    return changesOf(due);
  }

  private static List<Change> changesOf(List<Lane> due) {
    return due.stream().flatMap(Lane::changes).toList();
  }

  private void save(List<Lane> due, List<Change> changes) {
    due.forEach(Lane::awaitReports);
    var moves = new HashMap<String, Move>();
    due.forEach(lane -> moves.putAll(lane.moves()));
    if (moves.isEmpty()) {
      return;
    }
    watcher.accept(Step.BEFORE_WRITE);
    try (Transaction transaction = lake.transaction()) {
      TransactionTable joined = transaction.join(table);
      if (!changes.isEmpty()) {
        // The core would give null to an unchanged column whose row has gone meanwhile.
        boolean needsOldRows = changes.stream().anyMatch(it -> !it.unchanged().isEmpty());
        Change.write(columns, changes, needsOldRows ? joined.since(oldRowsVersion) : joined);
      }
      joined.moveOffsets(writer, moves);
      watcher.accept(Step.BEFORE_COMMIT);
      transaction.commit();
    }
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.stream()
        .map(lanes::remove)
        .filter(Objects::nonNull)
        .forEach(it -> names.note(table, it.saved()));
  }

  boolean isUnused() {
    return lanes.isEmpty();
  }
}
