package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.streaming.api.graph.StreamGraph;

/**
 * A way in which a job's plan could give a wrong result. Such a job is refused unless its settings
 * allow that by name, which changes no operator, so that its savepoints still fit.
 */
enum Hazard {
  SEPARATE_COMMITS,
  UNLISTED_COLUMNS,
  DISPLACED_ROWS,
  TIED_RANKS,
  EVENT_TIME_CONDITIONS,
  UNEQUAL_BRANCHES,
  CYCLES,
  SPLIT_SOURCES,
  UNKNOWN_OPERATORS,

  /** This one is avoided at a cost, and refused only where it cannot be. */
  UNORDERED_ROWS;

  private static final ConfigOption<List<String>> ALLOWED =
      ConfigOptions.key("ledgerline.allow").stringType().asList().defaultValues();

  /** Fails if a job's settings name something that is no hazard. */
  static void checkNames(StreamGraph job) {
    List<String> known = Stream.of(values()).map(Hazard::toString).toList();
    for (String name : job.getJobConfiguration().get(ALLOWED)) {
      if (!name.isEmpty() && !known.contains(name)) {
        throw new InvalidInputException(
            "'%s' has \"%s\", but takes only some of %s"
                .formatted(ALLOWED.key(), name, String.join(";", known)));
      }
    }
  }

  boolean isAllowedIn(StreamGraph job) {
    return job.getJobConfiguration().get(ALLOWED).contains(toString());
  }

  /** The problem says what could go wrong, and what to do. */
  void refuse(StreamGraph job, String problem) {
    if (!isAllowedIn(job)) {
      throw new InvalidInputException(refusal(problem));
    }
  }

  String refusal(String problem) {
    return "%s. To run the job as it is, add '%s' to the setting '%s'"
        .formatted(problem, this, ALLOWED.key());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
