package dev.ledgerline.connect;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** A table's columns at one time, and what a record means for them. */
record Columns(Schema schema, List<String> key) {
  private static final ObjectReader WHOLE_TEXT =
      Written.JSON.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  static Columns of(Lake lake, Destination destination) {
    return new Columns(destination.schema(lake), destination.settings(lake).key());
  }

  List<String> names() {
    return schema.getFields().stream().map(Field::getName).toList();
  }

  List<Field> keyFields() {
    return key.stream().map(schema::findField).toList();
  }

  /** It throws {@link DataException} unless the table is sure to take the record. */
  Change convert(SinkRecord record, Decoder decoder) {
    Object value = decoder.value(record);
    Object recordKey = key.isEmpty() ? null : parts(decoder.key(record));
    Debezium.Event event = null;
    // A table that has an event's own fields stores events as they are.
    if (Debezium.isEvent(record) && !(has("op") && has("after"))) {
      event = Debezium.read(record, Cells.members("the event", value));
      value = event.after();
      if (!(recordKey instanceof Map<?, ?> parts && parts.keySet().equals(Set.copyOf(key)))) {
        throw BadRecords.intolerable(
            record,
            "a change event needs a table whose key has the columns of the record's key. Give the"
                + " table its source's key, and set a key.converter that reads it");
      }
    }
    if (key.isEmpty()) {
      if (value == null) {
        throw new DataException("a tombstone needs a table with a key");
      }
      var given = Cells.members("the record's value", value);
      return new Change(this, Cells.convertMembers(schema.getFields(), given, false), false);
    }
    return value == null ? delete(record, recordKey, event) : upsert(value, recordKey, event);
  }

  private Change delete(SinkRecord record, Object recordKey, Debezium.Event event) {
    KeyForm form = KeyForm.of(recordKey);
    try {
      return new Change(this, keyCells(recordKey), true, Set.of(), false, form, event);
    } catch (DataException unfit) {
      throw form == KeyForm.ENCODED ? EncodedKey.refusal(record) : unfit;
    }
  }

  private boolean has(String column) {
    return schema.getFields().stream().anyMatch(it -> it.getName().equals(column));
  }

  private Change upsert(Object value, Object recordKey, Debezium.Event event) {
    Map<String, Object> given = Cells.members("the record's value", value);
    Set<String> unchanged =
        given.keySet().stream()
            .filter(it -> Debezium.isUnchanged(given.get(it)) && has(it))
            .collect(Collectors.toSet());
    given.keySet().removeAll(unchanged);
    for (String column : key) {
      given.computeIfAbsent(column, it -> fromKey(recordKey, it));
    }
    var cells = Cells.convertMembers(schema.getFields(), given, true);
    boolean hasOtherKey = recordKey != null && !isKeyOf(recordKey, cells);
    return new Change(this, cells, false, unchanged, hasOtherKey, KeyForm.of(recordKey), event);
  }

  /** Whether a tombstone with this key would delete this row. */
  private boolean isKeyOf(Object recordKey, Map<String, Object> row) {
    try {
      return row.entrySet().containsAll(keyCells(recordKey).entrySet());
    } catch (DataException unreadable) {
      return false;
    }
  }

  private Map<String, Object> keyCells(Object recordKey) {
    var given = new HashMap<String, Object>();
    key.forEach(it -> given.put(it, fromKey(recordKey, it)));
    return Cells.convertMembers(keyFields(), given, true);
  }

  /** A key that {@code StringConverter} has read may be a JSON object of the key's columns. */
  private Object parts(Object recordKey) {
    if (recordKey instanceof String text && text.stripLeading().startsWith("{")) {
      try {
        JsonNode root = WHOLE_TEXT.readTree(text);
        JsonNode object = root.has("schema") && root.has("payload") ? root.get("payload") : root;
        return key.stream().allMatch(object::has)
            ? Written.JSON.treeToValue(object, Map.class)
            : text;
      } catch (JsonProcessingException | NumberFormatException notJson) {
        return text;
      }
    }
    return recordKey instanceof Struct ? Cells.members("the record's key", recordKey) : recordKey;
  }

  private Object fromKey(Object given, String column) {
    Object value =
        given instanceof Map<?, ?> parts ? parts.get(column) : key.size() == 1 ? given : null;
    if (value == null) {
      throw new DataException("the record has no value for the key \"" + column + "\"");
    }
    // Keys are often read by StringConverter.
    boolean isDigits = value instanceof String text && text.matches("-?\\d{1,20}");
    return isDigits && schema.findField(column).getType() instanceof ArrowType.Int
        ? new BigDecimal((String) value)
        : value;
  }
}
