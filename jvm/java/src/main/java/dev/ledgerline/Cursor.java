package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** The rows of a scan or a split. Its failures are those of any other call, and unchecked. */
final class Cursor extends ArrowReader {
  private final Schema schema;
  private final Handle handle;

  private Cursor(BufferAllocator allocator, Schema schema, Handle handle) {
    super(allocator);
    this.schema = schema;
    this.handle = handle;
  }

  static Cursor open(Call call, Handle lake, BufferAllocator allocator) {
    requireNonNull(allocator, "allocator");
    return Interchange.take(
        call, (schema, it) -> new Cursor(allocator, schema, new Handle(it, lake)));
  }

  @Override
  public boolean loadNextBatch() throws IOException {
    prepareLoadNextBatch();
    Call next = new Call("read", "next").with("cursor", handle);
    boolean hasEnded = false;
    try {
      boolean isLoaded = Interchange.take(next, allocator, getVectorSchemaRoot());
      hasEnded = true;
      return isLoaded;
    } finally {
      // A batch may have been lost, so the rest must not pass for all.
      if (!hasEnded) {
        handle.close();
      }
    }
  }

  @Override
  public long bytesRead() {
    return 0;
  }

  @Override
  protected void closeReadSource() {
    handle.close();
  }

  @Override
  protected Schema readSchema() {
    return schema;
  }
}
