package dev.ledgerline.flink;

import org.apache.flink.runtime.event.WatermarkEvent;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.LatencyMarker;
import org.apache.flink.streaming.runtime.streamrecord.RecordAttributes;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.OutputTag;

/**
 * A deduplication by event time that gives old rows, though the planner asked for none.
 *
 * <p>A temporal join may share it, unseen by any sink of ours, and there an old row erases the
 * version that has its time. So each is given the time of its new row, which then overwrites it.
 */
final class VersionedView extends SimpleOperatorFactory<RowData> {
  private static final long serialVersionUID = 1L;

  private final RowType type;
  private final int timeField;

  VersionedView(SimpleOperatorFactory<RowData> planned, RowType type, int timeField) {
    super(planned.getOperator());
    setChainingStrategy(planned.getChainingStrategy());
    this.type = type;
    this.timeField = timeField;
  }

  @Override
  public <T extends StreamOperator<RowData>> T createStreamOperator(
      StreamOperatorParameters<RowData> given) {
    return super.createStreamOperator(
        new StreamOperatorParameters<>(
            given.getContainingTask(),
            given.getStreamConfig(),
            new Retiming(given.getOutput()),
            given::getProcessingTimeService,
            given.getOperatorEventDispatcher(),
            given.getMailboxExecutor()));
  }

  private final class Retiming implements Output<StreamRecord<RowData>> {
    private final Output<StreamRecord<RowData>> output;
    private RowData old;

    Retiming(Output<StreamRecord<RowData>> output) {
      this.output = output;
    }

    @Override
    public void collect(StreamRecord<RowData> record) {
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

    @Override
    public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
      output.collect(tag, record);
    }

    @Override
    public void emitWatermark(Watermark mark) {
      output.emitWatermark(mark);
    }

    @Override
    public void emitWatermark(WatermarkEvent event) {
      output.emitWatermark(event);
    }

    @Override
    public void emitWatermarkStatus(WatermarkStatus status) {
      output.emitWatermarkStatus(status);
    }

    @Override
    public void emitLatencyMarker(LatencyMarker marker) {
      output.emitLatencyMarker(marker);
    }

    @Override
    public void emitRecordAttributes(RecordAttributes attributes) {
      output.emitRecordAttributes(attributes);
    }

    @Override
    public void close() {
      output.close();
    }
  }
}
