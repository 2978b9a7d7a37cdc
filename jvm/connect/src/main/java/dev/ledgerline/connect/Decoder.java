package dev.ledgerline.connect;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Gives a record's key and value as their producer meant them, whatever the converter has made of
 * their nulls and numbers.
 *
 * @param isTransformed whether a transform may have moved a value from where it was written
 * @param defaulting the settings that put defaults for nulls only because nobody has set them
 */
record Decoder(boolean isTransformed, List<String> defaulting) {
  /** JSON has no such numbers. The converter writes them as text, and reads that as zero. */
  private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

  /** The converter gives null for an empty message too. */
  static boolean isTombstone(SinkRecord record) {
    return record.value() == null
        && Worker.original(record).filter(it -> Written.isEmpty(it.value())).isEmpty();
  }

  /** Null for a tombstone. */
  Object value(SinkRecord record) {
    if (record.value() == null) {
      if (!isTombstone(record)) {
        throw new DataException("the message is empty, which is neither a row nor a tombstone");
      }
      return null;
    }
    Written written = writtenValue(record);
    if (isTransformed && !defaulting.isEmpty() && written.hasNullWithDefault()) {
      throw BadRecords.intolerable(
          record,
          "it has a null that may have been replaced by its field's default. Set these to false: "
              + String.join(", ", defaulting));
    }
    Object value = JsonNumbers.mark(record.value(), written, isTransformed);
    return restore(
        value, record.valueSchema(), isTransformed ? Written.UNKNOWN : written.payload());
  }

  Object key(SinkRecord record) {
    Object original = Worker.original(record).map(it -> it.key()).orElse(null);
    Written written = Written.of(original, record.keySchema() != null);
    Object key = JsonNumbers.mark(record.key(), written, isTransformed);
    if (isTransformed) {
      // The key may have been made from the value.
      key = JsonNumbers.mark(key, writtenValue(record), true);
    }
    return restore(key, record.keySchema(), Written.UNKNOWN);
  }

  private static Written writtenValue(SinkRecord record) {
    Object original = Worker.original(record).map(it -> it.value()).orElse(null);
    return Written.of(original, record.valueSchema() != null);
  }

  private Object restore(Object value, Schema schema, JsonNode written) {
    if (value == null || schema == null) {
      return value;
    } else if (written.isNull() && schema.isOptional() && !defaulting.isEmpty()) {
      return null;
    }
    return LogicalValue.of(
        schema.name(),
        switch (schema.type()) {
          case STRUCT -> restoreFields(value, schema, written);
          case ARRAY ->
              value instanceof Collection<?> items ? restoreItems(items, schema, written) : value;
          case MAP -> value instanceof Map<?, ?> map ? restoreEntries(map, schema, written) : value;
          case FLOAT32, FLOAT64 ->
              NOT_FINITE.contains(written.asText()) ? Double.valueOf(written.asText()) : value;
          default -> value;
        });
  }

  private Map<String, Object> restoreFields(Object struct, Schema schema, JsonNode written) {
    Map<String, Object> members = Cells.members("a struct", struct);
    members.replaceAll(
        (name, it) -> {
          Field field = schema.field(name);
          return field == null ? it : restore(it, field.schema(), written.path(name));
        });
    return members;
  }

  private List<Object> restoreItems(Collection<?> items, Schema schema, JsonNode written) {
    var restored = new ArrayList<Object>();
    items.forEach(
        it -> restored.add(restore(it, schema.valueSchema(), written.path(restored.size()))));
    return restored;
  }

  private Map<Object, Object> restoreEntries(Map<?, ?> map, Schema schema, JsonNode written) {
    // A map whose keys are not text is written as a list of pairs.
    var pairs = new HashMap<String, JsonNode>();
    if (written.isArray()) {
      written.forEach(it -> pairs.put(it.path(0).asText(), it.path(1)));
    }
    var restored = new LinkedHashMap<Object, Object>();
    map.forEach(
        (key, value) -> {
          String name = String.valueOf(key);
          restored.put(
              restore(key, schema.keySchema(), Written.UNKNOWN),
              restore(value, schema.valueSchema(), pairs.getOrDefault(name, written.path(name))));
        });
    return restored;
  }
}
