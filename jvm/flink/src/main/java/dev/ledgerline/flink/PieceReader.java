package dev.ledgerline.flink;

import dev.ledgerline.Lake;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
 * Reads one piece at a time. A thread keeps one batch ahead, so no barrier waits for the bucket.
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
  private Iterator<RowData> rows = Collections.emptyIterator();
  private CompletableFuture<List<RowData>> ahead;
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
  public InputStatus pollNext(ReaderOutput<RowData> output) {
    if (rows.hasNext()) {
      given++;
      output.collect(rows.next());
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

  private void takeBatch() {
    try {
      rows = ahead.join().iterator();
    } catch (CompletionException error) {
      throw reading.explain(error.getCause());
    }
    if (rows.hasNext()) {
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

  private List<RowData> read(Piece piece) throws IOException {
    open = open == null ? new PieceRows(reading, piece, lake, allocator) : open;
    List<RowData> batch = open.next();
    if (batch.isEmpty()) {
      open.close();
      open = null;
    }
    return batch;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return ahead == null || rows.hasNext() ? answer : ahead.handle((batch, error) -> null);
  }

  @Override
  public void addSplits(List<Piece> more) {
    // Flink deals restored state out from the first subtask on, and an ordered read has one piece.
    if (!reading.isReadBy(context.getIndexOfSubtask())) {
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
