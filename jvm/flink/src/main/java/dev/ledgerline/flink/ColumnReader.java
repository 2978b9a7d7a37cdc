package dev.ledgerline.flink;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericArrayData;
import org.apache.flink.table.data.GenericMapData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.ArrayType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.MapType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeUtils;

/** Takes Flink's values from a vector. They are copies, which outlive it. */
interface ColumnReader {
  Object get(int at);

  /** For a vector of the field that {@link FlinkTypes#toArrow} gives. */
  static ColumnReader of(FieldVector vector, LogicalType type) {
    ColumnReader values = values(vector, type);
    return at -> vector.isNull(at) ? null : values.get(at);
  }

  private static ColumnReader values(FieldVector vector, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, FLOAT, DOUBLE, DATE, BINARY, VARBINARY ->
          vector::getObject;
      case DECIMAL -> decimals((DecimalVector) vector);
      case TIME_WITHOUT_TIME_ZONE -> ((TimeMilliVector) vector)::get;
      case INTERVAL_DAY_TIME -> at -> DurationVector.get(vector.getDataBuffer(), at);
      case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
          timestamps((TimeStampVector) vector);
      case CHAR, VARCHAR -> at -> StringData.fromBytes(((VarCharVector) vector).get(at));
      case ARRAY -> arrays((ListVector) vector, ((ArrayType) type).getElementType());
      case MAP -> maps((MapVector) vector, (MapType) type);
      case ROW -> fields(vector.getChildrenFromFields(), (RowType) type);
      default -> throw new IllegalArgumentException(type.asSummaryString());
    };
  }

  private static ColumnReader decimals(DecimalVector vector) {
    return at ->
        DecimalData.fromBigDecimal(vector.getObject(at), vector.getPrecision(), vector.getScale());
  }

  private static ColumnReader timestamps(TimeStampVector vector) {
    int digits = FlinkTypes.digits(((ArrowType.Timestamp) vector.getField().getType()).getUnit());
    int perMilli = (int) Math.pow(10, digits - 3);
    return at ->
        TimestampData.fromEpochMillis(
            Math.floorDiv(vector.get(at), perMilli),
            Math.floorMod(vector.get(at), perMilli) * (1_000_000 / perMilli));
  }

  private static ColumnReader arrays(ListVector vector, LogicalType item) {
    ColumnReader items = of(vector.getDataVector(), item);
    // Flink casts the array itself to one of its elements' class.
    Class<?> kind = LogicalTypeUtils.toInternalConversionClass(item);
    IntFunction<Object[]> array = length -> (Object[]) Array.newInstance(kind, length);
    return at -> new GenericArrayData(places(vector, at).mapToObj(items::get).toArray(array));
  }

  private static ColumnReader maps(MapVector vector, MapType type) {
    List<FieldVector> pair = vector.getDataVector().getChildrenFromFields();
    ColumnReader keys = of(pair.get(0), type.getKeyType());
    ColumnReader values = of(pair.get(1), type.getValueType());
    return at -> {
      var map = new LinkedHashMap<Object, Object>();
      places(vector, at).forEach(entry -> map.put(keys.get(entry), values.get(entry)));
      return new GenericMapData(map);
    };
  }

  private static IntStream places(ListVector vector, int at) {
    return IntStream.range(vector.getElementStartIndex(at), vector.getElementEndIndex(at));
  }

  /** Makes rows of the first of these vectors. */
  static ColumnReader fields(List<FieldVector> vectors, RowType type) {
    var readers = new ColumnReader[type.getFieldCount()];
    Arrays.setAll(readers, field -> of(vectors.get(field), type.getTypeAt(field)));
    return at -> {
      var row = new GenericRowData(readers.length);
      for (int field = 0; field < readers.length; field++) {
        row.setField(field, readers[field].get(at));
      }
      return row;
    };
  }
}
