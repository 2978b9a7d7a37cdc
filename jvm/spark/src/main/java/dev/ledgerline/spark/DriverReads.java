package dev.ledgerline.spark;

import dev.ledgerline.Commit;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Isolation;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Source;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.CacheTable;
import org.apache.spark.sql.catalyst.plans.logical.CacheTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.command.DataWritingCommand;
import org.apache.spark.sql.execution.streaming.runtime.IncrementalExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * What has reached the driver in one session, or in one run of a streaming query. A value that
 * passes through a program carries no mark, so any later write may have been worked out from it.
 *
 * <p>Each read is kept once for the session and once for its thread. To the second, the commits of
 * the session's other threads are others' commits, so two threads cannot undo each other's writes.
 */
final class DriverReads {
  private static final int MOST_RANGES = 64;
  private static final int MOST_COMMITS = 256;
  private static final Map<Object, DriverReads> ALL = new WeakHashMap<>();

  private final List<DriverRead> reads = new ArrayList<>();

  /** The current batch of each table with a key that the run follows, by that table's id. */
  private final Map<String, DriverRead> batches = new HashMap<>();

  /** Its last commits. A read of an older copy, such as a checkpoint, may yet be noted. */
  private final Deque<Own> commits = new ArrayDeque<>();

  private record Own(Address lake, String table, long version, Thread thread) {
    boolean isKnownTo(DriverRead read) {
      return version > read.version
          && (read.thread == null || read.thread == thread)
          && table.equals(read.table.id())
          && read.table.isPresentIn(lake);
    }
  }

  private DriverReads() {}

  /** Those of the program that this thread runs. {@code foreachBatch} mixes two sessions. */
  static DriverReads current() {
    return of(SparkSession.active());
  }

  private static DriverReads of(SparkSession session) {
    String query = session.sparkContext().getLocalProperty(StreamExecution.QUERY_ID_KEY());
    Object run =
        query == null
            ? null
            : session.sharedState().activeStreamingQueries().get(UUID.fromString(query));
    synchronized (ALL) {
      return ALL.computeIfAbsent(run == null ? session : run, it -> new DriverReads());
    }
  }

  /**
   * Notes the reads behind some rows that a query gives, unless those stay within Spark.
   *
   * @param asker the thread that wants them, which need not have made a cache that they are from
   */
  static void note(SparkSession session, List<Read> behind, Thread asker) {
    SparkContext context = session.sparkContext();
    String execution = context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
    QueryExecution running = running(execution);
    var given = new ArrayList<>(behind);
    if (running instanceof IncrementalExecution batch) {
      given.removeAll(Lineage.of(batch.optimizedPlan()));
    } else if (keepsRows(running)
        || fillsCache(running(context.getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY())))) {
      return;
    }
    DriverReads program = of(session);
    for (Read read : given) {
      if (!read.table().isPast) {
        Stream.of(null, read.query().planner, asker)
            .distinct()
            .forEach(it -> program.add(new DriverRead(read, it, execution)));
      }
    }
  }

  /** The execution with this id while it runs, or else null. */
  static QueryExecution running(String id) {
    return id == null ? null : SQLExecution.getQueryExecution(Long.parseLong(id));
  }

  private static boolean keepsRows(QueryExecution query) {
    return query != null
        && (query.analyzed() instanceof V2WriteCommand
            || query.analyzed() instanceof DataWritingCommand)
        && !query.analyzed().exists(it -> it instanceof CollectMetrics);
  }

  /** Such a statement counts its rows, and tells nobody. */
  private static boolean fillsCache(QueryExecution query) {
    return query != null
        && (query.analyzed() instanceof CacheTable
            || query.analyzed() instanceof CacheTableAsSelect);
  }

  private synchronized void add(DriverRead read) {
    reads.removeIf(it -> it.thread != null && !it.thread.isAlive());
    var alike = new ArrayList<>(reads.stream().filter(read::isAlike).toList());
    if (alike.stream().anyMatch(it -> it.absorbs(read))) {
      return;
    }
    commits.stream()
        .filter(it -> it.isKnownTo(read))
        .mapToLong(Own::version)
        .sorted()
        .forEach(read::noteOwnCommit);
    reads.add(read);
    alike.add(read);
    if (alike.size() > MOST_RANGES) {
      reads.removeAll(alike);
      reads.add(DriverRead.widened(alike));
    }
  }

  /** It counts only until the next batch, which has the changes since. */
  synchronized void noteBatch(LakeTable table, long version) {
    batches.put(table.id(), DriverRead.ofBatch(table, version));
  }

  /** Takes back what an execution has noted, whose rows turn out to have gone into a checkpoint. */
  synchronized void takeBack(String execution) {
    reads.removeIf(it -> execution.equals(it.execution));
  }

  /** The reads of this lake that this thread's writes are held against. */
  private synchronized List<DriverRead> held(Address lake) {
    return Stream.concat(reads.stream(), batches.values().stream())
        .filter(it -> it.thread == null || it.thread == Thread.currentThread())
        .filter(it -> it.table.isPresentIn(lake))
        .toList();
  }

  private List<DriverRead> held(LakeTable table) {
    return held(table.address).stream().filter(it -> it.table.isPresentOf(table)).toList();
  }

  synchronized void forget(Address lake) {
    List<DriverRead> held = held(lake);
    reads.removeAll(held);
    batches.values().removeAll(held);
  }

  Commit noteOwn(LakeTable table, Commit commit) {
    if (!commit.replayed()) {
      remember(new Own(table.address, table.id(), commit.version(), Thread.currentThread()));
      held(table).forEach(it -> it.noteOwnCommit(commit.version()));
    }
    return commit;
  }

  private synchronized void remember(Own commit) {
    commits.add(commit);
    if (commits.size() > MOST_COMMITS) {
      commits.remove();
    }
  }

  boolean hasRead(LakeTable table) {
    return !held(table).isEmpty();
  }

  /** The version after which others first changed rows of this range that the driver has read. */
  OptionalLong outdatedAfter(LakeTable table, Where touched, long through) {
    return held(table).stream()
        .flatMapToLong(it -> it.outdatedAfter(touched, through).stream())
        .min();
  }

  /**
   * What the driver has read of a lake's serializable tables. Fails if any of that has changed.
   *
   * @param own the version that a write is made against, or null
   */
  List<Source> premises(Address lake, TableView own) {
    var views = new HashMap<Long, TableView>();
    if (own != null) {
      views.put(own.destination().id(), own);
    }
    var sources = new ArrayList<Source>();
    for (DriverRead read : held(lake).stream().filter(it -> it.isSerializable).toList()) {
      TableView now;
      try {
        now = views.computeIfAbsent(read.table.planned.id(), it -> read.table.open().latest());
      } catch (NotFoundException dropped) {
        throw refusal(read.table);
      }
      if (read.outdatedAfter(Where.and(), now.version()).isPresent()) {
        throw refusal(read.table);
      }
      sources.add(new Source(now, read.range, Isolation.WRITE_SERIALIZABLE));
    }
    return sources;
  }

  static InvalidInputException refusal(LakeTable table) {
    return new InvalidInputException(
        ("rows of \"%s\" have reached this driver, as by collect(), count() or foreachBatch, and "
                + "others have changed them since. This write may have been worked out from them, "
                + "so it conflicts with those changes. To start afresh, run CALL %s() in the "
                + "lake's catalog, unpersist() any cache of it, and read again whatever the write "
                + "needs")
            .formatted(table, ForgetReads.NAME));
  }
}
