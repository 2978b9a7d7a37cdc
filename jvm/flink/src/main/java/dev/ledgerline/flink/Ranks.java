package dev.ledgerline.flink;

import java.util.regex.Pattern;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.runtime.operators.rank.AbstractTopNFunction;
import org.apache.flink.table.runtime.operators.rank.FastTop1Function;
import org.apache.flink.table.runtime.operators.rank.RetractableTopNFunction;
import org.apache.flink.table.runtime.operators.rank.async.AsyncStateFastTop1Function;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * Top-Ns that update ranks and not rows, so that an update puts one key in another's place. The
 * planner still takes the input's key for a key of their changes.
 */
final class Ranks {
  private static final Pattern LIMIT = Step.operator("\\w*Limit");
  private static final Pattern UNPARTITIONED = Step.operator("Rank(?=\\(.*partitionBy=\\[])");
  private static final Pattern OF_INSERTS = Step.operator("Rank(?=\\(.*strategy=\\[AppendFast)");
  private static final Pattern BY_ONE_DESCENDING =
      Step.operator("Rank(?=\\(.*orderBy=\\[[^,\\]]* DESC])");
  private static final Pattern MINI_BATCHES = Step.operator("MiniBatchAssigner");

  private Ranks() {}

  /** Whether a step is such a Top-N. */
  static boolean updatesRanks(Step step) {
    return Operators.decidesOldRows(step)
        && Operators.function(Operators.operator(step)) instanceof AbstractTopNFunction top
        && (step.is(LIMIT) && keepsOneRow(step)
            || isFirstOfAll(step)
            || (boolean) Operators.read(top, "outputRankNumber")
            || (long) Operators.read(top, "rankStart") > 1);
  }

  /** Whether a step is a Top-1 that holds only each partition's first row. */
  static boolean keepsOneRow(Step step) {
    if (!Operators.decidesOldRows(step)) {
      return false;
    }
    Object top = Operators.function(Operators.operator(step));
    return top instanceof FastTop1Function || top instanceof AsyncStateFastTop1Function;
  }

  /**
   * Whether it is a ROW_NUMBER of 1 that the planner takes to give only inserts. The steps behind
   * it are then not planned to take a retraction.
   */
  static boolean isPlannedAsInserts(Step step) {
    return step.is(OF_INSERTS)
        && keepsOneRow(step)
        && !step.is(BY_ONE_DESCENDING)
        && step.upstream().noneMatch(it -> it.is(MINI_BATCHES));
  }

  /** Whether it is any other ROW_NUMBER of 1, with no partition that could be a sink's key. */
  static boolean isFirstOfAll(Step step) {
    return step.is(UNPARTITIONED) && keepsOneRow(step) && !isPlannedAsInserts(step);
  }

  /** Whether it is a Top-1 of inserts, whose every partition keeps a row for good. */
  static boolean neverDeletes(Step step) {
    return step.is(OF_INSERTS) && keepsOneRow(step) && !updatesRanks(step);
  }

  /** Whether the planner may know a key of a Top-N's input. */
  static boolean mayHaveKey(Step top) {
    return top.readings().anyMatch(Reading::isKeyed)
        || top.inputs().stream().flatMap(Step::upstream).anyMatch(Step::keepsState);
  }

  /**
   * Makes a step {@link Ordered}, if it is such a Top-N and takes retractions. A Top-1 gets a
   * {@link FirstRowOrder}.
   */
  static void order(Step step) {
    if (keepsOneRow(step)) {
      FirstRowOrder.giveTo(step);
    } else if (updatesRanks(step)
        && Operators.function(Operators.operator(step)) instanceof RetractableTopNFunction top) {
      var ordered = new Ordered(top, new RowDataSerializer(step.rowType()));
      Operators.write(Operators.operator(step), "userFunction", ordered);
    }
  }

  /**
   * Retracts a row that moves up before it gives the row's new rank. Flink does so afterwards,
   * which deletes the row wherever its own key counts.
   */
  private static final class Ordered extends WrappedFunction {
    private static final long serialVersionUID = 1L;
    private final RowDataSerializer serializer;

    Ordered(RetractableTopNFunction planned, RowDataSerializer serializer) {
      super(planned);
      this.serializer = serializer;
    }

    @Override
    public void processElement(RowData row, Context context, Collector<RowData> out)
        throws Exception {
      var delaying = new Delaying(out, serializer);
      planned().processElement(row, context, delaying);
      delaying.close();
    }
  }

  /** Holds each new row back behind the retraction that follows it. */
  private static final class Delaying implements Collector<RowData> {
    private final Collector<RowData> out;
    private final RowDataSerializer serializer;
    private RowData held;

    Delaying(Collector<RowData> out, RowDataSerializer serializer) {
      this.out = out;
      this.serializer = serializer;
    }

    @Override
    public void collect(RowData given) {
      RowData row = serializer.copy(given);
      // Flink sets the kind on the row in its state, where a retraction matches only an insert.
      given.setRowKind(RowKind.INSERT);
      if (RowDataUtil.isRetractMsg(row)) {
        out.collect(row);
      } else {
        release();
        held = row;
      }
    }

    private void release() {
      if (held != null) {
        out.collect(held);
        held = null;
      }
    }

    @Override
    public void close() {
      release();
    }
  }
}
