package dev.ledgerline.flink;

import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;

/**
 * The step behind a union has as many subtasks as the first branch. Flink deals out the rows of a
 * branch with one subtask to them in turn, so a retraction can overtake its row.
 */
final class Unions {
  private Unions() {}

  /** Sends all the changes of such a branch to one subtask. No operator's id changes. */
  static void keepOrder(StreamGraph job) {
    for (StreamNode node : job.getStreamNodes()) {
      for (StreamEdge edge : node.getInEdges()) {
        StreamNode branch = job.getSourceVertex(edge);
        if (node.getInEdges().size() > 1
            && edge.getPartitioner() instanceof RebalancePartitioner
            && branch.getParallelism() == 1
            && Changelog.mayUpdate(new Step.Submitted(job, branch))) {
          edge.setPartitioner(new GlobalPartitioner<>());
        }
      }
    }
  }
}
