package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.OptionalLong;

/**
 * What a table remembers of a named writer.
 *
 * @param epoch writes with a lower one are refused
 * @param sequence the last batch that was saved
 * @param version the version that saved it
 */
public record WriterState(long epoch, OptionalLong sequence, OptionalLong version) {
  static WriterState of(JsonNode it) {
    return new WriterState(
        Values.count(it.get("epoch")),
        Values.optional(it.get("sequence")),
        Values.optional(it.get("version")));
  }
}
