package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * A saved commit to one table.
 *
 * @param version the version that it made
 * @param timestamp its time, by which {@link Table#at(Instant)} finds it
 * @param id its id, as in its table's history
 * @param replayed whether its named writer had saved it before, so that this call added nothing
 * @param rowsAdded how many rows this call wrote
 * @param rowsRemoved how many it deleted or replaced; empty for a change by key that read nothing
 */
public record Commit(
    long version,
    Instant timestamp,
    String id,
    boolean replayed,
    long rowsAdded,
    OptionalLong rowsRemoved) {
  static Commit of(JsonNode it) {
    return new Commit(
        it.get("version").asLong(),
        Values.time(it.get("timestamp")),
        it.get("id").asText(),
        it.get("replayed").asBoolean(),
        it.get("rows_added").asLong(),
        Values.optional(it.get("rows_removed")));
  }
}
