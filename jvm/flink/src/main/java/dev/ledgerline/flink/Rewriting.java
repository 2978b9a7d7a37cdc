package dev.ledgerline.flink;

import java.util.function.Consumer;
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
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.OutputTag;

/** Makes a step's operator as it was planned, but changes the rows that it gives. */
abstract class Rewriting extends SimpleOperatorFactory<RowData> {
  private static final long serialVersionUID = 1L;

  @SuppressWarnings("unchecked")
  Rewriting(Step planned) {
    super((StreamOperator<RowData>) Operators.operator(planned));
    setChainingStrategy(planned.factory().getChainingStrategy());
  }

  /** What takes one subtask's rows, and gives others to its output. */
  abstract Consumer<StreamRecord<RowData>> rewriter(Output<StreamRecord<RowData>> output);

  @Override
  public <T extends StreamOperator<RowData>> T createStreamOperator(
      StreamOperatorParameters<RowData> given) {
    return super.createStreamOperator(
        new StreamOperatorParameters<>(
            given.getContainingTask(),
            given.getStreamConfig(),
            new Rewritten(given.getOutput(), rewriter(given.getOutput())),
            given::getProcessingTimeService,
            given.getOperatorEventDispatcher(),
            given.getMailboxExecutor()));
  }

  private record Rewritten(
      Output<StreamRecord<RowData>> output, Consumer<StreamRecord<RowData>> rewriter)
      implements Output<StreamRecord<RowData>> {
    @Override
    public void collect(StreamRecord<RowData> record) {
      rewriter.accept(record);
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
