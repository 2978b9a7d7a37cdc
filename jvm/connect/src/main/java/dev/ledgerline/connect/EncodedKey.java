package dev.ledgerline.connect;

import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Text that {@code StringConverter} may have made of a key in another form: JSON, a struct's
 * description, or bytes such as Avro's. A tombstone with such a key would delete nothing.
 */
final class EncodedKey {
  private static final char NOT_UTF8 = 0xFFFD;

  private EncodedKey() {}

  static boolean is(Object key) {
    if (!(key instanceof String given)) {
      return false;
    }
    String text = given.strip();
    return text.startsWith("\"") && text.endsWith("\"")
        || text.startsWith("[") && text.endsWith("]")
        || text.startsWith("Struct{") && text.endsWith("}")
        || text.startsWith("{") && text.contains(":") && text.endsWith("}")
        || given.chars().anyMatch(it -> it < ' ' || it == NOT_UTF8);
  }

  static ConnectException refusal(SinkRecord tombstone) {
    return BadRecords.intolerable(
        tombstone,
        "it is not known which row this deletes, since its key looks like JSON, bytes or a struct"
            + " that was written as text. Set a key.converter that reads the table's key, or have"
            + " the source write its keys with JsonConverter and delete that row. If that very"
            + " text is the table's key, name its column with the transform HoistField$Key");
  }
}
