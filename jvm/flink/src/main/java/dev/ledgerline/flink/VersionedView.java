package dev.ledgerline.flink;

import java.util.function.Consumer;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.bundle.KeyedMapBundleOperator;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * A deduplication by event time that gives old rows, though the planner asked for none.
 *
 * <p>A temporal join may share it, unseen by any sink of ours, and there an old row erases the
 * version that has its time. So each is given the time of its new row, which then overwrites it.
 */
final class VersionedView extends Rewriting {
  private static final long serialVersionUID = 1L;

  private final RowType type;
  private final int timeField;

  VersionedView(Step planned, int timeField) {
    super(planned);
    type = planned.rowType();
    this.timeField = timeField;
  }

  /** Its fields, of which the time is marked, since its old rows have another. */
  Fields time() {
    String field = getOperator() instanceof KeyedMapBundleOperator ? "stateType" : "typeInfo";
    var named = (InternalTypeInfo<?>) Operators.read(Operators.function(getOperator()), field);
    return Fields.of(named.toRowType().getFieldNames(), at -> at == timeField);
  }

  @Override
  Consumer<StreamRecord<RowData>> rewriter(Output<StreamRecord<RowData>> output) {
    return new Retiming(output);
  }

  private final class Retiming implements Consumer<StreamRecord<RowData>> {
    private final Output<StreamRecord<RowData>> output;
    private RowData old;

    Retiming(Output<StreamRecord<RowData>> output) {
      this.output = output;
    }

    @Override
    public void accept(StreamRecord<RowData> record) {
      RowData row = record.getValue();
      if (row.getRowKind() == RowKind.UPDATE_BEFORE) {
        old = row;
        return;
      }
      if (old != null) {
        var retimed = new GenericRowData(RowKind.UPDATE_BEFORE, type.getFieldCount());
        for (int at = 0; at < type.getFieldCount(); at++) {
          RowData.FieldGetter field = RowData.createFieldGetter(type.getTypeAt(at), at);
          retimed.setField(at, field.getFieldOrNull(at == timeField ? row : old));
        }
        old = null;
        output.collect(record.copy(retimed));
      }
      output.collect(record);
    }
  }
}
