package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.OptionalLong;

/**
 * What a table remembers of a named writer.
 *
 * @param epoch writes with a lower one are refused
 * @param sequence the last batch that was saved
 * @param version the version that saved it
 * @param undone while a restore has stopped the writer: the last batch that it had saved
 */
public record WriterState(
    long epoch, OptionalLong sequence, OptionalLong version, OptionalLong undone) {
  /** The last batch that the writer was told is saved, even if a restore has undone it since. */
  public OptionalLong reached() {
    return undone.isPresent() ? undone : sequence;
  }

  static WriterState of(JsonNode it) {
    return new WriterState(
        Values.count(it.get("epoch")),
        Values.optional(it.get("sequence")),
        Values.optional(it.get("version")),
        Values.optional(it.get("undone")));
  }
}
