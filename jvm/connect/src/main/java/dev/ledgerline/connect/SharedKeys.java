package dev.ledgerline.connect;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The keys of one partition that several of the source's rows have at once.
 *
 * <p>Under a deferrable key, a transaction of PostgreSQL's may give a row a key before it takes
 * that key from another. The table holds the latest row of a key, so the delete of an earlier one
 * must not be written. An insert that Debezium sends twice also meets a row, so a delete is spared
 * only if its old row shows that it means an earlier one.
 *
 * <p>The rows are in memory. A table's place has only the transaction's id, so the next task knows
 * that it cannot follow that transaction's deletes.
 */
final class SharedKeys {
  /** Beyond so many it keeps none, as if it had been restarted. */
  private static final int MOST_KEYS = 50_000;

  enum Verdict {
    WRITE,
    SPARE,
    UNKNOWN
  }

  /** A row's values, which few events need. */
  private interface Row extends Supplier<Map<String, Object>> {}

  /** The rows of each shared key, with the table's last. No list is changed in place. */
  private final Map<List<Object>, List<Row>> shared = new HashMap<>();

  /** The last change of each key since the table was read. */
  private final Map<List<Object>, Change> unsaved = new HashMap<>();

  private Long transaction;
  private boolean hasForgotten;
  private boolean hasJustSpared;

  SharedKeys(Place saved) {
    transaction = saved.sharing();
    hasForgotten = transaction != null;
    hasJustSpared = saved.hasJustSpared();
  }

  private SharedKeys() {}

  /** The same, for a table that has every change so far. */
  SharedKeys copy() {
    var copy = new SharedKeys();
    copy.shared.putAll(shared);
    copy.transaction = transaction;
    copy.hasForgotten = hasForgotten;
    copy.hasJustSpared = hasJustSpared;
    return copy;
  }

  Place mark(Place place) {
    return place.withSharing(hasForgotten || !shared.isEmpty() ? transaction : null, hasJustSpared);
  }

  /** Whether a change brings a new row, whose key another may still have. */
  static boolean mayShare(Change change) {
    Debezium.Event event = change.event();
    return event != null && event.transaction() != null && event.op().equals("c");
  }

  /**
   * Notes the next change, unless it is not known what that does.
   *
   * @param saved the row that the table has for an insert's key, or null
   */
  Verdict follow(Change change, Map<String, Object> saved) {
    Debezium.Event event = change.event();
    Verdict verdict;
    if (event == null || event.transaction() == null) {
      // A tombstone repeats the delete before it.
      boolean repeats = hasJustSpared && event == null && change.deletes();
      verdict = repeats ? Verdict.SPARE : Verdict.WRITE;
    } else {
      if (!event.transaction().equals(transaction)) {
        transaction = event.transaction();
        hasForgotten = false;
        shared.clear();
      }
      verdict = change.deletes() ? delete(change) : upsert(change, saved);
    }
    hasJustSpared = verdict == Verdict.SPARE && event != null;
    if (verdict == Verdict.WRITE && transaction != null) {
      unsaved.put(change.key(), change);
    }
    return verdict;
  }

  private Verdict upsert(Change change, Map<String, Object> saved) {
    List<Object> key = change.key();
    var rows = new ArrayList<>(shared.getOrDefault(key, List.of()));
    if (!rows.isEmpty() && !mayShare(change)) {
      rows.remove(meant(change, rows));
    } else if (rows.isEmpty() && mayShare(change)) {
      Change last = unsaved.get(key);
      if (last != null && !last.deletes()) {
        rows.add(rowOf(last));
      } else if (last == null && saved != null) {
        rows.add(() -> saved);
      }
    }
    rows.add(rowOf(change));
    keep(key, rows);
    return Verdict.WRITE;
  }

  private Verdict delete(Change change) {
    var rows = new ArrayList<>(shared.getOrDefault(change.key(), List.of()));
    if (hasForgotten) {
      return Verdict.UNKNOWN;
    } else if (rows.isEmpty()) {
      return Verdict.WRITE;
    }
    int meant = meant(change, rows);
    if (meant == rows.size() - 1) {
      return Verdict.UNKNOWN;
    }
    rows.remove(meant);
    keep(change.key(), rows);
    return Verdict.SPARE;
  }

  private void keep(List<Object> key, List<Row> rows) {
    shared.compute(key, (it, old) -> rows.size() > 1 ? rows : null);
    hasForgotten |= shared.size() > MOST_KEYS;
    if (hasForgotten) {
      shared.clear();
    }
  }

  private static Row rowOf(Change change) {
    Columns columns = change.columns();
    Map<String, Object> cells = change.cells();
    return () -> OldRows.valuesOf(columns, cells);
  }

  /** Which row an event changes. It is the last, unless the event's old row shows otherwise. */
  private static int meant(Change change, List<Row> rows) {
    int last = rows.size() - 1;
    Map<String, Object> before = oldRow(change);
    for (int at = last; at >= 0 && before != null; at--) {
      if (rows.get(at).get().entrySet().containsAll(before.entrySet())) {
        return at;
      }
    }
    return last;
  }

  /** Null if the event has none that the table could hold. */
  private static Map<String, Object> oldRow(Change change) {
    Map<String, Object> given = change.event().before();
    Columns columns = change.columns();
    try {
      return given == null
          ? null
          : OldRows.valuesOf(
              columns, Cells.convertMembers(columns.schema().getFields(), given, true));
    } catch (DataException onlyItsKey) {
      return null;
    }
  }

  static ConnectException refusal(SinkRecord record) {
    return BadRecords.intolerable(
        record,
        ("it is not known whether this delete leaves its key a row, since its transaction has"
                + " inserted a key that had one. The source's primary key is deferrable, or these"
                + " events have come twice. If it is deferrable, load the table from a new"
                + " snapshot. If not: %sthe partition's offset to %s to go on")
            .formatted(Place.HOW_TO_SET, record.originalKafkaOffset()));
  }
}
