package dev.ledgerline.flink;

import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.table.data.RowData;

/** Takes the place of a function that the planner made, and leaves the state to that function. */
abstract class WrappedFunction extends KeyedProcessFunction<RowData, RowData, RowData> {
  private static final long serialVersionUID = 1L;
  private final KeyedProcessFunction<RowData, RowData, RowData> planned;

  WrappedFunction(KeyedProcessFunction<RowData, RowData, RowData> planned) {
    this.planned = planned;
  }

  /** The function that the planner made. */
  public KeyedProcessFunction<RowData, RowData, RowData> planned() {
    return planned;
  }

  @Override
  public void open(OpenContext context) throws Exception {
    planned.setRuntimeContext(getRuntimeContext());
    planned.open(context);
  }

  @Override
  public void close() throws Exception {
    planned.close();
  }
}
