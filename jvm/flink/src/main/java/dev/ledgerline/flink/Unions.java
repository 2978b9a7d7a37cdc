package dev.ledgerline.flink;

import dev.ledgerline.flink.Step.Submitted;
import java.util.regex.Pattern;
import org.apache.flink.runtime.jobgraph.JobType;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;

/**
 * The step behind a union has as many subtasks as the first branch. Flink deals out the rows of a
 * branch with another number to them in turn, so a retraction can overtake its row.
 */
final class Unions {
  private static final Pattern OF_SQL = Step.operator("\\w+");

  private Unions() {}

  /**
   * Sends all the rows of a branch with one subtask to one subtask, which changes no operator's id.
   * Refuses any other such branch that may change its rows.
   */
  static void keepOrder(StreamGraph job) {
    if (job.getJobType() == JobType.BATCH) {
      return;
    }
    for (StreamNode node : job.getStreamNodes()) {
      for (StreamEdge edge : node.getInEdges()) {
        var branch = new Submitted(job, job.getSourceVertex(edge));
        if (!isDealtOut(node, edge) || !(branch.is(OF_SQL) || givesChanges(branch))) {
          continue;
        }
        if (branch.step().getParallelism() == 1) {
          edge.setPartitioner(new GlobalPartitioner<>());
        } else if (branch.touchesLake() && branch.upstream().anyMatch(Unions::givesChanges)) {
          Hazard.UNEQUAL_BRANCHES.refuse(
              job,
              ("a branch of this UNION ALL has %d subtasks and the first has %d, so Flink would"
                      + " reorder its changes and leave stale rows. Put that branch first, or give"
                      + " them the same parallelism")
                  .formatted(branch.step().getParallelism(), node.getParallelism()));
        }
      }
    }
  }

  /** The branches of a union share the number of their input. */
  private static boolean isDealtOut(StreamNode node, StreamEdge edge) {
    return edge.getPartitioner() instanceof RebalancePartitioner
        && node.getParallelism() > 1
        && node.getInEdges().stream()
                .filter(it -> it.getTypeNumber() == edge.getTypeNumber())
                .count()
            > 1;
  }

  private static boolean givesChanges(Step step) {
    return step.is(OF_SQL) && step.keepsState()
        || step.reading().filter(it -> it.isSql() && it.givesChanges()).isPresent();
  }
}
