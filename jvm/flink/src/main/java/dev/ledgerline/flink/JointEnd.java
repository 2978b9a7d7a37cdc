package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.configuration.BatchExecutionOptions;
import org.apache.flink.runtime.jobgraph.JobType;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.runtime.scheduler.adaptivebatch.AdaptiveBatchScheduler;
import org.apache.flink.runtime.scheduler.adaptivebatch.DefaultBatchJobRecoveryHandler;
import org.apache.flink.streaming.api.graph.StreamGraph;

/**
 * Has the sinks of one lake save their rows together, when the last of them ends, in a job that
 * takes no checkpoints. The JobManager holds the others' rows until then, so this is only for jobs
 * that run every sink again if that is lost.
 *
 * @param sinks how many they are
 * @param readTable the name of a table that the job both reads and writes, or null
 * @param mayPart whether the job allows them to commit apart
 */
record JointEnd(int sinks, boolean isBatch, String readTable, boolean mayPart)
    implements Serializable {
  static final JointEnd ALONE = new JointEnd(1, false, null, true);

  private static final String APART =
      "this job has several sinks for one lake, and %s, so it could be left half saved. %s";

  static void arrange(StreamGraph job) {
    if (!job.getCheckpointConfig().isCheckpointingEnabled()) {
      Step.Submitted.allOf(job)
          .map(Step::factory)
          .filter(CommitOperatorFactory.class::isInstance)
          .map(CommitOperatorFactory.class::cast)
          .collect(Collectors.groupingBy(it -> it.target().address()))
          .values()
          .forEach(sinks -> arrange(job, sinks));
    }
  }

  private static void arrange(StreamGraph job, List<CommitOperatorFactory> all) {
    var sinks = all.stream().filter(CommitOperatorFactory::endsInExistingTable).toList();
    String readTable =
        sinks.stream()
            .filter(CommitOperatorFactory::readsItsTable)
            .map(it -> it.target().destination().name())
            .findAny()
            .orElse(null);
    var end =
        new JointEnd(
            sinks.size(),
            job.getJobType() == JobType.BATCH,
            readTable,
            Hazard.SEPARATE_COMMITS.isAllowedIn(job));
    // A stream that may commit apart, and cannot conflict, keeps its savepoints instead.
    boolean isJoint = sinks.size() > 1 && (end.isBatch || readTable != null || !end.mayPart);
    if (isJoint && job.getSavepointRestoreSettings().restoreSavepoint() && !end.isBatch) {
      throw new InvalidInputException(end.refusal("its savepoint"));
    } else if (all.size() > 1 && sinks.size() < all.size()) {
      Hazard.SEPARATE_COMMITS.refuse(
          job,
          APART.formatted(
              "one of them never ends or makes its table",
              "Turn on checkpoints, or write that table in another job"));
    } else if (sinks.stream().map(it -> it.target().id()).distinct().count()
        > Committer.MOST_TABLES) {
      Hazard.SEPARATE_COMMITS.refuse(
          job, APART.formatted("more tables than one transaction takes", "Split it into jobs"));
    }
    sinks.forEach(it -> it.endWith(isJoint ? end : ALONE));
  }

  private String refusal(String cause) {
    if (readTable == null) {
      return Hazard.SEPARATE_COMMITS.refusal(
          APART.formatted(
              cause + " would have each commit on its own",
              isBatch ? "Run it without that" : "Turn on checkpoints"));
    }
    return ("this job reads and writes \"%s\", so %s could leave it half saved."
            + " Run it without that, or write its other tables in another job")
        .formatted(readTable, cause);
  }

  /**
   * What a JobManager can do of this. One that recovers batch jobs does not run a finished sink
   * again, so each must save its own rows. The client may not know that setting.
   */
  JointEnd on(OperatorCoordinator.Context job) {
    if (!isBatch) {
      return this;
    }
    // The handler is a reference to a method of the scheduler.
    Object scheduler = Operators.read(Operators.read(job, "globalFailureHandler"), "arg$1");
    boolean recovers =
        scheduler instanceof AdaptiveBatchScheduler
            && Operators.read(scheduler, "jobRecoveryHandler")
                instanceof DefaultBatchJobRecoveryHandler;
    return recovers ? new JointEnd(1, true, readTable, mayPart) : this;
  }

  /** Why none of the sinks may save its rows, if one could fail after the others had. */
  Optional<String> objection() {
    return sinks == 1 && (readTable != null || !mayPart)
        ? Optional.of(refusal(BatchExecutionOptions.JOB_RECOVERY_ENABLED.key()))
        : Optional.empty();
  }

  /** One transaction, unless there are too many tables. Those that may conflict then come first. */
  static List<List<Saver.Part>> transactions(List<Saver.Part> parts) {
    var tables = new HashMap<Long, Saver.Part>();
    parts.stream()
        .sorted(Comparator.comparing(it -> it.progress().writer()))
        .forEach(it -> tables.merge(it.destination().id(), it, JointEnd::together));
    var all = new ArrayList<>(tables.values());
    all.sort(Comparator.comparing(it -> it.since() == null));
    var transactions = new ArrayList<List<Saver.Part>>();
    for (int from = 0; from < all.size(); from += Committer.MOST_TABLES) {
      transactions.add(all.subList(from, Math.min(from + Committer.MOST_TABLES, all.size())));
    }
    return transactions;
  }

  /** A table takes one writer in a transaction, so the first of its sinks saves for the others. */
  private static Saver.Part together(Saver.Part first, Saver.Part other) {
    var premises = Stream.concat(first.premises().stream(), other.premises().stream()).toList();
    return new Saver.Part(
        first.destination(), first.progress().with(other.progress()), premises, null);
  }
}
