package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * A view of SQL, which has a name as a table does.
 *
 * @param texts the query in each dialect, as it was written. None is ever translated
 * @param catalog the catalog of the names that give none, or null for the view's own
 * @param namespace the namespace of the names that give none, by its levels
 */
public record SqlView(
    Schema schema,
    Map<String, String> texts,
    String catalog,
    List<String> namespace,
    Map<String, String> properties) {

  static SqlView of(Schema schema, JsonNode it) {
    return new SqlView(
        schema,
        Values.map(it.get("texts"), JsonNode::asText),
        it.get("catalog").textValue(),
        Values.list(it.get("namespace"), JsonNode::asText),
        Values.map(it.get("properties"), JsonNode::asText));
  }

  Object given() {
    var given =
        new HashMap<String, Object>(
            Map.of("texts", texts, "namespace", namespace, "properties", properties));
    given.put("catalog", catalog);
    return given;
  }
}
