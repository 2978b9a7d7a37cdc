package dev.ledgerline.flink;

import dev.ledgerline.flink.Step.Submitted;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.operators.collect.CollectSinkOperatorFactory;
import org.apache.flink.table.runtime.operators.sink.constraint.ConstraintEnforcer;

/** Refuses ranks whose displaced rows a later step would keep. */
final class DisplacedRows {
  private static final Pattern TIMESTAMPS = Step.operator("StreamRecordTimestampInserter");

  private DisplacedRows() {}

  static void refuse(Submitted step) {
    if (Ranks.isPlannedAsInserts(step) && !overwritesPartitions(step)) {
      Hazard.DISPLACED_ROWS.refuse(
          step.job(),
          "Flink plans this ROW_NUMBER() = 1 as if it displaced no row, so the job would keep or"
              + " count displaced rows. Set 'table.exec.mini-batch.enabled', and start it with no"
              + " state. Or write the rows straight to a table whose key is the partition");
    } else if (mayNeedDeletes(step) && step.leadsToLake() && givesOldRowsToOtherSink(step)) {
      Hazard.DISPLACED_ROWS.refuse(
          step.job(),
          "a lake's table shares this Top-N with another connector's sink, which would keep"
              + " displaced rows if it passes over UPDATE_BEFORE. Write them in two jobs, or set"
              + " 'table.optimizer.reuse-sub-plan-enabled' to 'false'");
    }
  }

  private static boolean overwritesPartitions(Submitted rank) {
    List<String> partition = Fields.listed(rank, "partitionBy");
    Fields varying =
        Fields.selected(rank)
            .map(names -> Fields.of(names, at -> !partition.contains(names.get(at))))
            .orElseGet(() -> Fields.allOf(rank));
    // A Calc works out a partition such as st.id ahead of the rank, and another does so again.
    List<Step> ahead = rank.inputs().get(0).inputs();
    Set<String> fixed =
        ahead.size() == 1 && ahead.get(0).is(Refusals.CALC)
            ? varying.unmarkedIn(ahead.get(0))
            : Set.of();
    return rank.outputs().allMatch(next -> overwrites(next, varying, fixed));
  }

  /** Whether each row of a step reaches only sinks, and there replaces its partition's last. */
  private static boolean overwritesAll(Submitted step, Fields varying) {
    return step.outputs().allMatch(next -> overwrites(next, varying, Set.of()));
  }

  private static boolean overwrites(Submitted step, Fields varying, Set<String> fixed) {
    if (step.is(Refusals.CALC)) {
      // Behind a union, the fields have the names of its first branch.
      return step.step().getInEdges().size() == 1
          && !varying.decide(step)
          && overwritesAll(step, varying.selectedBy(step, fixed));
    } else if (step.operator() instanceof StageOperator stage) {
      // A table with no key refuses the first update.
      return stage.layout().key().stream().noneMatch(varying.marked()::contains);
    } else if (step.operator() instanceof ConstraintEnforcer enforcer && !step.leadsToLake()) {
      // The graph lacks the key of another connector's sink, but that is among these fields.
      List<Integer> required = notNull(enforcer);
      return !required.isEmpty()
          && required.stream().noneMatch(varying.marked()::contains)
          && step.outputs().noneMatch(it -> it.factory() instanceof CollectSinkOperatorFactory);
    }
    return (step.operator() instanceof ConstraintEnforcer || step.is(TIMESTAMPS))
        && overwritesAll(step, varying);
  }

  private static List<Integer> notNull(ConstraintEnforcer enforcer) {
    return Stream.of((Object[]) Operators.read(Operators.read(enforcer, "executor"), "constraints"))
        .filter(it -> it.getClass().getSimpleName().equals("NotNullConstraint"))
        .flatMap(it -> Arrays.stream((int[]) Operators.read(it, "notNullFieldIndices")).boxed())
        .toList();
  }

  /** Whether {@link OtherSinks} has it give deletes, if no lake's sink shares it. */
  private static boolean mayNeedDeletes(Step top) {
    return Ranks.isFirstOfAll(top)
        || Ranks.updatesRanks(top)
            && Operators.isPlannedWithoutOldRows(top)
            && Ranks.mayHaveKey(top);
  }

  /** Every sink with a key has a ConstraintEnforcer ahead of it. */
  private static boolean givesOldRowsToOtherSink(Submitted step) {
    if (step.operator() instanceof ConstraintEnforcer) {
      return !step.leadsToLake() && step.outputs().noneMatch(Operators::decidesOldRows);
    }
    return !OtherSinks.deletesOldRows(step)
        && step.outputs()
            .anyMatch(it -> !Operators.decidesOldRows(it) && givesOldRowsToOtherSink(it));
  }
}
