package dev.ledgerline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.compare.VectorEqualsVisitor;
import org.apache.arrow.vector.complex.FixedSizeListVector;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every type of column comes back as it was written, or is refused by name. */
class TypesTest extends WithLake {
  private static final int ROWS = 70;

  private static Field field(String name, ArrowType type, Field... parts) {
    return new Field(name, FieldType.nullable(type), List.of(parts));
  }

  private static List<Field> fields() {
    var types =
        new ArrayList<ArrowType>(
            List.of(
                new ArrowType.Bool(),
                new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE),
                new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE),
                new ArrowType.Decimal(38, 2, 128),
                new ArrowType.Utf8(),
                new ArrowType.Binary(),
                new ArrowType.FixedSizeBinary(3),
                new ArrowType.Date(DateUnit.DAY)));
    for (int bits = 8; bits <= 64; bits *= 2) {
      types.addAll(List.of(new ArrowType.Int(bits, true), new ArrowType.Int(bits, false)));
    }
    for (TimeUnit unit : TimeUnit.values()) {
      types.add(new ArrowType.Time(unit, unit.compareTo(TimeUnit.MICROSECOND) < 0 ? 32 : 64));
      types.addAll(
          List.of(
              new ArrowType.Timestamp(unit, null),
              new ArrowType.Timestamp(unit, "Europe/Oslo"),
              new ArrowType.Duration(unit)));
    }
    var fields = new ArrayList<>(types.stream().map(type -> field(type.toString(), type)).toList());
    Field text = field("item", new ArrowType.Utf8());
    var pair =
        List.of(Field.notNullable("key", new ArrowType.Utf8()), field("value", Fixtures.LONG));
    var uuid = Map.of("ARROW:extension:name", "arrow.uuid");
    fields.addAll(
        List.of(
            new Field(
                "uuid", new FieldType(true, new ArrowType.FixedSizeBinary(16), null, uuid), null),
            field("list", new ArrowType.List(), text),
            field("fixed", new ArrowType.FixedSizeList(2), text),
            field(
                "struct",
                new ArrowType.Struct(),
                field("inner", new ArrowType.List(), field("item", new ArrowType.Bool()))),
            field(
                "map",
                new ArrowType.Map(false),
                new Field("entries", FieldType.notNullable(new ArrowType.Struct()), pair))));
    return fields;
  }

  /** Gives a row a value that depends on its number. */
  private static void fill(FieldVector vector, int row) {
    if (vector instanceof BitVector it) {
      it.setSafe(row, row % 2);
    } else if (vector instanceof BaseFixedWidthVector it) {
      it.setIndexDefined(row);
      it.getDataBuffer().setByte((long) row * it.getTypeWidth(), row);
    } else if (vector instanceof VarCharVector it) {
      it.setSafe(row, ("é" + row).getBytes(UTF_8));
    } else if (vector instanceof VarBinaryVector it) {
      it.setSafe(row, new byte[row]);
    } else if (vector instanceof StructVector it) {
      it.setIndexDefined(row);
      it.getChildrenFromFields().forEach(child -> fill(child, row));
    } else if (vector instanceof FixedSizeListVector it) {
      fill(it.getDataVector(), it.startNewValue(row));
    } else if (vector instanceof ListVector it) {
      fill(it.getDataVector(), it.startNewValue(row));
      it.endValue(row, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyTypeComesBack(boolean hasValues) throws Exception {
    var schema = new Schema(fields());
    Table table = lake.createTable("t", schema);
    try (var written = VectorSchemaRoot.create(schema, allocator)) {
      written.allocateNew();
      for (int row = 0; hasValues && row < ROWS; row += 1 + row % 3) {
        for (FieldVector vector : written.getFieldVectors()) {
          fill(vector, row);
        }
      }
      written.setRowCount(ROWS);
      table.append(Rows.of(written));
      try (ArrowReader reader = table.latest().scan().read(allocator)) {
        assertThat(reader.loadNextBatch()).isTrue();
        for (FieldVector read : reader.getVectorSchemaRoot().getFieldVectors()) {
          FieldVector given = written.getVector(read.getName());
          assertThat(read.getField().getType()).isEqualTo(given.getField().getType());
          assertThat(VectorEqualsVisitor.vectorEquals(read, given, null))
              .as("%s: %s", read.getName(), read)
              .isTrue();
          assertThat(read.getNullCount() < ROWS).isEqualTo(hasValues);
        }
      }
    }
    assertThat(table.schema().findField("uuid").getMetadata())
        .containsEntry("ARROW:extension:name", "arrow.uuid");
    if (hasValues) {
      checkConstants(table);
    }
  }

  private static void checkConstants(Table table) {
    Map<String, Object> constants =
        Map.of(
            "Int(64, false)", BigInteger.ONE,
            "Decimal(38, 2, 128)", new BigDecimal("0.010"),
            "FloatingPoint(SINGLE)", Float.MIN_VALUE,
            "Binary", new byte[1],
            "uuid", UUID.fromString("01000000-0000-0000-0000-000000000000"),
            "Date(DAY)", LocalDate.of(1970, 1, 2),
            "Time(SECOND, 32)", LocalTime.of(0, 0, 1),
            "Timestamp(MILLISECOND, null)", LocalDateTime.of(1970, 1, 1, 0, 0, 0, 1_000_000),
            "Timestamp(NANOSECOND, Europe/Oslo)", Instant.ofEpochSecond(0, 1),
            "Duration(SECOND)", Duration.ofSeconds(1));
    constants.forEach(
        (column, value) ->
            assertThat(table.latest().scan().where(Where.equal(column, value)).count())
                .as(column)
                .isOne());
  }

  @Test
  void theOthersAreRefusedByName() {
    var json = Map.of("ARROW:extension:name", "corvid.point");
    for (Field odd :
        List.of(
            field("odd", new ArrowType.Interval(IntervalUnit.YEAR_MONTH)),
            field("odd", new ArrowType.Decimal(50, 0, 256)),
            field("odd", new ArrowType.Null()),
            new Field("odd", new FieldType(true, new ArrowType.Binary(), null, json), null))) {
      assertThatThrownBy(() -> lake.createTable("t", new Schema(List.of(odd))))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("\"odd\" has the");
    }
  }
}
