package dev.ledgerline.spark;

import dev.ledgerline.Snapshot;
import dev.ledgerline.TableView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;

/**
 * The tables that one query uses in one lake, which it reads at one snapshot.
 *
 * <p>Spark tells a catalog nothing of queries. But it builds all the scans and the write of one
 * while its optimizer runs, under one tracker, and asks for their splits only afterwards.
 */
final class Query {
  private static final Map<QueryPlanningTracker, Map<Address, Query>> PLANNING =
      new WeakHashMap<>();

  /** The thread that plans it. */
  final Thread planner = Thread.currentThread();

  private final Address address;
  private final Set<String> names = new HashSet<>();
  private Snapshot snapshot;
  private volatile boolean isFixed;

  private Query(Address address) {
    this.address = address;
  }

  /** The query that this thread is planning. */
  static Query planning(Address address) {
    var tracker = QueryPlanningTracker.get();
    if (tracker.isEmpty()) {
      return new Query(address);
    }
    synchronized (PLANNING) {
      return PLANNING
          .computeIfAbsent(tracker.get(), it -> new HashMap<>())
          .merge(address, new Query(address), (begun, fresh) -> begun.isFixed ? fresh : begun);
    }
  }

  /** The same, whose snapshot will have this table too. */
  static Query using(LakeTable table) {
    Query query = planning(table.address);
    synchronized (query) {
      if (!table.isPast && query.names.add(table.name())) {
        query.snapshot = null;
      }
    }
    return query;
  }

  /** A table to make estimates by. The snapshot is taken again if another table turns up. */
  synchronized TableView preview(LakeTable table) {
    if (table.isPast) {
      return table.loaded;
    } else if (snapshot == null) {
      snapshot = Interrupts.plainly(() -> address.lake().snapshot(List.copyOf(names)));
    }
    return snapshot.table(table.name());
  }

  /** A table as the query reads it. */
  synchronized TableView view(LakeTable table) {
    isFixed = true;
    return preview(table);
  }
}
