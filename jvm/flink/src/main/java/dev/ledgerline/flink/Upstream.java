package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.RowKind;

/**
 * The part of a job that leads to a sink. Flink tells a sink nothing of it, though it decides what
 * a retraction means.
 */
record Upstream(Transformation<?> last) {
  /** SQL's operators that may give an update as a delete and an insert. */
  private static final Pattern DELETES_TO_UPDATE =
      operator(
          "\\w*Group\\w*Aggregate|Join(?!\\(joinType=\\[Inner)|MultiJoin|"
              + "Rank|\\w*Limit|SinkMaterializer");

  static final Pattern MATERIALIZER = operator("SinkMaterializer");

  /** Those that may pass on an update's old row and drop its new one. */
  private static final Pattern FILTER =
      operator("Calc(?=\\(.*where=\\[)|(Multi)?Join|\\w+Join(?=\\(.*joinType=\\[Inner)|Correlate");

  private static final Pattern VALUES = operator("Values");

  private <T> Stream<T> steps(Class<T> kind) {
    return last.getTransitivePredecessors().stream().filter(kind::isInstance).map(kind::cast);
  }

  /** Its sources that read a lake. */
  Stream<Reading> readings() {
    return new Step.Planned(last).readings();
  }

  /** In streaming mode, Flink calls even a list of constants unbounded. */
  boolean isBounded() {
    return steps(WithBoundedness.class)
        .allMatch(
            it ->
                it.getBoundedness() == Boundedness.BOUNDED
                    || new Step.Planned((Transformation<?>) it).is(VALUES));
  }

  /** Whether a DELETE may be the first half of an update. */
  boolean deletesToUpdate() {
    return new Step.Planned(last).upstream().anyMatch(Upstream::deletesToUpdate);
  }

  private static boolean deletesToUpdate(Step step) {
    return step.is(DELETES_TO_UPDATE)
        || step.reading().filter(it -> it.follows() && it.oldRows() && !it.isKeyed()).isPresent();
  }

  /** Whether a row that goes and comes back may look like an update, among rows of these kinds. */
  boolean mayHideDeletes(ChangelogMode kinds) {
    var sink = new Step.Planned(last);
    boolean deletes = kinds.contains(RowKind.DELETE);
    return !kinds.containsOnly(RowKind.INSERT)
        && (filtersUpdates(sink)
            || sink.upstream()
                .anyMatch(
                    it ->
                        it.is(MATERIALIZER)
                            || deletes && deletesToUpdate(it) && !Ranks.neverDeletes(it)));
  }

  /** The planner leaves out old rows only ahead of a filter that no update can leave. */
  private static boolean filtersUpdates(Step step) {
    if (step.is(FILTER) && !Changelog.lacksOldRows(step)) {
      return true;
    }
    return !Operators.decidesOldRows(step)
        && step.inputs().stream().anyMatch(Upstream::filtersUpdates);
  }

  /** Whether a barrier may come between an update's halves even after {@link #keepUpdatesWhole}. */
  boolean mayPartUpdates(CheckpointConfig checkpoints) {
    return checkpoints.isUnalignedCheckpointsEnabled()
        || checkpoints.getCheckpointingConsistencyMode() != CheckpointingMode.EXACTLY_ONCE
        || readings().count() < steps(WithBoundedness.class).count()
        || steps(OneInputTransformation.class)
            .anyMatch(
                it -> it.getOperatorFactory().getClass().getSimpleName().contains("AsyncWait"));
  }

  /** Has the lake's sources put no barrier between a commit's old rows and its new ones. */
  void keepUpdatesWhole() {
    readings().forEach(it -> it.demands().wholeUpdates = true);
  }

  /** Has no barrier overtake rows on their way here. */
  void alignCheckpoints() {
    steps(PartitionTransformation.class)
        .forEach(it -> it.getPartitioner().disableUnalignedCheckpoints());
  }
}
