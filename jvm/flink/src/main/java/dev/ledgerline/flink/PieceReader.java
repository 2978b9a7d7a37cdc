package dev.ledgerline.flink;

import dev.ledgerline.Lake;
import dev.ledgerline.flink.PieceRows.Entry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.IOUtils;
import org.apache.flink.util.concurrent.FutureUtils;

/**
 * Reads one piece at a time. A thread keeps one batch ahead, so a barrier waits for the bucket only
 * amid an update.
 */
final class PieceReader implements SourceReader<RowData, Piece> {
  private final Reading reading;
  private final SourceReaderContext context;
  private final Lake lake;
  private final BufferAllocator allocator = new RootAllocator();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(work -> new Thread(work, "ledgerline-reader"));

  /** The first is being read. There are more only after the job has been scaled down. */
  private final Queue<Piece> pieces = new ArrayDeque<>();

  private long given;
  private final Queue<Entry> rows = new ArrayDeque<>();
  private CompletableFuture<List<Entry>> ahead;
  private CompletableFuture<Void> answer = CompletableFuture.completedFuture(null);
  private boolean isLast;

  /** Only the thread uses it, until that has ended. */
  private PieceRows open;

  PieceReader(Reading reading, SourceReaderContext context) {
    this.reading = reading;
    this.context = context;
    lake = reading.target().open();
  }

  @Override
  public void start() {}

  @Override
  public InputStatus pollNext(ReaderOutput<RowData> output) throws InterruptedException {
    if (!rows.isEmpty()) {
      Entry first = rows.element();
      // No barrier is sent during this call.
      boolean goesOn = first.retracts() && reading.demands().wholeUpdates;
      do {
        give(output);
      } while (goesOn && hasMoreOf(first.version()));
    } else if (pieces.isEmpty()) {
      return isLast ? InputStatus.END_OF_INPUT : ask(output);
    } else if (ahead == null) {
      readAhead();
    } else if (ahead.isDone()) {
      takeBatch();
    } else {
      return InputStatus.NOTHING_AVAILABLE;
    }
    return InputStatus.MORE_AVAILABLE;
  }

  private void give(ReaderOutput<RowData> output) {
    Entry entry = rows.remove();
    given++;
    if (entry.row() != null) {
      output.collect(entry.row());
    }
  }

  private boolean hasMoreOf(long version) throws InterruptedException {
    if (rows.isEmpty()) {
      takeBatch();
    }
    return !rows.isEmpty() && rows.element().version() == version;
  }

  private InputStatus ask(ReaderOutput<RowData> output) {
    if (answer.isDone()) {
      answer = new CompletableFuture<>();
      context.sendSplitRequest();
      if (!reading.isReadBy(context.getIndexOfSubtask())) {
        output.markIdle();
      }
    }
    return InputStatus.NOTHING_AVAILABLE;
  }

  private void takeBatch() throws InterruptedException {
    try {
      rows.addAll(ahead.get());
    } catch (ExecutionException error) {
      throw reading.explain(error.getCause());
    }
    if (!rows.isEmpty()) {
      readAhead();
    } else {
      pieces.remove();
      given = 0;
      ahead = null;
    }
  }

  private void readAhead() {
    Piece piece = pieces.element();
    ahead = FutureUtils.supplyAsync(() -> read(piece), thread);
  }

  private List<Entry> read(Piece piece) throws IOException {
    open = open == null ? new PieceRows(reading, piece, lake, allocator) : open;
    List<Entry> batch = open.next();
    if (batch.isEmpty()) {
      open.close();
      open = null;
    }
    return batch;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return ahead == null || !rows.isEmpty() ? answer : ahead.handle((batch, error) -> null);
  }

  @Override
  public void addSplits(List<Piece> more) {
    // Flink deals restored state out from the first subtask on, and an ordered read has one piece.
    // Earlier releases read inserts in no order, and those pieces are finished where they are.
    if (reading.givesChanges() && !reading.isReadBy(context.getIndexOfSubtask())) {
      throw reading.refusal("was not reading in order before: start the job with no state", null);
    }
    pieces.addAll(more);
    answer.complete(null);
  }

  @Override
  public void notifyNoMoreSplits() {
    isLast = true;
    answer.complete(null);
  }

  @Override
  public List<Piece> snapshotState(long checkpoint) {
    return pieces.stream().map(it -> it == pieces.peek() ? it.plus(given) : it).toList();
  }

  @Override
  public void close() throws Exception {
    thread.shutdownNow();
    // Vectors must not be freed while they are read.
    try (lake) {
      if (thread.awaitTermination(1, TimeUnit.MINUTES)) {
        IOUtils.closeAll(open, allocator);
      }
    }
  }
}
