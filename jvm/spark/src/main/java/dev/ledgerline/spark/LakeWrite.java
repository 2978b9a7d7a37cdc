package dev.ledgerline.spark;

import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.ConflictException;
import dev.ledgerline.FencedException;
import dev.ledgerline.LedgerlineException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.write.DeltaBatchWrite;
import org.apache.spark.sql.connector.write.DeltaWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/** A job whose tasks upload rows, and whose driver then saves them all as one commit. */
record LakeWrite(RowWriter.Factory tasks, Function<WriterCommitMessage[], ?> save)
    implements DeltaBatchWrite {
  @Override
  public DeltaWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
    return tasks;
  }

  /** Two attempts at a task may both upload, since only one's result is saved. */
  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(WriterCommitMessage[] shares) {
    Interrupts.plainly(() -> settle(tasks.address(), () -> save.apply(shares)));
  }

  /** Cleanup takes the files. To delete them here would ruin a commit that was saved after all. */
  @Override
  public void abort(WriterCommitMessage[] shares) {}

  /**
   * Finds out the outcome of a commit whose reply was lost, since a job that fails is run again.
   */
  static Object settle(Address address, Supplier<?> commit) {
    try {
      return commit.get();
    } catch (ConflictException conflict) {
      if (!(conflict instanceof FencedException)) {
        conflict.addSuppressed(
            new IllegalStateException(
                "a write from a cache of that table conflicts until unpersist() or REFRESH TABLE"));
      }
      throw conflict;
    } catch (CommitUnknownException unknown) {
      try {
        return address
            .lake()
            .resolve(unknown.commitId())
            .orElseThrow(
                () -> new IllegalStateException("the commit saved nothing in time: run it again"));
      } catch (LedgerlineException still) {
        unknown.addSuppressed(still);
        throw unknown;
      }
    }
  }
}
