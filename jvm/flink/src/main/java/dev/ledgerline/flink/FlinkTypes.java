package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.ArrayType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.MapType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Flink's types and Arrow's. The core casts a value to its column's type, if nothing is lost. */
final class FlinkTypes {
  private FlinkTypes() {}

  static Field toArrow(String name, LogicalType type) {
    List<Field> parts = List.of();
    if (type instanceof ArrayType array) {
      parts = List.of(toArrow("item", array.getElementType()));
    } else if (type instanceof RowType row) {
      parts = row.getFields().stream().map(it -> toArrow(it.getName(), it.getType())).toList();
    } else if (type instanceof MapType map) {
      var pair =
          List.of(
              toArrow("key", map.getKeyType().copy(false)), toArrow("value", map.getValueType()));
      parts = List.of(new Field("entries", FieldType.notNullable(new ArrowType.Struct()), pair));
    }
    return new Field(name, new FieldType(type.isNullable(), arrowType(name, type), null), parts);
  }

  private static ArrowType arrowType(String name, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN -> new ArrowType.Bool();
      case TINYINT -> new ArrowType.Int(8, true);
      case SMALLINT -> new ArrowType.Int(16, true);
      case INTEGER -> new ArrowType.Int(32, true);
      case BIGINT -> new ArrowType.Int(64, true);
      case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case DECIMAL ->
          new ArrowType.Decimal(
              LogicalTypeChecks.getPrecision(type), LogicalTypeChecks.getScale(type), 128);
      case CHAR, VARCHAR -> new ArrowType.Utf8();
      case BINARY, VARBINARY -> new ArrowType.Binary();
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case TIME_WITHOUT_TIME_ZONE -> new ArrowType.Time(TimeUnit.MILLISECOND, 32);
      case TIMESTAMP_WITHOUT_TIME_ZONE -> new ArrowType.Timestamp(unit(type), null);
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> new ArrowType.Timestamp(unit(type), "UTC");
      case INTERVAL_DAY_TIME -> new ArrowType.Duration(TimeUnit.MILLISECOND);
      case ARRAY -> new ArrowType.List();
      case ROW -> new ArrowType.Struct();
      case MAP -> new ArrowType.Map(false);
      default ->
          throw new InvalidInputException(
              "\""
                  + name
                  + "\" has the type "
                  + type.asSummaryString()
                  + ", which tables cannot hold: cast it");
    };
  }

  private static TimeUnit unit(LogicalType timestamp) {
    int digits = LogicalTypeChecks.getPrecision(timestamp);
    return digits <= 3
        ? TimeUnit.MILLISECOND
        : digits <= 6 ? TimeUnit.MICROSECOND : TimeUnit.NANOSECOND;
  }

  /** The type in which Flink gives a column its values. */
  static DataType toFlink(Field field) {
    DataType type = flinkType(field, field.getChildren());
    return field.isNullable() ? type : type.notNull();
  }

  private static DataType flinkType(Field field, List<Field> parts) {
    ArrowType type = field.getType();
    return switch (type.getTypeID()) {
      case Bool -> DataTypes.BOOLEAN();
      case Int -> whole((ArrowType.Int) type);
      case FloatingPoint ->
          ((ArrowType.FloatingPoint) type).getPrecision() == FloatingPointPrecision.DOUBLE
              ? DataTypes.DOUBLE()
              : DataTypes.FLOAT();
      case Decimal ->
          DataTypes.DECIMAL(
              ((ArrowType.Decimal) type).getPrecision(), ((ArrowType.Decimal) type).getScale());
      case Utf8 -> DataTypes.STRING();
      case Binary -> DataTypes.BYTES();
      // Flink has no UUID, and the core takes its text. Flink would cut or pad a BINARY(n) to fit.
      case FixedSizeBinary -> isUuid(field) ? DataTypes.STRING() : DataTypes.BYTES();
      case Date -> DataTypes.DATE();
      case Time -> DataTypes.TIME(Math.min(3, digits(((ArrowType.Time) type).getUnit())));
      case Timestamp -> timestamp((ArrowType.Timestamp) type);
      case Duration -> DataTypes.INTERVAL(DataTypes.SECOND(3));
      case List, FixedSizeList -> DataTypes.ARRAY(toFlink(parts.get(0)));
      case Struct ->
          DataTypes.ROW(
              parts.stream().map(it -> DataTypes.FIELD(it.getName(), toFlink(it))).toList());
      case Map ->
          DataTypes.MAP(
              toFlink(parts.get(0).getChildren().get(0)).nullable(),
              toFlink(parts.get(0).getChildren().get(1)));
      default ->
          throw new InvalidInputException(
              "\"" + field.getName() + "\" has the type " + type + ", which Flink lacks");
    };
  }

  static boolean isUuid(Field field) {
    return field.getMetadata().containsValue("arrow.uuid");
  }

  private static DataType whole(ArrowType.Int type) {
    return switch (type.getIsSigned() ? type.getBitWidth() : 2 * type.getBitWidth()) {
      case 8 -> DataTypes.TINYINT();
      case 16 -> DataTypes.SMALLINT();
      case 32 -> DataTypes.INT();
      case 64 -> DataTypes.BIGINT();
      default -> DataTypes.DECIMAL(20, 0);
    };
  }

  private static DataType timestamp(ArrowType.Timestamp type) {
    int digits = digits(type.getUnit());
    return type.getTimezone() == null
        ? DataTypes.TIMESTAMP(digits)
        : DataTypes.TIMESTAMP_LTZ(digits);
  }

  static int digits(TimeUnit unit) {
    return 3 * unit.ordinal();
  }
}
