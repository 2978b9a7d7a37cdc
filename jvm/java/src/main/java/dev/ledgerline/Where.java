package dev.ledgerline;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A condition that compares columns with constants. It means what it would in SQL, and skips files.
 *
 * <p>A constant is a boolean, a number, a string, a {@code byte[]}, a {@link UUID}, a {@link
 * LocalDate}, a {@link LocalTime}, a {@link LocalDateTime}, an {@link Instant} or a {@link
 * Duration}. It must fit its column as it would in an append.
 */
public final class Where implements Serializable {
  private static final long serialVersionUID = 1L;

  @SuppressWarnings("serial") // Maps, lists and plain values.
  private final Object given;

  private Where(String kind, Object arguments) {
    given = Map.of(kind, arguments);
  }

  /** All of these hold. */
  public static Where and(Where... parts) {
    return new Where("and", List.of(parts));
  }

  /** Any of these holds. */
  public static Where or(Where... parts) {
    return new Where("or", List.of(parts));
  }

  /** This is false. A comparison with a null is neither true nor false. */
  public static Where not(Where inner) {
    return new Where("not", inner);
  }

  /** The column is null. */
  public static Where isNull(String column) {
    return new Where("is_null", column);
  }

  /** The column equals a constant. */
  public static Where equal(String column, Object value) {
    return in(column, Collections.singleton(value));
  }

  /** The column equals one of these. */
  public static Where in(String column, Collection<?> values) {
    return new Where("in", List.of(column, values.stream().map(Where::constant).toList()));
  }

  /** The column is less than a constant. */
  public static Where less(String column, Object value) {
    return compare(column, "less", value);
  }

  /** The column is at most a constant. */
  public static Where lessOrEqual(String column, Object value) {
    return compare(column, "less_or_equal", value);
  }

  /** The column is greater than a constant. */
  public static Where greater(String column, Object value) {
    return compare(column, "greater", value);
  }

  /** The column is at least a constant. */
  public static Where greaterOrEqual(String column, Object value) {
    return compare(column, "greater_or_equal", value);
  }

  /** The column's text begins with this. */
  public static Where startsWith(String column, String prefix) {
    return new Where("starts_with", List.of(column, prefix));
  }

  private static Where compare(String column, String how, Object value) {
    return new Where("compare", List.of(column, how, constant(value)));
  }

  private static Object constant(Object value) {
    if (value instanceof Boolean) {
      return Map.of("boolean", value);
    } else if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return Map.of("whole", value);
    } else if (value instanceof Double || value instanceof Float) {
      return Map.of("float_bits", Double.doubleToLongBits(((Number) value).doubleValue()));
    } else if (value instanceof BigInteger it) {
      return constant(new BigDecimal(it));
    } else if (value instanceof BigDecimal it) {
      BigDecimal plain = it.setScale(Math.max(it.scale(), 0));
      return Map.of("decimal", List.of(plain.unscaledValue().toString(), plain.scale()));
    } else if (value instanceof String || value instanceof UUID) {
      return Map.of("text", value.toString());
    } else if (value instanceof byte[] it) {
      return Map.of("bytes", it.clone());
    }
    return time(value);
  }

  private static Object time(Object value) {
    if (value instanceof LocalDate it) {
      return Map.of("date", it.toEpochDay());
    } else if (value instanceof LocalTime it) {
      return Map.of("time", it.toNanoOfDay());
    } else if (value instanceof LocalDateTime it) {
      return Map.of("local_time", List.of(it.toEpochSecond(ZoneOffset.UTC), it.getNano()));
    } else if (value instanceof Instant it) {
      return Map.of("instant", List.of(it.getEpochSecond(), it.getNano()));
    } else if (value instanceof Duration it) {
      return Map.of("duration", List.of(it.getSeconds(), it.getNano()));
    }
    String kind = value == null ? "null: use isNull" : "a " + value.getClass().getName();
    throw new InvalidInputException("a column cannot be compared with " + kind);
  }

  /** The same for conditions that were built alike. */
  @Override
  public String toString() {
    return Call.JSON.valueToTree(given).toString();
  }

  @JsonValue
  Object given() {
    return given;
  }
}
