package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.generated.GeneratedJoinCondition;
import org.apache.flink.table.runtime.operators.join.stream.StreamingJoinOperator;
import org.apache.flink.table.runtime.operators.join.stream.StreamingSemiAntiJoinOperator;
import org.apache.flink.table.runtime.operators.sink.constraint.ConstraintEnforcer;
import org.apache.flink.types.RowKind;

/** Mends or refuses what leads to a job's sinks that are not a lake's, or to a plain SELECT. */
final class OtherSinks {
  private static final Pattern JOIN = Step.operator("(Multi)?Join");
  private static final Pattern INNER_LOOKUP =
      Step.operator("(Lookup|Temporal)Join(?=\\(.*joinType=\\[Inner)");

  /** The end of the code of a join's condition, if that asks for nothing but equal columns. */
  private static final Pattern ALWAYS = Pattern.compile("\\{\\s*return true;\\s*}");

  private OtherSinks() {}

  static void mend(StreamGraph job) {
    List<Step> steps = List.copyOf(Step.Submitted.allOf(job).toList());
    var changelog = new Changelog(new Step.Union(steps));
    changelog.requireAllDeletes();
    Extremes.requireRetractions(changelog.last());
    Set<Step> aheadOfLakes =
        steps.stream()
            .filter(it -> it.factory() instanceof CommitOperatorFactory)
            .flatMap(Step::upstream)
            .collect(Collectors.toSet());
    List<Step> behindLakes =
        steps.stream().filter(it -> it.readings().findAny().isPresent()).toList();
    behindLakes.forEach(Ranks::order);
    behindLakes.stream()
        .filter(it -> displacesUnseen(it) || Ranks.isFirstOfAll(it) && !aheadOfLakes.contains(it))
        .forEach(OtherSinks::deleteDisplacedRows);
    List<Step> joins =
        behindLakes.stream()
            .filter(it -> needingOldRows(it).stream().anyMatch(Changelog::lacksOldRows))
            .toList();
    changelog.giveOldRows(joins.stream().flatMap(it -> needingOldRows(it).stream()));
    for (Step step : behindLakes) {
      if (aheadOfLakes.contains(step) || !(step.factory() instanceof SimpleOperatorFactory)) {
        continue;
      }
      if (joins.contains(step) || step.is(JOIN) && step.upstream().anyMatch(Ranks::updatesRanks)) {
        step.replaceFactory(new Deleting(step));
      } else if (Operators.operator(step) instanceof ConstraintEnforcer
          && Changelog.hasNoUseForOldRows(step)) {
        dropOldRows(step);
      }
    }
  }

  static boolean deletesOldRows(Step step) {
    return step.factory() instanceof Deleting;
  }

  /** The sink's key is unknown here. It may be the rank, or any key of the input. */
  private static boolean displacesUnseen(Step top) {
    return Ranks.updatesRanks(top) && Operators.withholdsOldRows(top) && Ranks.mayHaveKey(top);
  }

  private static void deleteDisplacedRows(Step top) {
    Operators.giveOldRows(top);
    top.replaceFactory(new Deleting(top));
  }

  /**
   * Keeps from a sink the old rows that were asked for on the way to another. Every sink with a key
   * has a ConstraintEnforcer ahead of it, so no operator is added.
   */
  private static void dropOldRows(Step enforcer) {
    if (!Changelog.lacksOldRows(enforcer)) {
      enforcer.replaceFactory(new Dropping(enforcer));
    }
    // Otherwise the old row of an update would come as a delete.
    enforcer
        .readings()
        .filter(it -> it.demands().oldRows)
        .forEach(it -> it.demands().wholeUpdates = true);
  }

  /** The inputs of a join whose rows may stop matching, or whose matches it counts or folds. */
  private static List<Step> needingOldRows(Step step) {
    if (step.is(INNER_LOOKUP)) {
      return step.inputs().subList(0, 1);
    } else if (!step.is(JOIN)) {
      return List.of();
    } else if (!isPlain(step)) {
      return step.inputs();
    }
    return Changelog.neededWhole(step);
  }

  /** Whether a join takes rows one by one, and asks for nothing but equal columns. */
  private static boolean isPlain(Step join) {
    if (!(join.factory() instanceof SimpleOperatorFactory)) {
      return false;
    }
    Object operator = Operators.operator(join);
    return List.of(StreamingJoinOperator.class, StreamingSemiAntiJoinOperator.class)
            .contains(operator.getClass())
        && Operators.read(operator, "generatedJoinCondition") instanceof GeneratedJoinCondition it
        && ALWAYS.matcher(it.getCode()).find();
  }

  /** A step that gives no old rows. */
  private static final class Dropping extends Rewriting {
    private static final long serialVersionUID = 1L;

    Dropping(Step planned) {
      super(planned);
    }

    @Override
    Consumer<StreamRecord<RowData>> rewriter(Output<StreamRecord<RowData>> output) {
      return record -> {
        if (record.getValue().getRowKind() != RowKind.UPDATE_BEFORE) {
          output.collect(record);
        }
      };
    }
  }

  /** A step that gives old rows as deletes, since a sink that asked for none may pass over them. */
  private static final class Deleting extends Rewriting {
    private static final long serialVersionUID = 1L;

    Deleting(Step planned) {
      super(planned);
    }

    @Override
    Consumer<StreamRecord<RowData>> rewriter(Output<StreamRecord<RowData>> output) {
      return record -> {
        RowData row = record.getValue();
        RowKind kind = row.getRowKind();
        row.setRowKind(kind == RowKind.UPDATE_BEFORE ? RowKind.DELETE : kind);
        output.collect(record);
        // The join uses the row again for its next match.
        row.setRowKind(kind);
      };
    }
  }
}
