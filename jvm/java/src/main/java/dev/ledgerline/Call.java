package dev.ledgerline;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.util.HashMap;
import java.util.Map;

/** One call of the native half, whose {@code Call} types say what each takes. */
final class Call {
  static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder()
              // The usual pool would keep this class loader alive from its callers' threads.
              .recyclerPool(JsonRecyclerPools.newBoundedPool(64))
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private final Map<String, Object> arguments = new HashMap<>();
  private final Object request;

  Call(String group, String name) {
    request = Map.of(group, Map.of(name, arguments));
  }

  /** Adds an argument, which may be null. */
  Call with(String name, Object value) {
    arguments.put(name, value);
    return this;
  }

  JsonNode run() {
    return run(request);
  }

  static JsonNode run(Object request) {
    try {
      JsonNode reply = JSON.readTree(NativeLibrary.entry().apply(JSON.writeValueAsBytes(request)));
      if (reply.has("failure")) {
        throw exception(reply.get("failure"));
      }
      return reply.get("value");
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    } finally {
      // Or else a handle in it might be collected, and freed, during the call.
      Reference.reachabilityFence(request);
    }
  }

  private static RuntimeException exception(JsonNode failure) {
    String message = failure.get("message").asText();
    String table = failure.path("table").asText();
    long version = failure.path("version").asLong();
    String reason = failure.path("reason").asText();
    return switch (failure.get("kind").asText()) {
      case "conflict" -> new ConflictException(message, table, version, reason);
      case "fenced" -> new FencedException(message, table, version, reason);
      case "commit_unknown" -> new CommitUnknownException(message, failure.get("id").asText());
      case "indeterminate" -> new IndeterminateException(message);
      case "unavailable" -> new UnavailableException(message);
      case "interrupted" -> new InterruptedCallException(message);
      case "expired" -> new ExpiredException(message);
      case "columns_changed" ->
          new ColumnsChangedException(
              message, table, version, Values.list(failure.get("columns"), JsonNode::asText));
      case "not_found" -> new NotFoundException(message);
      case "already_exists" -> new AlreadyExistsException(message);
      case "invalid_input" -> new InvalidInputException(message);
      case "unsupported" -> new UnsupportedException(message);
      case "corrupt" -> new CorruptException(message, failure.get("key").asText());
      case "closed" -> new IllegalStateException(message);
      default -> new LedgerlineException(message);
    };
  }
}
