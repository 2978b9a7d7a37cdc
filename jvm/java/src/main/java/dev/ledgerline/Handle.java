package dev.ledgerline;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;

/**
 * Something in the native half. It is freed when it is closed, with its lake, or once collected.
 */
final class Handle implements AutoCloseable {
  private static final Cleaner CLEANER = Cleaner.create();

  private final long number;
  private final Cleaner.Cleanable release;

  /** Keeps its lake from being collected. */
  private final Handle owner;

  Handle(JsonNode given, Handle owner) {
    long handle = given.asLong();
    this.number = handle;
    this.owner = owner;
    release =
        CLEANER.register(this, () -> new Call("handles", "release").with("handle", handle).run());
  }

  @JsonValue
  long number() {
    return number;
  }

  @Override
  public void close() {
    release.clean();
    Reference.reachabilityFence(owner);
  }
}
