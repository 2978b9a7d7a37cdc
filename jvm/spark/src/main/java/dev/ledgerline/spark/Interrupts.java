package dev.ledgerline.spark;

import dev.ledgerline.LedgerlineException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;

/** Spark stops a stream by an interrupt, and calls it failed unless the exception is Java's own. */
final class Interrupts {
  private Interrupts() {}

  static <T> T plainly(Supplier<T> work) {
    try {
      return work.get();
    } catch (LedgerlineException error) {
      if (!Thread.currentThread().isInterrupted()) {
        throw error;
      }
      var stopped = new InterruptedIOException(error.getMessage());
      stopped.initCause(error);
      throw new UncheckedIOException(stopped);
    }
  }
}
