package dev.ledgerline.flink;

import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.util.FlinkRuntimeException;

/** Checks whole jobs that read or write a lake. */
public final class LakeJobs {
  private LakeJobs() {}

  /**
   * Refuses a job whose results could be wrong, and readies any other to run. An environment does
   * so for the jobs that it executes. A program that sends a job by itself must call this before
   * {@link StreamGraph#getJobGraph()}.
   *
   * @return the graph that it was given
   */
  public static StreamGraph check(StreamGraph job) {
    Hazard.checkNames(job);
    OtherSinks.mend(job);
    Refusals.check(job);
    AppendOrder.keep(job);
    Unions.keepOrder(job);
    JointEnd.arrange(job);
    for (Step step : Step.Submitted.allOf(job).toList()) {
      step.reading().ifPresent(it -> it.demands().isChecked = true);
      if (step.factory() instanceof CommitOperatorFactory sink) {
        sink.isChecked = true;
      }
    }
    return job;
  }

  /** Fails a source or a sink for good as it opens, unless its job was checked. */
  static void requireChecked(boolean isChecked) {
    if (!isChecked) {
      throw new SuppressRestartsException(
          new FlinkRuntimeException(
              "This job uses a lake, but was not checked as a whole. Have its environment execute"
                  + " it, or call LakeJobs.check(streamGraph) before getJobGraph()"));
    }
  }
}
