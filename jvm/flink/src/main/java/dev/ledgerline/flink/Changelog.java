package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The changes that reach a step. It mends or refuses a plan that would lose a retraction. */
record Changelog(Step last) {
  /** Those that drop or miscount the retraction of a row that they have not seen. */
  private static final Pattern NEEDS_ALL_ROWS =
      operator(
          "SinkMaterializer|ChangelogNormalize|\\w*(Aggregate|Rank|Limit|Sort|Deduplicate)|"
              + "MultiJoin|Join(?=\\(joinType=\\[Full)");

  static final Pattern NORMALIZE = operator("ChangelogNormalize");
  private static final Pattern JOIN = operator("(Multi|Lookup|Temporal)?Join");
  private static final Pattern OUTER_JOIN = operator("Join(?=\\(joinType=\\[\\w+Outer)");
  private static final Pattern LEFT_JOIN = operator("Join(?=\\(joinType=\\[Left)");
  private static final Pattern RIGHT_JOIN = operator("Join(?=\\(joinType=\\[Right)");
  private static final Pattern TEMPORAL_JOIN = operator("TemporalJoin");
  private static final Pattern VERSIONED_VIEW = operator("Deduplicate(?=\\(.*order=\\[ROWTIME)");

  /** Where a program takes a table's rows, of the kinds that it has asked for. */
  private static final Pattern TO_PROGRAM = operator("TableToDataSt\\w+");

  private Stream<Step> steps(Pattern operator) {
    return last.upstream().filter(it -> it.is(operator));
  }

  /**
   * Gives the old row of each update to every step that keeps state. The planner leaves it out
   * wherever a key is unique. But a join then counts each update as one more match, a mini-batch
   * cancels an update against a delete, and a row that stops matching retracts nothing. The last
   * step gets those of {@link Ranks}, since nothing else tells it of a displaced row.
   */
  void giveOldRows() {
    giveOldRows(
        last.upstream().filter(Changelog::needsOldRows).flatMap(it -> drivingInputs(it).stream()));
    deciders(last).filter(Ranks::updatesRanks).forEach(Operators::giveOldRows);
    last.upstream().forEach(Ranks::order);
  }

  /** Has each update of these steps come with its old row. */
  void giveOldRows(Stream<Step> steps) {
    steps.flatMap(Changelog::deciders).distinct().toList().forEach(Changelog::takeOldRowsFrom);
    // A mini-batch takes an update's new row to match whatever its old row did.
    steps(OUTER_JOIN).forEach(Operators::unbatchJoin);
    // Their sources may be shared with a step that needs old rows, even ahead of a later sink.
    steps(NORMALIZE)
        .filter(it -> it.readings().anyMatch(Reading::isPlannedAsUpserts))
        .forEach(Operators::ignoreOldRows);
  }

  /** A ChangelogNormalize works them out itself. */
  static boolean needsOldRows(Step step) {
    return step.keepsState() && !step.is(NORMALIZE) || step.is(JOIN);
  }

  /** All but the versions that a temporal join looks up, which an old row would erase. */
  static List<Step> drivingInputs(Step step) {
    return step.is(TEMPORAL_JOIN) ? step.inputs().subList(0, 1) : step.inputs();
  }

  /** The steps that decide whether this one's updates come with their old rows. */
  private static Stream<Step> deciders(Step step) {
    if (step.inputs().isEmpty() || step.is(VERSIONED_VIEW) || Operators.decidesOldRows(step)) {
      return Stream.of(step);
    }
    return step.is(TO_PROGRAM)
        ? Stream.empty()
        : drivingInputs(step).stream().flatMap(Changelog::deciders);
  }

  /** Whether a step may give an update with no old row. */
  static boolean lacksOldRows(Step step) {
    return deciders(step)
        .anyMatch(
            it ->
                it.reading()
                    .map(source -> source.isPlannedAsUpserts() && !source.oldRows())
                    .orElseGet(() -> Operators.withholdsOldRows(it)));
  }

  /**
   * Whether the planner meant a step to get no old rows, and no step on the way has a use for them.
   */
  static boolean hasNoUseForOldRows(Step step) {
    if (step.inputs().isEmpty()) {
      return step.reading().filter(Reading::isPlannedAsUpserts).isPresent();
    } else if (Operators.decidesOldRows(step)) {
      return Operators.isPlannedWithoutOldRows(step)
          && !Ranks.updatesRanks(step)
          && !Ranks.isPlannedAsInserts(step);
    }
    return !needsOldRows(step)
        && !step.is(TO_PROGRAM)
        && step.inputs().stream().allMatch(Changelog::hasNoUseForOldRows);
  }

  private static void takeOldRowsFrom(Step decider) {
    if (decider.is(VERSIONED_VIEW)) {
      Operators.giveOldVersions(decider);
    } else if (decider.inputs().isEmpty()) {
      decider
          .reading()
          .filter(Reading::isPlannedAsUpserts)
          .ifPresent(it -> it.demands().oldRows = true);
    } else {
      Operators.giveOldRows(decider);
    }
  }

  /** Whether a mini-batch may make an update of a source's delete and insert. */
  boolean foldsDeletes() {
    return steps(NORMALIZE).anyMatch(Operators::isBatched);
  }

  /** Has no mini-batch make an update of a source's delete and insert. */
  void keepDeletes() {
    steps(NORMALIZE).forEach(Operators::unbatch);
  }

  /** The inputs of a step in which it cannot take the retraction of a row that it has not seen. */
  static List<Step> neededWhole(Step step) {
    if (step.is(LEFT_JOIN)) {
      return step.inputs().subList(1, 2);
    } else if (step.is(RIGHT_JOIN)) {
      return step.inputs().subList(0, 1);
    }
    return step.is(NEEDS_ALL_ROWS) ? step.inputs() : List.of();
  }

  /** Fails if Flink would drop the deletes of the rows that a source has skipped. */
  void requireAllDeletes() {
    last.upstream()
        .flatMap(it -> neededWhole(it).stream())
        .flatMap(it -> it.readings())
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
