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
    List<Step> steps = Step.Submitted.allOf(job).toList();
    var changelog = new Changelog(new Step.Union(steps));
    changelog.requireAllDeletes();
    changelog.requireRetractions();
    Set<Step> aheadOfLakes =
        steps.stream()
            .filter(it -> it.factory() instanceof CommitOperatorFactory)
            .flatMap(Step::upstream)
            .collect(Collectors.toSet());
    steps.stream()
        .filter(it -> Ranks.updatesRanks(it) && it.readings().findAny().isPresent())
        .forEach(OtherSinks::mendRanks);
    List<Step> joins =
        steps.stream()
            .filter(it -> needingOldRows(it).stream().anyMatch(Changelog::lacksOldRows))
            .filter(it -> it.readings().findAny().isPresent())
            .toList();
    changelog.giveOldRows(joins.stream().flatMap(it -> needingOldRows(it).stream()));
    joins.stream()
        .filter(it -> !aheadOfLakes.contains(it) && it.factory() instanceof SimpleOperatorFactory)
        .forEach(it -> it.replaceFactory(new Deleting(it)));
  }

  /** The sink's key is unknown here. It may be the rank, or any key of the input. */
  private static void mendRanks(Step top) {
    Ranks.order(top);
    if (Operators.withholdsOldRows(top) && Ranks.mayHaveKey(top)) {
      Operators.giveOldRows(top);
      top.replaceFactory(new Deleting(top));
    }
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
