package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;

/** What Debezium's change events mean. */
final class Debezium {
  static final String TO_SEND_ALL =
      "Give the source's table REPLICA IDENTITY FULL, skip this record, and update the row again";

  /** It stands for a long value that an update did not change, and so the database did not send. */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final byte[] BYTES = PLACEHOLDER.getBytes(UTF_8);

  /** As text, as bytes with no schema, and as an hstore in JSON. */
  private static final Set<String> TEXTS =
      Set.of(
          PLACEHOLDER,
          Base64.getEncoder().encodeToString(BYTES),
          "{\"%s\":\"%s\"}".formatted(PLACEHOLDER, PLACEHOLDER));

  private static final String AS_UUID = UUID.nameUUIDFromBytes(BYTES).toString();

  private static final Set<Object> ITEMS_WITH_PLACEHOLDER =
      Set.of(
          Schema.Type.STRING,
          Schema.Type.BYTES,
          Schema.Type.INT32,
          Schema.Type.INT64,
          "io.debezium.data.Json",
          "io.debezium.data.Uuid",
          "io.debezium.time.Date");

  /** Of the times that a snapshot has moved to Java's old calendar, none is as late as this. */
  private static final Instant GREGORIAN = Instant.parse("1582-10-25T00:00:00Z");

  /**
   * A change of one row.
   *
   * @param transaction the id of PostgreSQL's transaction, or null
   * @param before null if the database did not send the old row
   * @param after null for a delete
   * @param row the schema of its rows
   */
  record Event(
      String op,
      Long transaction,
      Map<String, Object> before,
      Map<String, Object> after,
      Schema row) {
    /** Its columns, in the source's order. */
    List<String> fields() {
      return row.fields().stream().map(Field::name).toList();
    }
  }

  private Debezium() {}

  /** Whether a record is a change event that has not been unwrapped. */
  static boolean isEvent(SinkRecord record) {
    Schema schema = record.valueSchema();
    return record.value() != null
        && schema != null
        && schema.type() == Schema.Type.STRUCT
        && String.valueOf(schema.name()).endsWith(".Envelope")
        && schema.field("op") != null
        && schema.field("after") != null;
  }

  static Event read(SinkRecord record, Map<String, Object> event) {
    String op = String.valueOf(event.get("op"));
    Map<String, Object> after = rowOf(record, event);
    Schema row = record.valueSchema().field("after").schema();
    Map<?, ?> source = event.get("source") instanceof Map<?, ?> it ? it : Map.of();
    if (!"postgresql".equals(source.get("connector"))) {
      return new Event(op, null, null, after, row);
    }
    if (after != null) {
      after.forEach((name, value) -> requireIntact(name, value, op.equals("r")));
    }
    Object before = event.get("before");
    return new Event(
        op,
        source.get("txId") instanceof Long id ? id : null,
        before == null ? null : Cells.members("the event's old row", before),
        after,
        row);
  }

  /** Refuses the kinds of value that Debezium changes as it reads them from PostgreSQL. */
  private static void requireIntact(String column, Object value, boolean isSnapshot) {
    if (value instanceof List<?> items && !items.isEmpty()) {
      if (items.stream().allMatch(Objects::isNull)) {
        throw changed(column, "only nulls, which it sends for an array of several dimensions");
      } else if (items.stream()
          .anyMatch(it -> it instanceof LogicalValue time && time.isTimeOfDay())) {
        throw changed(column, "an array of times, of which it drops the microseconds");
      }
      items.forEach(it -> requireIntact(column, it, isSnapshot));
    } else if (isSnapshot && value instanceof LogicalValue it && it.isTimestampBefore(GREGORIAN)) {
      throw changed(column, "a timestamp before 1583, which a snapshot moves by days");
    }
  }

  private static DataException changed(String column, String what) {
    return new DataException(
        ("Debezium may have changed \"%s\", since it holds %s. Keep such values in another type,"
                + " such as text, or name the column in the source's column.exclude.list")
            .formatted(column, what));
  }

  /** The error for an event that lacks some of its table's columns. */
  static ConnectException lacks(SinkRecord record, List<String> columns) {
    return BadRecords.intolerable(
        record,
        ("the event lacks the columns %s, which would be left stale or null. PostgreSQL sends no"
                + " changes of a generated column, and Debezium none of a composite type. Drop such"
                + " a column from the table, and name it in the source's column.exclude.list. If"
                + " the source had no such column at this event, name it in %s")
            .formatted(columns, SinkConfig.UNSENT));
  }

  /** The row that an event leaves, or null if it deletes one. */
  private static Map<String, Object> rowOf(SinkRecord record, Map<String, Object> event) {
    return switch (String.valueOf(event.get("op"))) {
      case "r", "c" -> Cells.members("the event's new row", event.get("after"));
      case "u" -> updated(record, event);
      case "d" -> null;
      case "t" ->
          throw BadRecords.intolerable(
              record,
              "the source's table was truncated. Delete the rows that came from it. %sthe"
                      .formatted(Place.HOW_TO_SET)
                  + " partition's offset to %s. If the topic has other partitions, load the table"
                      .formatted(record.originalKafkaOffset() + 1)
                  + " from a new snapshot instead, since their records may be older or newer");
      default -> throw new DataException("the event's operation is unknown");
    };
  }

  /** With no old row to take it from, Debezium sends null for some unchanged values. */
  private static Map<String, Object> updated(SinkRecord record, Map<String, Object> event) {
    Map<String, Object> row = Cells.members("the event's new row", event.get("after"));
    if (event.get("before") == null) {
      for (Field field : record.valueSchema().field("after").schema().fields()) {
        if (row.get(field.name()) == null && lacksPlaceholder(field.schema())) {
          throw new DataException(
              "the null in \"%s\" may stand for a long value that the database did not send. %s"
                  .formatted(field.name(), TO_SEND_ALL));
        }
      }
    }
    return row;
  }

  private static boolean lacksPlaceholder(Schema schema) {
    if (schema.type() != Schema.Type.ARRAY) {
      return String.valueOf(schema.name()).startsWith("io.debezium.data.geometry.Geo");
    }
    Schema item = schema.valueSchema();
    return !ITEMS_WITH_PLACEHOLDER.contains(item.name() == null ? item.type() : item.name());
  }

  /** Whether a column's value is the placeholder, in the form that it has for that type. */
  static boolean isUnchanged(Object value) {
    if (value instanceof String text) {
      return text.length() < 100 && TEXTS.contains(text);
    } else if (value instanceof byte[] bytes) {
      return Arrays.equals(bytes, BYTES);
    } else if (value instanceof ByteBuffer bytes) {
      return bytes.equals(ByteBuffer.wrap(BYTES));
    } else if (value instanceof Map<?, ?> map) {
      return map.size() == 1 && PLACEHOLDER.equals(map.get(PLACEHOLDER));
    } else if (value instanceof List<?> items) {
      return items.size() == 1
          ? AS_UUID.equals(items.get(0)) || isUnchanged(items.get(0))
          : spellsPlaceholder(items);
    }
    return false;
  }

  /** An array of integers or dates has one item for each of the placeholder's bytes. */
  private static boolean spellsPlaceholder(List<?> items) {
    if (items.size() != BYTES.length) {
      return false;
    }
    for (int at = 0; at < BYTES.length; at++) {
      Object item = items.get(at) instanceof LogicalValue it ? it.plain() : items.get(at);
      if (!(item instanceof Number number && number.doubleValue() == BYTES[at])) {
        return false;
      }
    }
    return true;
  }
}
