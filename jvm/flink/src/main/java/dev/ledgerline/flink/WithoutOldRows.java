package dev.ledgerline.flink;

import java.util.Map;
import java.util.Objects;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.context.ExecutionContext;
import org.apache.flink.table.runtime.operators.bundle.MapBundleFunction;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * The function of a ChangelogNormalize, shielded from the old rows of a source that it shares. A
 * filter ahead of it would change the job's graph, and so the ids of its state.
 */
interface WithoutOldRows {
  /** The function that the planner made. */
  Object planned();

  /** For rows that come one by one. */
  final class Single extends WrappedFunction implements WithoutOldRows {
    private static final long serialVersionUID = 1L;

    Single(KeyedProcessFunction<RowData, RowData, RowData> planned) {
      super(planned);
    }

    @Override
    public void processElement(RowData row, Context context, Collector<RowData> out)
        throws Exception {
      if (row.getRowKind() != RowKind.UPDATE_BEFORE) {
        planned().processElement(row, context, out);
      }
    }
  }

  /** For mini-batches, which hold each key's last row. */
  final class Batched extends MapBundleFunction<RowData, RowData, RowData, RowData>
      implements WithoutOldRows {
    private static final long serialVersionUID = 1L;
    private final MapBundleFunction<RowData, RowData, RowData, RowData> planned;

    Batched(MapBundleFunction<RowData, RowData, RowData, RowData> planned) {
      this.planned = planned;
    }

    @Override
    public Object planned() {
      return planned;
    }

    @Override
    public void open(ExecutionContext context) throws Exception {
      planned.open(context);
    }

    @Override
    public RowData addInput(RowData last, RowData row) throws Exception {
      return row.getRowKind() == RowKind.UPDATE_BEFORE ? last : planned.addInput(last, row);
    }

    @Override
    public void finishBundle(Map<RowData, RowData> rows, Collector<RowData> out) throws Exception {
      rows.values().removeIf(Objects::isNull);
      planned.finishBundle(rows, out);
    }

    @Override
    public void close() throws Exception {
      planned.close();
    }
  }
}
