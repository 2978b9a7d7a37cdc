package dev.ledgerline.flink;

import dev.ledgerline.flink.Step.Submitted;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.flink.runtime.jobgraph.JobType;
import org.apache.flink.streaming.api.graph.StreamGraph;

/** Looks for each {@link Hazard} in the steps of a stream that lie behind or ahead of a lake. */
final class Refusals {
  static final Pattern CALC = Step.operator("Calc");
  private static final Pattern JOIN = Step.operator("(Multi|Lookup|Temporal)?Join");
  private static final Pattern SEMI_JOIN = Step.operator("Join(?=\\(joinType=\\[Left(Semi|Anti))");
  private static final Pattern RANKS_TIES =
      Step.operator("OverAggregate(?=\\(.*[ _]RANK\\(\\*\\) AS )");

  private static final Pattern OF_SQL = Step.operator("\\w+(?=\\(\\w+=\\[)");

  /** SQL's operators with state whose faults are known, and are mended or refused. */
  private static final Pattern KNOWN =
      Step.operator(
          "\\w*(Group|Window|Over)(Table)?Aggregate|(Interval|Lookup|Temporal|Window)?Join|"
              + "(Window)?(Rank|Deduplicate)|(Temporal)?Sort|(Sort)?Limit|Match|"
              + "(Window|Process)TableFunction|ChangelogNormalize|SinkMaterializer|Sink");

  private Refusals() {}

  static void check(StreamGraph job) {
    if (job.getJobType() == JobType.BATCH) {
      return;
    }
    for (Submitted step : Submitted.allOf(job).toList()) {
      if (step.touchesLake()) {
        refuseUnknown(step);
        DisplacedRows.refuse(step);
        refuseTiedRanks(step);
        refuseEventTimes(step);
        refuseUnlistedColumns(step);
      }
    }
    refuseCycles(job);
  }

  private static void refuseUnknown(Submitted step) {
    if (step.is(OF_SQL) && step.keepsState() && !step.is(KNOWN)) {
      Hazard.UNKNOWN_OPERATORS.refuse(
          step.job(),
          ("Flink's operator %s is not known to keep every row. Turn off the setting that plans it,"
                  + " such as 'table.optimizer.multi-join.enabled'")
              .formatted(step.description().replaceAll("(?s)^\\[\\d+]:|\\(.*", "")));
    }
  }

  private static void refuseTiedRanks(Submitted step) {
    if (step.is(RANKS_TIES)) {
      Hazard.TIED_RANKS.refuse(
          step.job(),
          "in a stream, Flink's RANK() and DENSE_RANK() give tied rows wrong ranks."
              + " Use ROW_NUMBER(), or run the query in batch mode");
    }
  }

  private static void refuseEventTimes(Submitted step) {
    if (step.factory() instanceof VersionedView view && isInCondition(step, view.time())) {
      Hazard.EVENT_TIME_CONDITIONS.refuse(
          step.job(),
          "behind a deduplication by event time, Flink's join would keep a row that stops matching"
              + " by that time. Leave it out of the condition, or order the deduplication by a"
              + " copy of the time that has no watermark");
    }
  }

  /** Whether a later join or filter goes by these fields of a step's old rows. */
  private static boolean isInCondition(Submitted step, Fields time) {
    for (Submitted next : step.outputs().toList()) {
      List<Step> inputs = Changelog.drivingInputs(next);
      for (int side = 0; side < inputs.size(); side++) {
        if (inputs.get(side).inputs().contains(step) && isInCondition(next, side, time)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isInCondition(Submitted step, int side, Fields time) {
    if (time.marked().isEmpty() || Operators.decidesOldRows(step)) {
      return false;
    } else if (step.is(CALC)) {
      return time.decide(step) || isInCondition(step, time.selectedBy(step));
    } else if (!step.is(JOIN)) {
      return isInCondition(step, time);
    }
    List<String> given = Fields.selected(step).orElse(null);
    if (given == null || time.names().isEmpty()) {
      return true;
    }
    int left = step.is(SEMI_JOIN) ? given.size() : given.size() - time.names().size();
    Fields joined = side == 0 ? time : time.after(given.subList(0, Math.max(0, left)));
    return joined.decide(step) || isInCondition(step, Fields.of(given, joined.marked()::contains));
  }

  private static void refuseUnlistedColumns(Submitted step) {
    if (!(step.operator() instanceof StageOperator stage)) {
      return;
    } else if (stage.updates().needAllColumns()
        && !Hazard.UNLISTED_COLUMNS.isAllowedIn(step.job())) {
      stage.refuseAddedColumns();
    } else if (stage.updates().mayKeepDeletedValues()) {
      Hazard.UNLISTED_COLUMNS.refuse(
          step.job(),
          ("this job leaves out columns of \"%s\", and its sink cannot tell an update from a row"
                  + " that goes and comes back. A key that is back by the next checkpoint would"
                  + " keep its old values in those columns. Write all the columns")
              .formatted(stage.target().destination().name()));
    }
  }

  private static void noteFollowed(Submitted stage, Target sink) {
    List<Target> sources =
        stage
            .readings()
            .filter(it -> it.follows() && !it.target().id().equals(sink.id()))
            .map(Reading::target)
            .toList();
    for (Step next : stage.outputs().toList()) {
      ((CommitOperatorFactory) next.factory()).followed =
          new Followed(sources, Hazard.CYCLES.isAllowedIn(stage.job()));
    }
  }

  /** {@link OwnRead#refuseInEndless} for rows that pass through other tables on their way back. */
  private static void refuseCycles(StreamGraph job) {
    Map<Target.Id, Set<Target.Id>> sources = new HashMap<>();
    Set<Target> upserted = new HashSet<>();
    for (Submitted step : Submitted.allOf(job).toList()) {
      if (step.operator() instanceof StageOperator stage
          && step.outputs()
              .anyMatch(
                  it -> it.factory() instanceof CommitOperatorFactory to && !to.isBounded())) {
        var read = sources.computeIfAbsent(stage.target().id(), it -> new HashSet<>());
        step.readings().filter(Reading::readsLatest).forEach(it -> read.add(it.target().id()));
        if (stage.layout().isKeyed()) {
          upserted.add(stage.target());
        }
        noteFollowed(step, stage.target());
      }
    }
    for (Target table : upserted) {
      var found = new HashSet<Target.Id>();
      for (var next = new ArrayDeque<>(List.of(table.id())); !next.isEmpty(); ) {
        sources.getOrDefault(next.remove(), Set.of()).stream()
            .filter(found::add)
            .forEach(next::add);
      }
      if (found.contains(table.id())) {
        Hazard.CYCLES.refuse(
            job,
            ("this job never ends, and writes rows of \"%s\" back to it through other tables, so"
                    + " it could undo others' writes. Copy the rows one way only")
                .formatted(table.destination().name()));
      }
    }
  }
}
