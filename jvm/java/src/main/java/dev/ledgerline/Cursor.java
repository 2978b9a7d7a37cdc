package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.Function;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** The rows of a scan or a split. Its failures are those of any other call, and unchecked. */
final class Cursor extends ArrowReader {
  private final Schema schema;
  final Handle handle;
  private boolean isExhausted;

  private Cursor(BufferAllocator allocator, Schema schema, Handle handle) {
    super(allocator);
    this.schema = schema;
    this.handle = handle;
  }

  static Cursor open(Call call, Handle lake, BufferAllocator allocator) {
    return open(call, it -> it.run(), lake, allocator);
  }

  static Cursor open(
      Call call, Function<Call, JsonNode> run, Handle lake, BufferAllocator allocator) {
    requireNonNull(allocator, "allocator");
    return Interchange.take(
        call, run, (schema, it) -> new Cursor(allocator, schema, new Handle(it, lake)));
  }

  @Override
  public boolean loadNextBatch() throws IOException {
    prepareLoadNextBatch();
    Call next = new Call("read", "next").with("cursor", handle);
    boolean hasEnded = false;
    try {
      boolean isLoaded = Interchange.take(next, allocator, getVectorSchemaRoot());
      hasEnded = true;
      isExhausted = !isLoaded;
      return isLoaded;
    } finally {
      // A batch may have been lost, so the rest must not pass for all.
      if (!hasEnded) {
        handle.close();
      }
    }
  }

  /** Whether it has said that it has no more batches. */
  boolean isExhausted() {
    return isExhausted;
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
