package dev.ledgerline;

import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;

/**
 * Rows on their way to being {@link Staged}. It is for one thread, and of no use after a failure.
 */
public final class Upload implements AutoCloseable {
  private final Feed feed;

  Upload(Feed feed) {
    this.feed = feed;
  }

  /** Takes a copy of a batch. It waits only if earlier ones are being uploaded too slowly. */
  public void write(VectorSchemaRoot batch) {
    write(batch, null);
  }

  /** The same, with the dictionaries of its encoded vectors. */
  public void write(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    feed.give(batch, dictionaries);
  }

  /** Waits until all the rows are uploaded. */
  public Staged finish() {
    return new Staged(Values.bytes(feed.finish()));
  }

  /** Gives up, unless it has finished. Cleanup takes whatever was uploaded. */
  @Override
  public void close() {
    feed.close();
  }
}
