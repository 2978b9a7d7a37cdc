package dev.ledgerline.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;

/**
 * Which fields of a stream's rows are written.
 *
 * @param written their places in a row
 * @param key the places of the table's key, if it has one
 */
record Layout(RowType type, List<Integer> written, List<Integer> key) implements Serializable {
  /** Takes all the fields if {@code columns} is null. */
  static Layout of(RowType type, Set<String> columns, List<String> key) {
    List<String> names = type.getFieldNames();
    Stream<Integer> places =
        names.stream().filter(it -> columns == null || columns.contains(it)).map(names::indexOf);
    return new Layout(type, places.toList(), key.stream().map(names::indexOf).toList());
  }

  boolean isKeyed() {
    return !key.isEmpty();
  }

  Schema schema() {
    return new Schema(
        written.stream()
            .map(type.getFields()::get)
            .map(it -> FlinkTypes.toArrow(it.getName(), it.getType()))
            .toList());
  }

  /** Whether it writes every column of a table, and every field of a struct. */
  boolean covers(Schema table) {
    return covers(schema().getFields(), table.getFields());
  }

  private static boolean covers(List<Field> given, List<Field> wanted) {
    return wanted.stream().allMatch(field -> given.stream().anyMatch(it -> covers(it, field)));
  }

  private static boolean covers(Field given, Field wanted) {
    return given.getName().equals(wanted.getName())
        && (!(wanted.getType() instanceof ArrowType.Struct)
            || covers(given.getChildren(), wanted.getChildren()));
  }

  /** A getter of a NOT NULL type would not look for a null, which the table must get to refuse. */
  List<RowData.FieldGetter> getters(List<Integer> places) {
    return places.stream()
        .map(at -> RowData.createFieldGetter(type.getTypeAt(at).copy(true), at))
        .toList();
  }
}
