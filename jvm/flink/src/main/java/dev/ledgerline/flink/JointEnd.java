package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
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
 */
record JointEnd(int sinks, boolean isBatch, String readTable) implements Serializable {
  static final JointEnd ALONE = new JointEnd(1, false, null);

  static void arrange(StreamGraph job) {
    if (!job.getCheckpointConfig().isCheckpointingEnabled()) {
      Step.Submitted.allOf(job)
          .map(Step::factory)
          .filter(CommitOperatorFactory.class::isInstance)
          .map(CommitOperatorFactory.class::cast)
          .filter(CommitOperatorFactory::endsInExistingTable)
          .collect(Collectors.groupingBy(it -> it.target().address()))
          .values()
          .forEach(sinks -> arrange(job, sinks));
    }
  }

  private static void arrange(StreamGraph job, List<CommitOperatorFactory> sinks) {
    String readTable =
        sinks.stream()
            .filter(CommitOperatorFactory::readsItsTable)
            .map(it -> it.target().destination().name())
            .findAny()
            .orElse(null);
    var end = new JointEnd(sinks.size(), job.getJobType() == JobType.BATCH, readTable);
    // A stream that cannot conflict keeps its savepoints instead.
    boolean isJoint = sinks.size() > 1 && (end.isBatch || readTable != null);
    if (isJoint && job.getSavepointRestoreSettings().restoreSavepoint() && !end.isBatch) {
      throw new InvalidInputException(end.refusal("its savepoint"));
    }
    sinks.forEach(it -> it.endWith(isJoint ? end : ALONE));
  }

  private String refusal(String cause) {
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
    return recovers ? new JointEnd(1, true, readTable) : this;
  }

  /** Why none of the sinks may save its rows, if one could conflict after the others had. */
  Optional<String> objection() {
    return sinks == 1 && readTable != null
        ? Optional.of(refusal(BatchExecutionOptions.JOB_RECOVERY_ENABLED.key()))
        : Optional.empty();
  }

  /**
   * One transaction, unless there are too many tables or two sinks for one. Those that may conflict
   * then come first.
   */
  static List<List<Saver.Part>> transactions(List<Saver.Part> parts) {
    var left = new ArrayList<>(parts);
    left.sort(Comparator.comparing(it -> it.since() == null));
    var transactions = new ArrayList<List<Saver.Part>>();
    while (!left.isEmpty()) {
      var next = new HashMap<Long, Saver.Part>();
      left.removeIf(
          it ->
              next.size() < Committer.MOST_TABLES
                  && next.putIfAbsent(it.destination().id(), it) == null);
      transactions.add(List.copyOf(next.values()));
    }
    return transactions;
  }
}
