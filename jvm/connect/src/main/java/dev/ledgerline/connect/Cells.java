package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FixedSizeBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;

/**
 * Connect's values, on their way into vectors.
 *
 * <p>The core would refuse a whole batch for one value, and Connect must be told which record is
 * bad. So each value is first converted to a <i>cell</i> of its column's own type, which cannot
 * fail to be written: a {@code Long} of the bits of a number or a time, a {@code BigDecimal}, a
 * {@code Boolean}, a {@code ByteBuffer}, or a list or a map of cells.
 */
final class Cells {
  private static final long DAY_SECONDS = 86_400;

  private Cells() {}

  /** The fields of a struct, or of an object that came without a schema. */
  static Map<String, Object> members(String what, Object value) {
    var members = new HashMap<String, Object>();
    if (value instanceof Struct struct) {
      for (var field : struct.schema().fields()) {
        // Only a field that cannot be null means its default when it is unset.
        members.put(
            field.name(),
            field.schema().isOptional()
                ? struct.getWithoutDefault(field.name())
                : struct.get(field));
      }
    } else if (value instanceof Map<?, ?> map) {
      map.forEach((name, member) -> members.put(String.valueOf(name), member));
    } else if (value instanceof LogicalValue it) {
      return members(what, it.plain());
    } else {
      throw new DataException(what + " must be a struct or a map, not " + kind(value));
    }
    return members;
  }

  /**
   * The cells of a row or a struct.
   *
   * @param keeps whether a field that is left out keeps its old value, and so may be a required one
   */
  static Map<String, Object> convertMembers(
      List<Field> fields, Map<String, Object> given, boolean keeps) {
    var cells = new HashMap<String, Object>();
    for (Field field : fields) {
      if (given.containsKey(field.getName()) || !(keeps || field.isNullable())) {
        cells.put(field.getName(), convert(field, given.get(field.getName()), keeps));
      }
    }
    for (String name : given.keySet()) {
      if (!cells.containsKey(name)) {
        throw new DataException("the table has no column or field \"" + name + "\"");
      }
    }
    return cells;
  }

  private static Object convert(Field field, Object value, boolean keeps) {
    if (value == null && !field.isNullable()) {
      throw new DataException("\"" + field.getName() + "\" cannot be null");
    }
    try {
      Object plain = value instanceof LogicalValue it ? it.as(field.getType()) : value;
      return value == null ? null : cell(field, field.getType(), plain, keeps);
    } catch (ClassCastException
        | ArithmeticException
        | IllegalArgumentException
        | DateTimeException error) {
      // The cause might show the value, which Connect logs only if it is asked to.
      throw new DataException(
          "\""
              + field.getName()
              + "\" is "
              + field.getType()
              + ", which cannot hold this "
              + kind(value));
    }
  }

  private static String kind(Object value) {
    if (value instanceof LogicalValue it) {
      return it.name();
    }
    return value instanceof JsonNumbers.Changed
        ? "number, of which the converter has lost digits: send it as text to a decimal column"
            + ", or with a schema whose type holds it"
        : value.getClass().getSimpleName();
  }

  private static Object cell(Field field, ArrowType type, Object value, boolean keeps) {
    return switch (type.getTypeID()) {
      case Bool -> Boolean.class.cast(value);
      case Int -> whole((ArrowType.Int) type, exact(value).toBigIntegerExact());
      case FloatingPoint -> floatBits((ArrowType.FloatingPoint) type, rounded(value));
      case Decimal ->
          decimal(
              (ArrowType.Decimal) type,
              value instanceof String text ? new BigDecimal(text) : exact(value));
      case Utf8 -> text((String) value);
      case Binary -> bytes(value);
      case FixedSizeBinary -> fixedBytes(field, value);
      case Date ->
          (long)
              Math.toIntExact(
                  value instanceof Date date
                      ? days(date.getTime())
                      : LocalDate.parse((String) value).toEpochDay());
      case Time ->
          time(
              (ArrowType.Time) type,
              value instanceof Date date
                  ? LocalTime.ofNanoOfDay(Math.multiplyExact(date.getTime(), 1_000_000))
                  : LocalTime.parse((String) value));
      case Timestamp -> timestamp((ArrowType.Timestamp) type, value);
      case Duration -> count(Duration.parse((String) value), ((ArrowType.Duration) type).getUnit());
      case List, FixedSizeList -> items(field, (Collection<?>) value);
      case Struct ->
          convertMembers(field.getChildren(), members("\"" + field.getName() + "\"", value), keeps);
      case Map ->
          ((Map<?, ?>) value)
              .entrySet().stream().map(it -> entry(field.getChildren().get(0), it)).toList();
      default -> throw new IllegalArgumentException();
    };
  }

  static void require(boolean condition) {
    if (!condition) {
      throw new IllegalArgumentException();
    }
  }

  private static double rounded(Object value) {
    if (value instanceof JsonNumbers.Changed it) {
      require(it.rounded() != null);
      return it.rounded();
    }
    return ((Number) value).doubleValue();
  }

  private static BigDecimal exact(Object value) {
    if (value instanceof Double near) {
      BigDecimal written = JsonNumbers.asWritten(near);
      require(written.doubleValue() == near);
      return written;
    }
    return value instanceof BigDecimal decimal
        ? decimal
        : new BigDecimal(((Number) value).toString());
  }

  private static long whole(ArrowType.Int type, BigInteger value) {
    require(
        type.getIsSigned()
            ? value.bitLength() < type.getBitWidth()
            : value.signum() >= 0 && value.bitLength() <= type.getBitWidth());
    return value.longValue();
  }

  /** JSON has only one kind of fraction, so a float is rounded. */
  private static long floatBits(ArrowType.FloatingPoint type, double value) {
    if (type.getPrecision() == FloatingPointPrecision.DOUBLE) {
      return Double.doubleToLongBits(value);
    }
    require(Float.isInfinite((float) value) == Double.isInfinite(value));
    return Float.floatToIntBits((float) value);
  }

  private static BigDecimal decimal(ArrowType.Decimal type, BigDecimal value) {
    // To rescale 1e999999999 would take minutes.
    require(Math.abs((long) value.scale()) < 1000);
    BigDecimal scaled = value.setScale(type.getScale(), RoundingMode.UNNECESSARY);
    require(scaled.precision() <= type.getPrecision());
    return scaled;
  }

  private static ByteBuffer text(String value) {
    require(value.codePoints().noneMatch(it -> Character.getType(it) == Character.SURROGATE));
    return ByteBuffer.wrap(value.getBytes(UTF_8));
  }

  static ByteBuffer bytes(Object value) {
    ByteBuffer given =
        value instanceof byte[] array ? ByteBuffer.wrap(array) : ((ByteBuffer) value).duplicate();
    return ByteBuffer.allocate(given.remaining()).put(given).flip();
  }

  private static ByteBuffer fixedBytes(Field field, Object value) {
    if (value instanceof String text && field.getMetadata().containsValue("arrow.uuid")) {
      UUID uuid = UUID.fromString(text);
      require(uuid.toString().equalsIgnoreCase(text));
      return ByteBuffer.allocate(16)
          .putLong(uuid.getMostSignificantBits())
          .putLong(uuid.getLeastSignificantBits())
          .flip();
    }
    ByteBuffer bytes = bytes(value);
    require(bytes.remaining() == ((ArrowType.FixedSizeBinary) field.getType()).getByteWidth());
    return bytes;
  }

  private static long days(long millis) {
    require(millis % (DAY_SECONDS * 1000) == 0);
    return millis / (DAY_SECONDS * 1000);
  }

  private static long time(ArrowType.Time type, LocalTime time) {
    return count(Duration.ofNanos(time.toNanoOfDay()), type.getUnit());
  }

  /** A bare number is refused, since it does not say its unit. */
  private static long timestamp(ArrowType.Timestamp type, Object value) {
    Instant time;
    if (value instanceof Date date) {
      time = date.toInstant();
    } else if (type.getTimezone() == null) {
      time = LocalDateTime.parse((String) value).toInstant(ZoneOffset.UTC);
    } else {
      time = OffsetDateTime.parse((String) value).toInstant();
    }
    // Files hold microseconds at the coarsest.
    Math.multiplyExact(time.getEpochSecond(), 1_000_000);
    return count(Duration.ofSeconds(time.getEpochSecond(), time.getNano()), type.getUnit());
  }

  private static long count(Duration span, TimeUnit unit) {
    BigDecimal seconds =
        BigDecimal.valueOf(span.getSeconds()).add(BigDecimal.valueOf(span.getNano(), 9));
    return seconds.movePointRight(3 * unit.ordinal()).longValueExact();
  }

  private static List<Object> items(Field list, Collection<?> items) {
    require(
        !(list.getType() instanceof ArrowType.FixedSizeList fixed)
            || fixed.getListSize() == items.size());
    return items.stream().map(it -> convert(list.getChildren().get(0), it, false)).toList();
  }

  private static Map<String, Object> entry(Field entries, Map.Entry<?, ?> entry) {
    var pair = new HashMap<String, Object>();
    pair.put(entries.getChildren().get(0).getName(), entry.getKey());
    pair.put(entries.getChildren().get(1).getName(), entry.getValue());
    return convertMembers(entries.getChildren(), pair, false);
  }

  /** A batch of these rows, for the caller to close. */
  static VectorSchemaRoot batch(
      List<Field> fields, Stream<Map<String, Object>> rows, BufferAllocator allocator) {
    var batch = VectorSchemaRoot.create(new Schema(fields), allocator);
    int count = 0;
    for (var each = rows.iterator(); each.hasNext(); count++) {
      writeMembers(batch.getFieldVectors(), count, each.next());
    }
    batch.setRowCount(count);
    return batch;
  }

  private static void writeMembers(List<FieldVector> vectors, int at, Map<?, ?> cells) {
    vectors.forEach(vector -> write(vector, at, cells.get(vector.getName())));
  }

  private static void write(FieldVector vector, int at, Object cell) {
    if (cell instanceof Long bits) {
      var fixed = (BaseFixedWidthVector) vector;
      fixed.setIndexDefined(at);
      for (int part = 0; part < fixed.getTypeWidth(); part++) {
        fixed
            .getDataBuffer()
            .setByte((long) at * fixed.getTypeWidth() + part, (byte) (bits >> 8 * part));
      }
    } else if (cell instanceof Boolean truth) {
      ((BitVector) vector).setSafe(at, truth ? 1 : 0);
    } else if (cell instanceof BigDecimal decimal) {
      ((DecimalVector) vector).setSafe(at, decimal);
    } else if (cell instanceof ByteBuffer bytes && vector instanceof FixedSizeBinaryVector fixed) {
      fixed.setSafe(at, bytes.array());
    } else if (cell instanceof ByteBuffer bytes) {
      ((BaseVariableWidthVector) vector).setSafe(at, bytes.array());
    } else if (cell instanceof Map<?, ?> members) {
      ((StructVector) vector).setIndexDefined(at);
      writeMembers(vector.getChildrenFromFields(), at, members);
    } else if (cell instanceof List<?> items) {
      writeItems(vector, at, items);
    }
  }

  private static void writeItems(FieldVector vector, int at, List<?> items) {
    int next =
        vector instanceof ListVector list
            ? list.startNewValue(at)
            : ((FixedSizeListVector) vector).startNewValue(at);
    for (Object item : items) {
      write(vector.getChildrenFromFields().get(0), next++, item);
    }
    if (vector instanceof ListVector list) {
      list.endValue(at, items.size());
    }
  }
}
