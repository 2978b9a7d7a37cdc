package dev.ledgerline.spark;

import java.io.Serializable;
import java.math.BigInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.unsafe.types.UTF8String;

/** The values that a key's column can hold, among those of the wider type that Spark shows. */
interface KeyValues extends Predicate<Object>, Serializable {
  /** Tests Spark's internal values, which must not be null. */
  static KeyValues of(Field column) {
    ArrowType type = column.getType();
    if (SparkTypes.isUuid(column)) {
      Pattern uuid = Pattern.compile(Conditions.UUID_TEXT);
      return it -> uuid.matcher(it.toString()).matches();
    } else if (type instanceof ArrowType.FixedSizeBinary binary) {
      int width = binary.getByteWidth();
      return it -> ((byte[]) it).length == width;
    } else if (type instanceof ArrowType.Int whole && !whole.getIsSigned()) {
      return unsigned(whole.getBitWidth());
    } else if (type instanceof ArrowType.Timestamp time) {
      return micros(time.getUnit());
    } else if (type instanceof ArrowType.Duration time) {
      return micros(time.getUnit());
    } else if (type instanceof ArrowType.Time time) {
      KeyValues micros = micros(time.getUnit());
      return nanos -> micros.test((long) nanos / 1000);
    }
    return it -> !(it instanceof UTF8String text) || text.isValid();
  }

  private static KeyValues unsigned(int bits) {
    return it -> {
      BigInteger value =
          it instanceof Decimal wide
              ? wide.toJavaBigInteger()
              : BigInteger.valueOf(((Number) it).longValue());
      return value.signum() >= 0 && value.bitLength() <= bits;
    };
  }

  private static KeyValues micros(TimeUnit unit) {
    return switch (unit) {
      case SECOND -> it -> (long) it % 1_000_000 == 0;
      case MILLISECOND -> it -> (long) it % 1000 == 0;
      case MICROSECOND -> it -> true;
      case NANOSECOND ->
          it -> (long) it >= Long.MIN_VALUE / 1000 && (long) it <= Long.MAX_VALUE / 1000;
    };
  }
}
