package dev.ledgerline.connect;

import dev.ledgerline.Move;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The records that a task has from one partition for one table, and where the table stands. */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);

  private record Entry(SinkRecord record, Change change, Place before) {}

  private final String mark;
  private final BadRecords badRecords;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Future<Void>> reports = new ArrayList<>();
  private Place saved;
  private Place reached;
  private boolean hasSkipped;
  private SharedKeys savedKeys;
  private SharedKeys reachedKeys;
  private List<Change> toWrite = List.of();

  /** Why it has dropped a record that it had taken, and all those after that one. */
  private ConnectException failure;

  Lane(Place saved, String table, BadRecords badRecords) {
    mark = Place.markOf(table);
    this.saved = saved;
    this.badRecords = badRecords;
    reached = saved;
    savedKeys = new SharedKeys(saved);
  }

  Place saved() {
    return saved;
  }

  Place reached() {
    return reached;
  }

  /** Takes the next record, or passes it if it is bad and that is tolerated. */
  void add(SinkRecord record, String topicId, Function<SinkRecord, Change> convert) {
    Place next = reached.after(record, topicId, mark);
    // Its key may not even fit the table, and it would then pass for a bad record.
    if (Decoder.isTombstone(record)) {
      reached.requireRowKeys(record);
    }
    try {
      Change change = convert.apply(record);
      next = next.withKeyOf(record, change);
      entries.add(new Entry(record, change, reached));
    } catch (DataException error) {
      reports.add(badRecords.report(record, error));
    }
    reached = next;
  }

  void skip(SinkRecord record, String table) {
    if (!hasSkipped) {
      LOG.info(
          "{} has {} up to offset {}, so the records from {} are skipped",
          table,
          reached.partition(),
          reached.next(),
          record.originalKafkaOffset());
    }
    hasSkipped = true;
  }

  /** Judges its records again, in order. It ends before a bad one that is not tolerated. */
  void revise(BiFunction<SinkRecord, Change, Change> judge) {
    var bad = new ArrayList<Map.Entry<Entry, DataException>>();
    for (var each = entries.listIterator(); each.hasNext(); ) {
      Entry it = each.next();
      try {
        each.set(new Entry(it.record, judge.apply(it.record, it.change), it.before));
      } catch (DataException error) {
        each.set(null);
        bad.add(Map.entry(it, error));
      }
    }
    entries.removeIf(it -> it == null);
    for (var it : bad) {
      try {
        reports.add(badRecords.report(it.getKey().record, it.getValue()));
      } catch (ConnectException error) {
        endBefore(it.getKey(), error);
        return;
      }
    }
  }

  private void endBefore(Entry bad, ConnectException why) {
    entries.removeIf(it -> it.record.originalKafkaOffset() >= bad.record.originalKafkaOffset());
    reached = bad.before;
    failure = why;
  }

  /**
   * Finds which of its changes are to be written. It ends before a delete that it cannot follow.
   *
   * @param displaced the saved row that has the key of each insert
   */
  void followKeys(Map<Change, Map<String, Object>> displaced) {
    reachedKeys = savedKeys.copy();
    toWrite = new ArrayList<>();
    for (Entry it : entries) {
      SharedKeys.Verdict verdict = reachedKeys.follow(it.change, displaced.get(it.change));
      if (verdict == SharedKeys.Verdict.UNKNOWN) {
        endBefore(it, SharedKeys.refusal(it.record));
        break;
      } else if (verdict == SharedKeys.Verdict.WRITE) {
        toWrite.add(it.change);
      }
    }
    reached = reachedKeys.mark(reached);
  }

  Stream<Change> changesToWrite() {
    return toWrite.stream();
  }

  /** Whether it has a tombstone of whose key no record of its partition has shown the meaning. */
  boolean hasDoubtfulDeletes() {
    return entries.stream().anyMatch(this::isDoubtful);
  }

  private boolean isDoubtful(Entry it) {
    return it.change.deletes() && it.change.keyForm().isLone() && !reached.hasSameKey();
  }

  void skipDoubtfulDeletes() {
    entries.removeIf(this::isDoubtful);
  }

  /** Ends before the first of those tombstones. */
  void refuseDoubtfulDeletes() {
    Entry first = entries.stream().filter(this::isDoubtful).findFirst().orElseThrow();
    endBefore(
        first,
        BadRecords.intolerable(
            first.record,
            "it is not known which row this tombstone deletes, since its key names no column, and"
                + " no record of its topic has shown that such a key is the table's. If it is, set "
                + SinkConfig.TRUSTS_KEYS
                + " to true. Otherwise set a key.converter that reads the table's key, or filter"
                + " out tombstones"));
  }

  /** How many records, good or bad, it has taken since its last commit. */
  int size() {
    return entries.size() + reports.size();
  }

  Stream<Change> changes() {
    return entries.stream().map(Entry::change);
  }

  Map<String, Move> moves() {
    return saved.movesTo(reached);
  }

  /** A bad record must be in the dead letter queue before the table passes its offset. */
  void awaitReports() {
    try {
      for (Future<Void> report : reports) {
        report.get();
      }
    } catch (ExecutionException error) {
      throw new ConnectException("a bad record did not reach the dead letter queue", error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new ConnectException(error);
    }
  }

  /** Notes that its records are saved. It throws if a bad one had cut them short. */
  void committed() {
    entries.clear();
    reports.clear();
    saved = reached;
    savedKeys = reachedKeys.copy();
    reachedKeys = null;
    toWrite = List.of();
    if (failure != null) {
      throw failure;
    }
  }
}
