package dev.ledgerline.flink;

import dev.ledgerline.Changes;
import dev.ledgerline.InterruptedCallException;
import dev.ledgerline.Lake;
import dev.ledgerline.Subscription;
import dev.ledgerline.TableView;
import java.io.Serializable;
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

/**
 * Cuts a version into pieces, and then the changes after it, and gives a subtask one when it asks.
 * It looks for more only when it has none left, so a slow job's state stays small.
 */
final class Enumerator implements SplitEnumerator<Piece, Backlog> {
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
    advance();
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
      return backlog(reading.cut(view), view.version(), view.version());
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
      return backlog(reading.cut(changes), after, changes.through());
    }
  }

  private Backlog backlog(List<? extends Serializable> splits, long after, long last) {
    Piece.Terms terms = reading.terms();
    IntFunction<Piece> piece = at -> new Piece(splits.get(at), terms, after, last, at, 0);
    return new Backlog(
        table, last, IntStream.range(0, splits.size()).mapToObj(piece).toList(), null);
  }

  private void found(Backlog more, Throwable error) {
    if (error == null) {
      through = more.through();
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
    return new Backlog(
        table, reached(), List.copyOf(pieces), snapshot == null ? null : snapshot.versions());
  }

  /** It takes in later commits that changed no row, or a compaction would make it expire. */
  private Long reached() {
    if (subscription == null) {
      return through;
    }
    // In this order, since another thread may be finding changes that are not yet cut.
    long passed = subscription.passed();
    return subscription.version() == through ? passed : through;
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
