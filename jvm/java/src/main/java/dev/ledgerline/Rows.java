package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowReader;

/**
 * Rows to write. Columns are matched by name, and values are cast if nothing is lost.
 *
 * <p>A write copies them, so their vectors stay the caller's to fill again and to close.
 */
public final class Rows {
  /** The readers that a write has taken. A retry with one would save only the rest of its rows. */
  private static final Set<ArrowReader> TAKEN =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Consumer<Feed> source;
  private final boolean missingAsNull;

  /** The library's own reader that gives them, or null. It knows the version that they are of. */
  private final Handle read;

  private Rows(Consumer<Feed> source, Handle read, boolean missingAsNull) {
    this.source = source;
    this.read = read;
    this.missingAsNull = missingAsNull;
  }

  /** One batch. */
  public static Rows of(VectorSchemaRoot batch) {
    return of(batch, null);
  }

  /** One batch, with the dictionaries of its encoded vectors. */
  public static Rows of(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    requireNonNull(batch, "batch");
    return new Rows(feed -> feed.give(batch, dictionaries), null, false);
  }

  /**
   * The batches that a reader has left, which may be more than fit in memory. A reader serves one
   * write, even if that fails.
   *
   * <p>If it reads a scan of the table that is written to, and that named no version, time or pin,
   * a change by key is refused if one of its keys has changed since the version that was read.
   */
  public static Rows of(ArrowReader reader) {
    requireNonNull(reader, "reader");
    return new Rows(
        feed -> {
          if (!TAKEN.add(reader) || reader instanceof Cursor own && own.isExhausted()) {
            throw new InvalidInputException(
                "this reader's rows have been read already: open it again");
          }
          try {
            while (reader.loadNextBatch()) {
              feed.give(reader.getVectorSchemaRoot(), reader);
            }
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        },
        reader instanceof Cursor cursor ? cursor.handle : null,
        false);
  }

  /**
   * Has an upsert make null the columns that these rows leave out. By default they keep their
   * values.
   */
  public Rows missingAsNull() {
    return new Rows(source, read, true);
  }

  /** Hands them to the call that this begins, and gives its result. */
  JsonNode write(Call begin, Handle lake) {
    begin.with("missing_as_null", missingAsNull).with("read", read);
    try (var feed = new Feed(begin, lake)) {
      source.accept(feed);
      return feed.finish();
    }
  }
}
