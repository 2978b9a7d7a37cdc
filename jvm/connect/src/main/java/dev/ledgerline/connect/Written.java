package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The JSON of a key or a value as its producer wrote it, before {@code JsonConverter} read it. */
record Written(JsonNode schema, JsonNode payload) {
  /** Like the converter, it reads one value and ignores what follows. */
  static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  static final JsonNode UNKNOWN = MissingNode.getInstance();

  /** With no schema, only a number with many digits or a long exponent can have changed. */
  private static final Pattern LONG_NUMBER = Pattern.compile("\\d([\\d.]{15}|[eE][-+]?\\d{3})");

  /** Both parts are unknown if the bytes are not JSON, or the converter cannot have changed it. */
  static Written of(Object original, boolean hasSchema) {
    JsonNode root = original instanceof byte[] bytes ? parse(bytes, hasSchema) : UNKNOWN;
    return hasSchema && root.has("schema") && root.has("payload")
        ? new Written(root.get("schema"), root.get("payload"))
        : new Written(UNKNOWN, root);
  }

  private static JsonNode parse(byte[] original, boolean hasSchema) {
    // The converter also reads UTF-16 and UTF-32, which have zero bytes between the digits.
    String text = new String(original, ISO_8859_1).replace("\0", "");
    boolean mayDiffer = (hasSchema && text.contains("payload")) || LONG_NUMBER.matcher(text).find();
    try {
      return mayDiffer ? JSON.readTree(original) : UNKNOWN;
    } catch (IOException | NumberFormatException notJson) {
      return UNKNOWN;
    }
  }

  /** Whether a message is there and holds nothing, for which the converter gives null. */
  static boolean isEmpty(Object original) {
    try {
      return original instanceof byte[] bytes && JSON.readTree(bytes).isMissingNode();
    } catch (IOException | NumberFormatException notJson) {
      return false;
    }
  }

  /** Whether it gives null to something that may be null and has a default. */
  boolean hasNullWithDefault() {
    return payload.isNull()
        ? schema.path("optional").asBoolean() && schema.hasNonNull("default")
        : parts().anyMatch(Written::hasNullWithDefault);
  }

  /** The fields, items, keys and values that its schema describes. */
  Stream<Written> parts() {
    return switch (schema.path("type").asText()) {
      case "struct" ->
          each(schema.path("fields"))
              .map(it -> new Written(it, payload.path(it.path("field").asText())));
      case "array" -> each(payload).map(it -> new Written(schema.path("items"), it));
      case "map" -> each(payload).flatMap(this::entry);
      default -> Stream.empty();
    };
  }

  private Stream<Written> entry(JsonNode entry) {
    return Stream.of(
        new Written(schema.path("keys"), payload.isArray() ? entry.path(0) : UNKNOWN),
        new Written(schema.path("values"), payload.isArray() ? entry.path(1) : entry));
  }

  private static Stream<JsonNode> each(JsonNode node) {
    return StreamSupport.stream(node.spliterator(), false);
  }
}
