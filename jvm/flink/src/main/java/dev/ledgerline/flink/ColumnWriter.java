package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.DurationVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.ArrayType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.MapType;
import org.apache.flink.table.types.logical.RowType;

/** Puts Flink's values in a vector. A place that it is never given stays null. */
interface ColumnWriter {
  /** Sets a value that is not null, and gives about how many bytes it takes. */
  long set(int at, Object value);

  default long setOrSkip(int at, Object value) {
    return value == null ? 0 : set(at, value);
  }

  /** For a vector of the field that {@link FlinkTypes#toArrow} gives. */
  static ColumnWriter of(FieldVector vector, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN -> fixed((at, it) -> ((BitVector) vector).setSafe(at, (Boolean) it ? 1 : 0));
      case TINYINT -> fixed((at, it) -> ((TinyIntVector) vector).setSafe(at, (byte) it));
      case SMALLINT -> fixed((at, it) -> ((SmallIntVector) vector).setSafe(at, (short) it));
      case INTEGER -> fixed((at, it) -> ((IntVector) vector).setSafe(at, (int) it));
      case BIGINT -> fixed((at, it) -> ((BigIntVector) vector).setSafe(at, (long) it));
      case FLOAT -> fixed((at, it) -> ((Float4Vector) vector).setSafe(at, (float) it));
      case DOUBLE -> fixed((at, it) -> ((Float8Vector) vector).setSafe(at, (double) it));
      case DECIMAL ->
          fixed(
              (at, it) -> ((DecimalVector) vector).setSafe(at, ((DecimalData) it).toBigDecimal()));
      case DATE -> fixed((at, it) -> ((DateDayVector) vector).setSafe(at, (int) it));
      case TIME_WITHOUT_TIME_ZONE ->
          fixed((at, it) -> ((TimeMilliVector) vector).setSafe(at, (int) it));
      case INTERVAL_DAY_TIME -> fixed((at, it) -> ((DurationVector) vector).setSafe(at, (long) it));
      case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
          timestamps((TimeStampVector) vector);
      case CHAR, VARCHAR -> bytes(vector, it -> ((StringData) it).toBytes());
      case BINARY, VARBINARY -> bytes(vector, it -> (byte[]) it);
      case ARRAY -> arrays((ListVector) vector, ((ArrayType) type).getElementType());
      case MAP -> maps((MapVector) vector, (MapType) type);
      case ROW -> rows((StructVector) vector, (RowType) type);
      default -> throw new IllegalArgumentException(type.asSummaryString());
    };
  }

  /** Sets a value of a fixed length. */
  interface Setter {
    void set(int at, Object value);
  }

  private static ColumnWriter fixed(Setter setter) {
    return (at, value) -> {
      setter.set(at, value);
      return Long.BYTES;
    };
  }

  private static ColumnWriter timestamps(TimeStampVector vector) {
    int digits = FlinkTypes.digits(((ArrowType.Timestamp) vector.getField().getType()).getUnit());
    long perMilli = (long) Math.pow(10, digits - 3);
    return fixed(
        (at, value) -> {
          var time = (TimestampData) value;
          try {
            long whole = Math.multiplyExact(time.getMillisecond(), perMilli);
            vector.setSafe(
                at, Math.addExact(whole, time.getNanoOfMillisecond() * perMilli / 1_000_000));
          } catch (ArithmeticException error) {
            throw new InvalidInputException(
                "\""
                    + vector.getName()
                    + "\" cannot hold "
                    + time
                    + " with "
                    + digits
                    + " digits of a second");
          }
        });
  }

  private static ColumnWriter bytes(FieldVector vector, Function<Object, byte[]> encode) {
    return (at, value) -> {
      byte[] bytes = encode.apply(value);
      ((BaseVariableWidthVector) vector).setSafe(at, bytes);
      return bytes.length;
    };
  }

  private static ColumnWriter arrays(ListVector vector, LogicalType item) {
    ColumnWriter items = elements(vector.getDataVector(), item);
    return (at, value) -> {
      long bytes = items.set(vector.startNewValue(at), value);
      vector.endValue(at, ((ArrayData) value).size());
      return bytes;
    };
  }

  private static ColumnWriter maps(MapVector vector, MapType type) {
    var entries = (StructVector) vector.getDataVector();
    ColumnWriter keys = elements(entries.getChildrenFromFields().get(0), type.getKeyType());
    ColumnWriter values = elements(entries.getChildrenFromFields().get(1), type.getValueType());
    return (at, value) -> {
      var map = (MapData) value;
      int first = vector.startNewValue(at);
      IntStream.range(first, first + map.size()).forEach(entries::setIndexDefined);
      vector.endValue(at, map.size());
      return keys.set(first, map.keyArray()) + values.set(first, map.valueArray());
    };
  }

  /** Sets the elements of an array, from a place on. */
  private static ColumnWriter elements(FieldVector vector, LogicalType type) {
    ColumnWriter writer = of(vector, type);
    ArrayData.ElementGetter getter = ArrayData.createElementGetter(type.copy(true));
    return (first, value) -> {
      var array = (ArrayData) value;
      long bytes = array.size();
      for (int at = 0; at < array.size(); at++) {
        bytes += writer.setOrSkip(first + at, getter.getElementOrNull(array, at));
      }
      return bytes;
    };
  }

  private static ColumnWriter rows(StructVector vector, RowType type) {
    Layout all = Layout.of(type, null, List.of());
    ColumnWriter fields = fields(vector.getChildrenFromFields(), all, all.written());
    return (at, value) -> {
      vector.setIndexDefined(at);
      return fields.set(at, value);
    };
  }

  /**
   * Sets the fields of a row that lie at some places. The vectors are those of all written fields.
   */
  static ColumnWriter fields(List<FieldVector> vectors, Layout layout, List<Integer> places) {
    List<RowData.FieldGetter> getters = layout.getters(places);
    List<ColumnWriter> writers =
        places.stream()
            .map(at -> of(vectors.get(layout.written().indexOf(at)), layout.type().getTypeAt(at)))
            .toList();
    return (at, row) -> {
      long bytes = 0;
      for (int field = 0; field < getters.size(); field++) {
        bytes += writers.get(field).setOrSkip(at, getters.get(field).getFieldOrNull((RowData) row));
      }
      return bytes;
    };
  }
}
