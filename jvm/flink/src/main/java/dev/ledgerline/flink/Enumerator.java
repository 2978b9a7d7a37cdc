package dev.ledgerline.flink;

import dev.ledgerline.Changes;
import dev.ledgerline.ExpiredException;
import dev.ledgerline.InterruptedCallException;
import dev.ledgerline.Lake;
import dev.ledgerline.LedgerlineException;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Subscription;
import dev.ledgerline.TableView;
import java.io.Serializable;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts a version into pieces, and then the changes after it, and gives a subtask one when it asks.
 * It looks for more only when it has none left, so a slow job's state stays small.
 */
final class Enumerator implements SplitEnumerator<Piece, Backlog> {
  private static final Logger LOG = LoggerFactory.getLogger(Enumerator.class);
  private static final long NEVER = Long.MAX_VALUE;

  private final Reading reading;
  private final SplitEnumeratorContext<Piece> context;
  private final OperatorCoordinator.Context job;

  /** Null unless it reads the latest rows and ends. */
  private final JobSnapshot snapshot;

  private final long table;
  private final Queue<Piece> pieces = new PriorityQueue<>(Piece.ORDER);
  private final Set<Integer> idle = new LinkedHashSet<>();
  private Long through;

  /** The last place that it has stored or may store, which is no earlier than {@link #through}. */
  private Long placed;

  /** The time of that version's commit, or null if an earlier release stored it. */
  private Instant placedAt;

  private boolean isLooking;
  private Lake lake;
  private volatile Subscription subscription;

  /** Why it can get no further. The job fails once a checkpoint holds all the rows before that. */
  private SuppressRestartsException end;

  private long lastCheckpoint = NEVER;

  Enumerator(Reading reading, SplitEnumeratorContext<Piece> context, Backlog backlog) {
    this.reading = reading;
    this.context = context;
    table = backlog.table();
    through = backlog.through();
    placed = through;
    placedAt = backlog.time();
    pieces.addAll(backlog.pieces());
    job = (OperatorCoordinator.Context) Operators.read(context, "operatorCoordinatorContext");
    snapshot = reading.scans() == null ? null : JobSnapshot.hold(job, reading);
    if (snapshot != null && backlog.snapshot() != null) {
      snapshot.restore(backlog.snapshot());
    }
  }

  @Override
  public void start() {
    reading.requireTable(table);
    CheckpointOrder.keep(job);
    lake = reading.target().open();
    if (through != null) {
      checkPlace();
    }
    advance();
  }

  /** After a return to a backup, its version may be another commit's. */
  private void checkPlace() {
    try {
      reading.table(lake).checkPlace(placed, placedAt);
    } catch (ExpiredException lost) {
      throw reading.refusal(
          "has read commits that its table no longer has. " + Reading.AFRESH, lost);
    } catch (NotFoundException dropped) {
      throw reading.explain(dropped);
    }
  }

  @Override
  public void addReader(int subtask) {}

  @Override
  public void handleSplitRequest(int subtask, String host) {
    idle.add(subtask);
    advance();
  }

  @Override
  public void addSplitsBack(List<Piece> returned, int subtask) {
    idle.remove(subtask);
    pieces.addAll(returned);
    lastCheckpoint = NEVER;
    advance();
  }

  private void advance() {
    reading.requireTable(table);
    boolean hasAll = through != null && !reading.follows();
    idle.retainAll(context.registeredReaders().keySet());
    for (int subtask : List.copyOf(idle)) {
      if (!pieces.isEmpty() && reading.isReadBy(subtask)) {
        idle.remove(subtask);
        context.assignSplit(pieces.remove(), subtask);
      } else if (hasAll) {
        idle.remove(subtask);
        context.signalNoMoreSplits(subtask);
      }
    }
    if (hasEnded() && !reading.awaitsCheckpoint()) {
      throw end;
    } else if (pieces.isEmpty() && !hasAll && !isLooking && end == null) {
      isLooking = true;
      Long after = through;
      context.callAsync(() -> after == null ? first() : next(after), this::found);
    }
  }

  private boolean hasEnded() {
    return end != null && pieces.isEmpty() && idle.size() == context.currentParallelism();
  }

  private Backlog first() {
    Start start =
        snapshot == null ? reading.start() : new Start(snapshot.choose(lake, reading), null, false);
    try (TableView view = start.view(reading.table(lake))) {
      // At an earlier time, the name may have been another table's.
      reading.requireTable(view.destination().id());
      return backlog(reading.cut(lake, view), view.version(), view.version(), view.timestamp());
    }
  }

  private Backlog next(long after) {
    if (subscription == null) {
      subscription = reading.table(lake).subscribe(after, reading.oldRows());
      // Each batch is held against the columns that the job reads, as it is cut.
      subscription.accept(Long.MAX_VALUE);
    }
    try (Changes changes = subscription.next()) {
      changes.requireUniqueKeys();
      long last = changes.through();
      return backlog(reading.cut(changes), after, last, reading.table(lake).timeOf(last));
    }
  }

  private Backlog backlog(
      List<? extends Serializable> splits, long after, long last, Instant time) {
    Piece.Terms terms = reading.terms();
    IntFunction<Piece> piece = at -> new Piece(splits.get(at), terms, after, last, at, 0);
    return new Backlog(
        table, last, time, IntStream.range(0, splits.size()).mapToObj(piece).toList(), null);
  }

  private void found(Backlog more, Throwable error) {
    if (error == null) {
      through = more.through();
      placed = through;
      placedAt = more.time();
      pieces.addAll(more.pieces());
    } else if (error instanceof InterruptedCallException) {
      // Flink is closing it.
      return;
    } else if (through != null && reading.explain(error) instanceof SuppressRestartsException it) {
      end = it;
    } else {
      throw reading.explain(error);
    }
    isLooking = false;
    advance();
  }

  @Override
  public Backlog snapshotState(long checkpoint) {
    if (hasEnded()) {
      lastCheckpoint = Math.min(lastCheckpoint, checkpoint);
    }
    passQuietCommits();
    return new Backlog(
        table,
        placed,
        placedAt,
        List.copyOf(pieces),
        snapshot == null ? null : snapshot.versions());
  }

  /** It takes in later commits that changed no row, or a compaction would make it expire. */
  private void passQuietCommits() {
    if (subscription == null) {
      return;
    }
    // In this order, since another thread may be finding changes that are not yet cut.
    long passed = subscription.passed();
    if (subscription.version() == through && (passed > placed || placedAt == null)) {
      try {
        placedAt = reading.table(lake).timeOf(passed);
        placed = passed;
      } catch (LedgerlineException error) {
        // The earlier place is as right, and the next checkpoint tries again.
        LOG.warn("The source for {} stays at version {}", reading.name(), placed, error);
      }
    }
  }

  /** Sinks are told of a checkpoint when this is, so they are given until the next to commit it. */
  @Override
  public void notifyCheckpointComplete(long checkpoint) {
    if (checkpoint > lastCheckpoint) {
      throw end;
    }
  }

  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.release();
    }
    if (lake != null) {
      lake.close();
    }
  }
}
