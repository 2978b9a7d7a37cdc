package dev.ledgerline.flink;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.FlinkRuntimeException;

/** A step that fails its job for good, rather than give a change that a later step would ignore. */
final class Guard extends Rewriting {
  private static final long serialVersionUID = 1L;
  static final Set<RowKind> ALL_BUT_INSERTS =
      Set.of(RowKind.UPDATE_BEFORE, RowKind.UPDATE_AFTER, RowKind.DELETE);

  private final EnumSet<RowKind> refused;
  private final String problem;

  private Guard(Step planned, Set<RowKind> refused, String problem) {
    super(planned);
    this.refused = EnumSet.copyOf(refused);
    this.problem = problem;
    if (planned.factory() instanceof Guard earlier) {
      this.refused.addAll(earlier.refused);
    }
  }

  static void put(Step step, Set<RowKind> refused, String problem) {
    step.replaceFactory(new Guard(step, refused, problem));
  }

  @Override
  Consumer<StreamRecord<RowData>> rewriter(Output<StreamRecord<RowData>> output) {
    return record -> {
      if (refused.contains(record.getValue().getRowKind())) {
        throw new SuppressRestartsException(new FlinkRuntimeException(problem));
      }
      output.collect(record);
    };
  }
}
