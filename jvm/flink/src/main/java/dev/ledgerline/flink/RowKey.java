package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.RowType;

/** Takes the key from a stream's rows, in one spelling for all that the table takes for one key. */
record RowKey(RowType type, List<RowData.FieldGetter> getters) implements Serializable {
  private static final Pattern UUID =
      Pattern.compile("^(?:urn:uuid:|\\{)?(\\w{8})-?(\\w{4})-?(\\w{4})-?(\\w{4})-?(\\w{12})}?$");

  static RowKey of(Layout layout, Schema table) {
    var type =
        new RowType(
            layout.key().stream()
                .map(layout.type().getFields()::get)
                .map(it -> new RowType.RowField(it.getName(), it.getType().copy(true)))
                .toList());
    var getters = new ArrayList<>(layout.getters(layout.key()));
    for (int at = 0; at < getters.size(); at++) {
      Field column = table.findField(type.getFieldNames().get(at));
      if (!isText(type.getTypeAt(at))) {
        continue;
      } else if (FlinkTypes.isUuid(column)) {
        RowData.FieldGetter text = getters.get(at);
        getters.set(at, row -> uuid(text.getFieldOrNull(row)));
      } else if (!isText(FlinkTypes.toFlink(column).getLogicalType())) {
        throw new InvalidInputException(
            "the key \""
                + column.getName()
                + "\" is given as text, which can spell one key in several ways: cast it to "
                + FlinkTypes.toFlink(column).nullable());
      }
    }
    return new RowKey(type, getters);
  }

  private static boolean isText(LogicalType type) {
    return type.is(LogicalTypeFamily.CHARACTER_STRING);
  }

  private static StringData uuid(Object text) {
    return text == null
        ? null
        : StringData.fromString(
            UUID.matcher(text.toString().toLowerCase(Locale.ROOT)).replaceFirst("$1-$2-$3-$4-$5"));
  }

  private Object[] values(RowData row) {
    return getters.stream().map(it -> it.getFieldOrNull(row)).toArray();
  }

  /** A row of {@link #type}. */
  RowData from(RowData row) {
    return GenericRowData.of(values(row));
  }

  int hash(RowData row) {
    return Arrays.deepHashCode(values(row));
  }
}
