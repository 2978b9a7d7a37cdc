package dev.ledgerline.flink;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.data.utils.ProjectedRowData;
import org.apache.flink.table.runtime.generated.GeneratedRecordComparator;
import org.apache.flink.table.runtime.generated.RecordComparator;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.FlinkRuntimeException;

/**
 * The order of a Top-1 of updates, in which an update of the first row comes ahead of that row.
 * Flink compares only their sort keys, and passes over a tie.
 */
final class FirstRowOrder extends GeneratedRecordComparator {
  private static final long serialVersionUID = 1L;
  private static final String ORDER = "generatedSortKeyComparator";
  private static final String SORT_KEY = "sortKeySelector";
  private static final KeySelector<RowData, RowData> WHOLE = row -> row;

  /** It names the fields of the input's key. */
  private static final Pattern STRATEGY =
      Pattern.compile("strategy=\\[UpdateFastStrategy\\[([\\d,]*)]");

  private final GeneratedRecordComparator planned;
  private final KeySelector<RowData, RowData> sortKey;
  private final int[] key;
  private final RowDataSerializer keySerializer;

  @SuppressWarnings("unchecked")
  private FirstRowOrder(Object top, int[] key) {
    super("", "", new Object[0]);
    this.key = key;
    planned = (GeneratedRecordComparator) Operators.read(top, ORDER);
    sortKey = (KeySelector<RowData, RowData>) Operators.read(top, SORT_KEY);
    RowType type = ((InternalTypeInfo<?>) Operators.read(top, "inputRowType")).toRowType();
    keySerializer =
        new RowDataSerializer(
            Arrays.stream(key).mapToObj(type::getTypeAt).toArray(LogicalType[]::new));
  }

  /** Gives it to a step for which {@link Ranks#keepsOneRow} holds, if its input has updates. */
  static void giveTo(Step step) {
    Object top = Operators.function(Operators.operator(step));
    Matcher strategy = STRATEGY.matcher(step.description());
    if (strategy.find() && !(Operators.read(top, ORDER) instanceof FirstRowOrder)) {
      int[] key =
          Arrays.stream(strategy.group(1).split(","))
              .filter(it -> !it.isEmpty())
              .mapToInt(Integer::parseInt)
              .toArray();
      Operators.write(top, ORDER, new FirstRowOrder(top, key));
      Operators.write(top, SORT_KEY, WHOLE);
    }
  }

  @Override
  public RecordComparator newInstance(ClassLoader classes) {
    RecordComparator bySortKey = planned.newInstance(classes);
    return (row, first) -> {
      int order = bySortKey.compare(sortKeyOf(row), sortKeyOf(first));
      boolean isUpdate =
          order == 0 && RowDataUtil.isAccumulateMsg(row) && keyOf(row).equals(keyOf(first));
      return isUpdate ? -1 : order;
    };
  }

  private RowData sortKeyOf(RowData row) {
    try {
      return sortKey.getKey(row);
    } catch (Exception error) {
      throw new FlinkRuntimeException(error);
    }
  }

  private BinaryRowData keyOf(RowData row) {
    BinaryRowData found = keySerializer.toBinaryRow(ProjectedRowData.from(key).replaceRow(row));
    found.setRowKind(RowKind.INSERT);
    return found.copy();
  }
}
