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
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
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

  /**
   * Those that keep only the best rows so far, and so have none to put in a deleted one's place.
   */
  private static final Pattern KEEPS_ONLY_BEST =
      operator(
          "(Rank|SortLimit)(?=\\(.*strategy=\\[UpdateFastStrategy)|"
              + "(Local)?GroupAggregate(?=\\(.*[\\[ ](MIN|MAX)\\([^()]*\\) (AS|FILTER) )");

  private static final Pattern WINDOW = operator("\\w*WindowAggregate");
  private static final Pattern NORMALIZE = operator("ChangelogNormalize");
  private static final Pattern VALUES = operator("Values");
  private static final Pattern JOIN = operator("(Multi|Lookup|Temporal)?Join");
  private static final Pattern LEFT_JOIN = operator("Join(?=\\(joinType=\\[Left)");
  private static final Pattern RIGHT_JOIN = operator("Join(?=\\(joinType=\\[Right)");
  private static final Pattern TEMPORAL_JOIN = operator("TemporalJoin");
  private static final Pattern VERSIONED_VIEW = operator("Deduplicate(?=\\(.*order=\\[ROWTIME)");

  /** Where a program takes a table's rows, of the kinds that it has asked for. */
  private static final Pattern TO_PROGRAM = operator("TableToDataSt\\w+");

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
   * Gives the old row of each update to every step that keeps state. The planner leaves it out
   * wherever a key is unique. But a join then counts each update as one more match, a mini-batch
   * cancels an update against a delete, and a row that stops matching retracts nothing.
   */
  void giveOldRows() {
    last.getTransitivePredecessors().stream()
        .filter(Upstream::needsOldRows)
        .forEach(Upstream::giveOldRowsTo);
    // Their sources may be shared with a step that needs old rows, even ahead of a later sink.
    steps(NORMALIZE)
        .filter(it -> new Upstream(it).readings().anyMatch(Reading::isPlannedAsUpserts))
        .forEach(Operators::ignoreOldRows);
  }

  /** A ChangelogNormalize works them out itself. */
  private static boolean needsOldRows(Transformation<?> step) {
    boolean keepsState =
        step instanceof OneInputTransformation<?, ?> single
            ? single.getStateKeySelector() != null
            : step instanceof PhysicalTransformation && step.getInputs().size() > 1;
    return keepsState && !is(step, NORMALIZE) || is(step, JOIN);
  }

  private static void giveOldRowsTo(Transformation<?> step) {
    // On a temporal join's other side, an old row would erase a version.
    drivingInputs(step).forEach(Upstream::takeOldRowsFrom);
  }

  /** All but the versions that a temporal join looks up. */
  private static List<Transformation<?>> drivingInputs(Transformation<?> step) {
    return is(step, TEMPORAL_JOIN) ? step.getInputs().subList(0, 1) : step.getInputs();
  }

  private static void takeOldRowsFrom(Transformation<?> step) {
    if (is(step, VERSIONED_VIEW)) {
      Operators.giveOldVersions(step);
    } else if (step.getInputs().isEmpty()) {
      new Upstream(step)
          .readings()
          .filter(Reading::isPlannedAsUpserts)
          .forEach(it -> it.demands().oldRows = true);
    } else if (!is(step, TO_PROGRAM) && !Operators.giveOldRows(step)) {
      giveOldRowsTo(step);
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

  /**
   * Fails if a step would ignore a table's deletes. Behind a ChangelogNormalize, the planner takes
   * a key's values to stay for ever, since no update changes them.
   */
  void requireRetractions() {
    List<String> tables =
        steps(KEEPS_ONLY_BEST).flatMap(Upstream::normalized).map(Reading::name).distinct().toList();
    if (!tables.isEmpty()) {
      throw new InvalidInputException(
          "Flink's plan for this MIN, MAX or Top-N would ignore deletes."
              + " Put the hint /*+ OPTIONS('scan.old-rows' = 'true') */ after "
              + String.join(" and ", tables));
    }
  }

  /** The sources whose deletes reach a step through a ChangelogNormalize. */
  private static Stream<Reading> normalized(Transformation<?> step) {
    if (is(step, NORMALIZE)) {
      return new Upstream(step).readings().filter(Reading::isPlannedAsUpserts);
    }
    return is(step, WINDOW)
        ? Stream.empty()
        : drivingInputs(step).stream().flatMap(Upstream::normalized);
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
