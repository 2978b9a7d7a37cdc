package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Snapshot;
import dev.ledgerline.TableView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * Chooses where each batch of a streaming query ends in all its sources in one lake, so that a
 * transaction is in the batch whole or not at all.
 *
 * <p>Spark asks each source once for each trigger, on the query's own thread. The first to be asked
 * has the ends of all chosen.
 */
final class Triggers {
  private static final Map<StreamExecution, Map<Address, Triggers>> RUNS = new WeakHashMap<>();

  private final List<LakeStream> sources = new ArrayList<>();

  /** The ends that Spark has yet to ask for in this trigger. */
  private final Map<LakeStream, Long> ends = new HashMap<>();

  /** Null unless the run stops at what was there when it began. */
  private Map<LakeStream, Long> lastAvailable;

  private Triggers() {}

  /** Adds a source to the run that this thread is starting. */
  static Triggers join(LakeStream source) {
    synchronized (RUNS) {
      Triggers triggers =
          RUNS.computeIfAbsent(run(), it -> new HashMap<>())
              .computeIfAbsent(source.table.address, it -> new Triggers());
      triggers.sources.add(source);
      return triggers;
    }
  }

  /** Fails if this thread's run follows a table in which it replaces rows. */
  static void refuseToFollow(LakeTable written) {
    synchronized (RUNS) {
      if (RUNS.getOrDefault(run(), Map.of()).values().stream()
          .flatMap(it -> it.sources.stream())
          .anyMatch(it -> it.table.isPresentOf(written))) {
        throw new InvalidInputException(
            ("this stream follows \"%s\" and replaces rows of it, so it could undo others' writes. "
                    + "Write to another table, or update this one in a batch query")
                .formatted(written));
      }
    }
  }

  static StreamExecution run() {
    SparkSession session = SparkSession.active();
    String id = session.sparkContext().getLocalProperty(StreamExecution.QUERY_ID_KEY());
    return session.sharedState().activeStreamingQueries().get(UUID.fromString(id));
  }

  /** Has the run stop at its sources' latest versions, and gives those. */
  Map<LakeStream, Long> stopAtLatest() {
    lastAvailable = latest();
    return lastAvailable;
  }

  /** The last version of a source's next batch. */
  long end(LakeStream source) {
    if (!ends.containsKey(source)) {
      choose();
    }
    return ends.remove(source);
  }

  private void choose() {
    var read = run().availableOffsets();
    var starts = new HashMap<LakeStream, Long>();
    Map<LakeStream, Long> latest = latest();
    for (LakeStream source : sources) {
      starts.put(source, source.start(read.get(source)));
      // Spark lifts the limits of a run that has only one batch.
      ReadLimit limit = run().uniqueSources().getOrElse(source, source::getDefaultReadLimit);
      ends.put(source, source.limited(starts.get(source), latest.get(source), limit));
    }
    if (sources.size() == 1 || ends.equals(latest)) {
      return;
    } else if (starts.containsValue(LakeStream.UNREAD)) {
      // A table's initial rows cannot be limited, so the others keep up with it.
      ends.putAll(latest);
      return;
    }
    Instant cut =
        sources.stream()
            .filter(it -> ends.get(it) < latest.get(it))
            .map(it -> timeOf(it, ends.get(it)))
            .min(Comparator.naturalOrder())
            .orElseThrow();
    sources.forEach(it -> ends.put(it, versionAt(it, cut, starts.get(it), latest.get(it))));
  }

  private Map<LakeStream, Long> latest() {
    if (lastAvailable != null) {
      return lastAvailable;
    }
    var versions = new HashMap<LakeStream, Long>();
    LakeTable first = sources.get(0).table;
    if (sources.stream().allMatch(it -> it.table.id().equals(first.id()))) {
      long version = first.open().version();
      sources.forEach(it -> versions.put(it, version));
      return versions;
    }
    List<String> names = sources.stream().map(it -> it.table.name()).distinct().toList();
    try (Snapshot snapshot = first.address.lake().snapshot(names)) {
      for (LakeStream source : sources) {
        // This fails if the name has passed to another table.
        try (TableView view =
            snapshot.table(source.table.name()).plannedBy(source.table.planned, List.of())) {
          versions.put(source, view.version());
        }
      }
    }
    return versions;
  }

  /**
   * The last version in a range that is no later than a time, or else its first. A transaction has
   * one time in all its tables.
   */
  private static long versionAt(LakeStream source, Instant time, long first, long last) {
    if (first == last) {
      return first;
    }
    long middle = last - (last - first) / 2;
    return timeOf(source, middle).isAfter(time)
        ? versionAt(source, time, first, middle - 1)
        : versionAt(source, time, middle, last);
  }

  private static Instant timeOf(LakeStream source, long version) {
    try (TableView view = source.table.open().at(version)) {
      return view.timestamp();
    }
  }
}
