package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;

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

  /** Those that drop or miscount the retraction of a row that they have not seen. */
  private static final Pattern NEEDS_ALL_ROWS =
      operator(
          "SinkMaterializer|ChangelogNormalize|\\w*(Aggregate|Rank|Limit|Sort|Deduplicate)|"
              + "MultiJoin|Join(?=\\(joinType=\\[Full)");

  private static final Pattern NORMALIZE = operator("ChangelogNormalize");
  private static final Pattern VALUES = operator("Values");
  private static final Pattern JOIN = operator("(Multi|Lookup|Temporal)?Join");
  private static final Pattern LEFT_JOIN = operator("Join(?=\\(joinType=\\[Left)");
  private static final Pattern RIGHT_JOIN = operator("Join(?=\\(joinType=\\[Right)");
  private static final Pattern TEMPORAL_JOIN = operator("TemporalJoin");
  private static final Pattern VERSIONED_VIEW = operator("Deduplicate(?=\\(.*order=\\[ROWTIME)");

  /** A join whose whole condition is that columns are equal. */
  private static final Pattern EQUI_JOIN =
      operator(
          "Join(?=\\(joinType=\\[\\w+], where=\\[(\\(+\\p{L}\\w* = \\p{L}\\w*\\)+( AND )?)+])");

  private static Pattern operator(String names) {
    return Pattern.compile("(\\[\\d+]:)?(" + names + ")(\\(|$)");
  }

  private <T> Stream<T> steps(Class<T> kind) {
    return last.getTransitivePredecessors().stream().filter(kind::isInstance).map(kind::cast);
  }

  private Stream<Transformation<?>> steps(Pattern operator) {
    return last.getTransitivePredecessors().stream().filter(it -> is(it, operator));
  }

  private static boolean is(Transformation<?> step, Pattern operator) {
    return operator.matcher(String.valueOf(step.getDescription())).lookingAt();
  }

  /** Its sources that read a lake. */
  Stream<Reading> readings() {
    return steps(SourceTransformation.class)
        .<Object>map(it -> it.getSource())
        .filter(Reading.class::isInstance)
        .map(Reading.class::cast);
  }

  /** In streaming mode, Flink calls even a list of constants unbounded. */
  boolean isBounded() {
    return steps(WithBoundedness.class)
        .allMatch(
            it -> it.getBoundedness() == Boundedness.BOUNDED || is((Transformation<?>) it, VALUES));
  }

  /** Whether a DELETE may be the first half of an update. */
  boolean deletesToUpdate() {
    return steps(DELETES_TO_UPDATE).findAny().isPresent()
        || readings().anyMatch(it -> it.follows() && it.oldRows() && !it.isKeyed());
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

  /**
   * Gives joins the old row of each update. The planner leaves it out of a join on the key, though
   * the new row may fail the rest of the condition, and then nothing retracts the old result.
   */
  void giveJoinsOldRows() {
    steps(JOIN).filter(it -> !is(it, EQUI_JOIN)).forEach(Upstream::giveOldRows);
    // A sink that expects updates as deletes and inserts loses nothing by a few more.
    if (!deletesToUpdate()) {
      steps(NORMALIZE)
          .flatMap(it -> new Upstream(it).readings())
          .forEach(it -> it.demands().noOldRows = true);
    }
    for (Reading reading : readings().toList()) {
      if (reading.demands().oldRows && reading.demands().noOldRows) {
        throw new InvalidInputException(
            "a join needs the old rows of " + reading.name() + ": set 'scan.old-rows' to 'true'");
      }
    }
  }

  private static void giveOldRows(Transformation<?> step) {
    if (is(step, VERSIONED_VIEW)) {
      Operators.giveOldVersions(step);
      return;
    } else if (Operators.giveOldRows(step)) {
      return;
    }
    if (is(step, TEMPORAL_JOIN)) {
      // On its other side, an old row would erase a version.
      giveOldRows(step.getInputs().get(0));
    } else if (step.getInputs().isEmpty()) {
      new Upstream(step)
          .readings()
          .filter(it -> it.isSql() && it.follows() && it.isKeyed() && !it.oldRows())
          .forEach(it -> it.demands().oldRows = true);
    } else {
      step.getInputs().forEach(Upstream::giveOldRows);
    }
  }

  /** Has no mini-batch make an update of a source's delete and insert. */
  void keepDeletes() {
    steps(NORMALIZE).forEach(Operators::unbatch);
  }

  /** Has no barrier overtake rows on their way here. */
  void alignCheckpoints() {
    steps(PartitionTransformation.class)
        .forEach(it -> it.getPartitioner().disableUnalignedCheckpoints());
  }

  /** The inputs of a step in which it cannot take the retraction of a row that it has not seen. */
  private static List<Transformation<?>> neededWhole(Transformation<?> step) {
    if (is(step, LEFT_JOIN)) {
      return step.getInputs().subList(1, 2);
    } else if (is(step, RIGHT_JOIN)) {
      return step.getInputs().subList(0, 1);
    }
    return is(step, NEEDS_ALL_ROWS) ? step.getInputs() : List.of();
  }

  /** Fails if Flink would drop the deletes of the rows that a source has skipped. */
  void requireAllDeletes() {
    last.getTransitivePredecessors().stream()
        .flatMap(it -> neededWhole(it).stream())
        .flatMap(it -> new Upstream(it).readings())
        .filter(it -> it.start().skipsRows() && it.start().version() > 0 && it.oldRows())
        .findAny()
        .ifPresent(
            it -> {
              throw new InvalidInputException(
                  "with 'scan.after-version', Flink's plan would drop the deletes"
                      + " of the older rows of "
                      + it.name()
                      + ", or take them from a result that never had them."
                      + " Follow from 'scan.version' instead, or"
                      + " select the source's key unchanged as the sink's,"
                      + " with no aggregate, rank or outer join");
            });
  }
}
