package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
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

  /** Those that drop the retraction of a row that they have not seen. */
  private static final Pattern NEEDS_ALL_ROWS = operator("SinkMaterializer|ChangelogNormalize");

  private static Pattern operator(String names) {
    return Pattern.compile("(\\[\\d+]:)?(" + names + ")\\(");
  }

  private <T> Stream<T> steps(Class<T> kind) {
    return last.getTransitivePredecessors().stream().filter(kind::isInstance).map(kind::cast);
  }

  private Stream<Transformation<?>> steps(Pattern operator) {
    return last.getTransitivePredecessors().stream()
        .filter(it -> operator.matcher(String.valueOf(it.getDescription())).lookingAt());
  }

  /** Its sources that read a lake. */
  Stream<Reading> readings() {
    return steps(SourceTransformation.class)
        .<Object>map(it -> it.getSource())
        .filter(Reading.class::isInstance)
        .map(Reading.class::cast);
  }

  boolean isBounded() {
    return steps(WithBoundedness.class).allMatch(it -> it.getBoundedness() == Boundedness.BOUNDED);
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
    readings().forEach(it -> it.keepsUpdatesWhole().set(true));
  }

  /** Has no barrier overtake rows on their way here. */
  void alignCheckpoints() {
    steps(PartitionTransformation.class)
        .forEach(it -> it.getPartitioner().disableUnalignedCheckpoints());
  }

  /** Fails if Flink would drop the deletes of the rows that a source has skipped. */
  void requireAllDeletes() {
    steps(NEEDS_ALL_ROWS)
        .flatMap(it -> new Upstream(it).readings())
        .filter(it -> it.start().skipsRows() && it.start().version() > 0 && it.oldRows())
        .findAny()
        .ifPresent(
            it -> {
              throw new InvalidInputException(
                  "with 'scan.after-version', Flink's plan would drop the deletes"
                      + " of the older rows of "
                      + it.name()
                      + ", even with 'scan.old-rows'. Follow from 'scan.version' instead, or"
                      + " select the source's key unchanged as the sink's");
            });
  }
}
