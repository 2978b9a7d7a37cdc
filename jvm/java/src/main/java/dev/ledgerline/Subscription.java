package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * Every change of a table, once and in order, as soon as it is saved. It is for one thread, but
 * another may close it. A call that fails, times out or is interrupted skips nothing.
 *
 * <p>Once it has given all before a drop, it throws {@link NotFoundException}, and if it has fallen
 * behind the table's retention, {@link ExpiredException}. Before a version that drops a column,
 * brings one back or reuses a name, it throws {@link ColumnsChangedException} until that is {@link
 * #accept accepted}.
 */
public final class Subscription implements AutoCloseable {
  /** How soon a wait notices that it has been closed. */
  private static final Duration SLICE = Duration.ofMillis(100);

  private final Handle lake;
  private final Handle handle;
  private volatile long version;
  private volatile long passed;
  private long accepted;

  Subscription(JsonNode opened, Handle lake) {
    this.lake = lake;
    handle = new Handle(opened.get("handle"), lake);
    version = opened.get("version").asLong();
    passed = version;
  }

  /** The version that its next changes will follow. */
  public long version() {
    return version;
  }

  /**
   * The last version that its waits have dealt with. No row has changed between {@link #version}
   * and this, which is the better place to resume from, since it expires later. Any thread may ask.
   */
  public long passed() {
    return passed;
  }

  /**
   * Lets it go on at this version, and at any earlier one. Each such version comes as changes of
   * its own, even if it has no rows.
   */
  public void accept(long through) {
    accepted = Math.max(accepted, through);
  }

  /** Waits for the next changes. Their columns may differ from those of the last. */
  public Changes next() {
    return poll(ChronoUnit.FOREVER.getDuration()).orElseThrow();
  }

  /** The same, or nothing if none have come by then. The next call takes up the same wait. */
  public Optional<Changes> poll(Duration timeout) {
    Duration left = timeout;
    long start = System.nanoTime();
    do {
      Duration slice = left.compareTo(SLICE) < 0 ? left : SLICE;
      Call poll = new Call("changes", "poll").with("subscription", handle);
      JsonNode found = poll.with("accepted", accepted).with("timeout", Values.span(slice)).run();
      if (found.isObject()) {
        var changes = new Changes(found, lake);
        version = changes.through();
        passed = version;
        return Optional.of(changes);
      } else if (found.isNumber()) {
        passed = found.asLong();
      }
      left = timeout.minusNanos(System.nanoTime() - start);
    } while (!left.isNegative());
    return Optional.empty();
  }

  @Override
  public void close() {
    handle.close();
  }
}
