package dev.ledgerline.connect;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * A value of one of Debezium's logical types, whose schema's name gives its meaning.
 *
 * @param plain the number, text or struct that carries it, which a column of that kind takes as is
 */
record LogicalValue(String name, Object plain) {
  private static final String TIME = "io.debezium.time.";
  private static final String DECIMAL = "io.debezium.data.VariableScaleDecimal";

  /** PostgreSQL's infinite timestamps, as Debezium gives them. */
  private static final Set<Instant> INFINITE =
      Set.of(Instant.ofEpochMilli(9223372036825200L), Instant.ofEpochMilli(-9223372036832400L));

  /** PostgreSQL's infinite dates come as days before this one, and no real date does. */
  private static final long FIRST_DAY = LocalDate.of(-5_000_000, 1, 1).toEpochDay();

  static Object of(String name, Object plain) {
    return name != null && (name.startsWith(TIME) || name.equals(DECIMAL))
        ? new LogicalValue(name, plain)
        : plain;
  }

  /** What {@link Cells} takes for a column of this type: ISO 8601 text for a date or a time. */
  Object as(ArrowType type) {
    if (name.equals(DECIMAL)) {
      boolean isNumber =
          type instanceof ArrowType.Decimal
              || type instanceof ArrowType.Int
              || type instanceof ArrowType.FloatingPoint;
      return isNumber
          ? decimal()
          : type instanceof ArrowType.Utf8 ? decimal().toPlainString() : plain;
    }
    String kind = name.substring(TIME.length());
    boolean isTemporal =
        switch (type.getTypeID()) {
          case Date, Time, Timestamp, Duration -> true;
          default -> false;
        };
    if (!isTemporal || plain instanceof JsonNumbers.Changed) {
      return plain;
    }
    return switch (kind) {
      case "Date" -> date(count());
      case "Time" -> time(ChronoUnit.MILLIS, type);
      case "MicroTime" -> time(ChronoUnit.MICROS, type);
      case "NanoTime" -> time(ChronoUnit.NANOS, type);
      case "Timestamp" -> timestamp(ChronoUnit.MILLIS);
      case "MicroTimestamp" -> timestamp(ChronoUnit.MICROS);
      case "NanoTimestamp" -> timestamp(ChronoUnit.NANOS);
      case "MicroDuration" -> Duration.of(count(), ChronoUnit.MICROS).toString();
      case "NanoDuration" -> Duration.ofNanos(count()).toString();
      case "IsoDate", "IsoTime", "ZonedTime" -> withoutZone();
      case "IsoTimestamp" ->
          type instanceof ArrowType.Timestamp it && it.getTimezone() == null
              ? withoutZone()
              : plain;
      default -> plain;
    };
  }

  boolean isTimeOfDay() {
    return name.endsWith("Time");
  }

  /** Whether it is a finite timestamp with no zone, and earlier than some time in UTC. */
  boolean isTimestampBefore(Instant limit) {
    if (!(plain instanceof Long count && name.endsWith("Timestamp"))) {
      return false;
    }
    ChronoUnit unit =
        switch (name.substring(TIME.length())) {
          case "Timestamp" -> ChronoUnit.MILLIS;
          case "MicroTimestamp" -> ChronoUnit.MICROS;
          default -> ChronoUnit.NANOS;
        };
    Instant time = Instant.EPOCH.plus(count, unit);
    return time.isBefore(limit) && !INFINITE.contains(time);
  }

  /** Debezium marks such text as UTC. */
  private String withoutZone() {
    return ((String) plain).replaceFirst("Z$", "");
  }

  private long count() {
    return plain instanceof Integer small ? small : (Long) plain;
  }

  private static String date(long day) {
    Cells.require(day >= FIRST_DAY);
    return LocalDate.ofEpochDay(day).toString();
  }

  /** MySQL's times may be negative or last for days, which only a duration holds. */
  private String time(ChronoUnit unit, ArrowType type) {
    Duration span = Duration.of(count(), unit);
    return type instanceof ArrowType.Duration
        ? span.toString()
        : LocalTime.ofNanoOfDay(span.toNanos()).toString();
  }

  private String timestamp(ChronoUnit unit) {
    Instant time = Instant.EPOCH.plus(count(), unit);
    Cells.require(!INFINITE.contains(time));
    return LocalDateTime.ofInstant(time, ZoneOffset.UTC).toString();
  }

  private BigDecimal decimal() {
    Map<String, Object> parts = Cells.members("a decimal", plain);
    Cells.require(parts.get("value") != null && parts.get("scale") != null);
    ByteBuffer digits = Cells.bytes(parts.get("value"));
    int scale = (Integer) parts.get("scale");
    // No database has a larger scale, and 1e999999999 would take minutes to write out.
    Cells.require(Math.abs((long) scale) < 1 << 14);
    return new BigDecimal(new BigInteger(digits.array()), scale);
  }
}
