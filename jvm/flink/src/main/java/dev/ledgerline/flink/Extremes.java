package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.types.RowKind;

/**
 * Plans of MIN, MAX and Top-N that would ignore a table's deletes. Behind a ChangelogNormalize, the
 * planner takes a key's values to stay for ever, since no update changes them.
 */
final class Extremes {
  /**
   * Those that keep only the best rows so far, and so have none to put in a deleted one's place.
   */
  private static final Pattern FAST_TOP =
      operator("(Rank|SortLimit)(?=\\(.*strategy=\\[UpdateFastStrategy)");

  private static final Pattern AGGREGATE = operator("(Local)?GroupAggregate");

  /** One that retracts has another name. */
  private static final Pattern CALL =
      Pattern.compile("[\\[ ](?:MIN|MAX)\\(([^()]*)\\) (AS|FILTER) ");

  private static final Pattern WINDOW = operator("\\w*WindowAggregate");

  private Extremes() {}

  /**
   * Refuses such a plan, unless its sources decline old rows. The job then keeps the graph that its
   * savepoints fit, and fails if a row is lost.
   */
  static void requireRetractions(Step last) {
    List<Step> extremes = last.upstream().filter(Extremes::keepsOnlyBest).toList();
    List<String> tables =
        extremes.stream()
            .flatMap(Extremes::normalizers)
            .flatMap(Extremes::upserts)
            .filter(it -> !it.declinesOldRows())
            .map(Reading::name)
            .distinct()
            .toList();
    if (!tables.isEmpty()) {
      throw new InvalidInputException(
          "Flink's plan for this MIN, MAX or Top-N would ignore deletes."
              + " Put the hint /*+ OPTIONS('scan.old-rows' = 'true') */ after "
              + String.join(" and ", tables)
              + ", clear what the job wrote, and start it with no state."
              + " To go on from a savepoint or checkpoint instead, put the hint with 'false'"
              + " after each mention of the table. The job then runs until the table loses a row");
    }
    extremes.forEach(Extremes::guard);
  }

  private static boolean keepsOnlyBest(Step step) {
    return step.is(FAST_TOP)
        || step.is(AGGREGATE)
            && CALL.matcher(step.description())
                .results()
                .anyMatch(it -> it.group(2).equals("FILTER") || !getsOnlyTrue(step, it.group(1)));
  }

  /** The planner makes a MIN of TRUE of an EXISTS. No delete changes it, until none is left. */
  private static boolean getsOnlyTrue(Step step, String field) {
    Pattern constant =
        operator("Calc(?=\\(select=\\[(.*, )?true AS " + Pattern.quote(field) + "[,\\]])");
    return step.inputs().stream()
        .allMatch(it -> it.is(constant) || isExchange(it) && getsOnlyTrue(it, field));
  }

  private static boolean isExchange(Step step) {
    return step.factory() == null && !step.keepsState() && !step.inputs().isEmpty();
  }

  /** Each ChangelogNormalize whose deletes reach a step. */
  private static Stream<Step> normalizers(Step step) {
    if (step.is(Changelog.NORMALIZE)) {
      return Stream.of(step);
    }
    return step.is(WINDOW)
        ? Stream.empty()
        : Changelog.drivingInputs(step).stream().flatMap(Extremes::normalizers);
  }

  private static Stream<Reading> upserts(Step normalizer) {
    return normalizer.readings().filter(Reading::isPlannedAsUpserts);
  }

  private static void guard(Step extreme) {
    // An aggregate or a join on the way may turn an update into a loss.
    boolean isDirect =
        extreme.inputs().stream().flatMap(Step::upstream).noneMatch(Changelog::needsOldRows);
    for (Step normalizer : normalizers(extreme).toList()) {
      for (Reading source : upserts(normalizer).toList()) {
        // Otherwise it would give an UPDATE as a delete and an insert.
        source.demands().wholeUpdates = true;
        Guard.put(
            normalizer,
            isDirect ? Set.of(RowKind.DELETE) : Guard.ALL_BUT_INSERTS,
            source.name()
                + " has lost or changed a row, which Flink's plan for a MIN, MAX or Top-N"
                + " would ignore. Set 'scan.old-rows' to 'true'. "
                + Reading.AFRESH);
      }
    }
  }
}
