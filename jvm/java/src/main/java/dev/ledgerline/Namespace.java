package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/** What a namespace holds. The lake knows {@code t} in {@code a.b} as {@code a.b.t}. */
public record Namespace(List<String> tables, List<String> views, Map<String, String> properties) {
  /** The namespace of the names that have no dot. */
  public static final String DEFAULT = "default";

  static Namespace of(JsonNode it) {
    return new Namespace(
        Values.list(it.get("tables"), JsonNode::asText),
        Values.list(it.get("views"), JsonNode::asText),
        Values.map(it.get("properties"), JsonNode::asText));
  }
}
