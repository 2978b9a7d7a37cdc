package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimeType;
import org.apache.spark.sql.util.ArrowUtils;

/** Spark's types and Arrow's. The core casts between those and a column's, if nothing is lost. */
final class SparkTypes {
  private SparkTypes() {}

  static Schema toArrow(StructType columns) {
    Stream.of(columns.fields()).forEach(it -> check(it.name(), it.dataType()));
    StructType plain = CharVarcharUtils.replaceCharVarcharWithStringInSchema(columns);
    return ArrowUtils.toArrowSchema(plain, "UTC", true, false);
  }

  private static void check(String column, DataType type) {
    if (type instanceof ArrayType array) {
      check(column, array.elementType());
    } else if (type instanceof MapType map) {
      check(column, map.keyType());
      check(column, map.valueType());
    } else if (type instanceof StructType struct) {
      Stream.of(struct.fields()).forEach(it -> check(column + "." + it.name(), it.dataType()));
    } else if (!(type instanceof NumericType
        || type instanceof BooleanType
        || type instanceof BinaryType
        || type instanceof DatetimeType
        || type instanceof DayTimeIntervalType
        || type instanceof StringType text && text.isUTF8BinaryCollation())) {
      throw new InvalidInputException(
          "\"%s\" has the type %s, which tables cannot hold: cast it"
              .formatted(column, type.sql()));
    }
  }

  static StructType toSpark(List<Field> fields, List<String> key) {
    var columns = new StructType();
    for (Field it : fields) {
      boolean isNullable = it.isNullable() && !key.contains(it.getName());
      columns = columns.add(it.getName(), toSpark(it), isNullable);
    }
    return columns;
  }

  private static DataType toSpark(Field field) {
    ArrowType type = field.getType();
    List<Field> parts = field.getChildren();
    return switch (type.getTypeID()) {
      case Int -> whole((ArrowType.Int) type);
      case FixedSizeBinary -> isUuid(field) ? DataTypes.StringType : DataTypes.BinaryType;
      case Time -> new TimeType(TimeType.MICROS_PRECISION());
      case Timestamp ->
          ((ArrowType.Timestamp) type).getTimezone() == null
              ? DataTypes.TimestampNTZType
              : DataTypes.TimestampType;
      case Duration -> DataTypes.createDayTimeIntervalType();
      case List, FixedSizeList -> new ArrayType(toSpark(parts.get(0)), parts.get(0).isNullable());
      case Struct -> toSpark(parts, List.of());
      case Map -> {
        List<Field> pair = parts.get(0).getChildren();
        yield new MapType(toSpark(pair.get(0)), toSpark(pair.get(1)), pair.get(1).isNullable());
      }
      default -> ArrowUtils.fromArrowType(type);
    };
  }

  static boolean isUuid(Field field) {
    return field.getMetadata().containsValue("arrow.uuid");
  }

  private static DataType whole(ArrowType.Int type) {
    int bits = type.getIsSigned() ? type.getBitWidth() : 2 * type.getBitWidth();
    return bits > Long.SIZE
        ? DataTypes.createDecimalType(20, 0)
        : ArrowUtils.fromArrowType(new ArrowType.Int(bits, true));
  }
}
