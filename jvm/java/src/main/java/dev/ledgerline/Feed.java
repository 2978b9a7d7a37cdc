package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;

/** A call that takes rows a batch at a time. Closing it before it has finished saves nothing. */
final class Feed implements AutoCloseable {
  private final Handle handle;

  Feed(Call begin, Handle lake) {
    handle = new Handle(begin.run(), lake);
  }

  void give(VectorSchemaRoot rows, DictionaryProvider dictionaries) {
    boolean isGiven = false;
    try {
      if (rows.getRowCount() > 0) {
        Interchange.give(new Call("write", "give").with("feed", handle), rows, dictionaries);
      }
      isGiven = true;
    } finally {
      // It must not go on to finish without these rows.
      if (!isGiven) {
        close();
      }
    }
  }

  JsonNode finish() {
    try (handle) {
      return new Call("write", "finish").with("feed", handle).run();
    }
  }

  @Override
  public void close() {
    handle.close();
  }
}
