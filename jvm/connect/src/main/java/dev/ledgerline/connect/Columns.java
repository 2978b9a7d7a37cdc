package dev.ledgerline.connect;

import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** A table's columns at one time, and what a record means for them. */
record Columns(Schema schema, List<String> key) {
  static Columns of(Lake lake, Destination destination) {
    return new Columns(destination.schema(lake), destination.settings(lake).key());
  }

  /** It throws {@link DataException} unless the table is sure to take the record. */
  Change convert(SinkRecord record, boolean isTransformed) {
    boolean deletes = record.value() == null;
    if (deletes && key.isEmpty()) {
      throw new DataException("a tombstone needs a table with a key");
    }
    var original = Worker.original(record);
    Object rawKey = original.map(it -> it.key()).orElse(null);
    Object rawValue = original.map(it -> it.value()).orElse(null);
    Object value = JsonNumbers.mark(record.value(), rawValue, record.valueSchema(), isTransformed);
    var given = new HashMap<>(deletes ? Map.of() : Cells.members("the record's value", value));
    for (String column : key) {
      if (given.get(column) == null) {
        Object parts = JsonNumbers.mark(record.key(), rawKey, record.keySchema(), isTransformed);
        if (isTransformed) {
          // The key may have been made from the value.
          parts = JsonNumbers.mark(parts, rawValue, record.valueSchema(), true);
        }
        given.put(column, fromKey(parts, schema.findField(column)));
      }
    }
    List<Field> wanted =
        schema.getFields().stream().filter(it -> !deletes || key.contains(it.getName())).toList();
    return new Change(this, Cells.convertMembers(wanted, given, !key.isEmpty()), deletes);
  }

  private Object fromKey(Object given, Field column) {
    boolean hasParts = given instanceof Struct || given instanceof Map;
    Object value =
        hasParts
            ? Cells.members("the record's key", given).get(column.getName())
            : key.size() == 1 ? given : null;
    if (value == null) {
      throw new DataException("the record has no value for the key \"" + column.getName() + "\"");
    }
    // Keys are often read by StringConverter.
    boolean isDigits = value instanceof String text && text.matches("-?\\d{1,20}");
    return isDigits && column.getType() instanceof ArrowType.Int
        ? new BigDecimal((String) value)
        : value;
  }
}
