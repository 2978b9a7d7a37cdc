package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One commit, as its table's log tells it.
 *
 * @param version its version
 * @param timestamp its time
 * @param id its id
 * @param operation such as {@code append} or {@code merge}
 * @param rowsAdded how many rows it wrote
 * @param writer its named writer and batch
 * @param tables the ids of all the tables of its transaction; empty for a commit to one table
 */
public record HistoryEntry(
    long version,
    Instant timestamp,
    String id,
    String operation,
    long rowsAdded,
    Optional<Token> writer,
    List<Long> tables) {
  static HistoryEntry of(JsonNode it) {
    JsonNode operation = it.get("operation");
    return new HistoryEntry(
        it.get("version").asLong(),
        Values.time(it.get("timestamp")),
        it.get("id").asText(),
        operation.isObject() ? operation.fieldNames().next() : operation.asText(),
        it.get("rows_added").asLong(),
        Optional.of(it.get("writer")).filter(JsonNode::isObject).map(HistoryEntry::token),
        Values.list(it.get("tables"), JsonNode::asLong));
  }

  private static Token token(JsonNode it) {
    return new Token(
        it.get("name").asText(), Values.count(it.get("epoch")), Values.count(it.get("sequence")));
  }
}
