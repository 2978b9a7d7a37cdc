package dev.ledgerline.flink;

import dev.ledgerline.flink.Step.Submitted;
import java.util.regex.Pattern;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamingJobGraphGenerator;
import org.apache.flink.streaming.runtime.partitioner.ForwardForUnspecifiedPartitioner;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;

/**
 * A sink with a key keeps each key's last row. So a table with no key whose rows reach it is read
 * by one subtask, oldest first.
 */
final class AppendOrder {
  /** SQL's operators that give rows in an order of their own. In batch mode they have no state. */
  private static final Pattern REORDERS = Step.operator("\\w*Aggregate|Sort|\\w*Limit|Rank|Match");

  private AppendOrder() {}

  /** Asks that of the sources whose rows come to this step in their own order. */
  static void demand(Step step) {
    step.reading().ifPresent(it -> it.demands().inOrder = !it.isKeyed());
    if (!reorders(step)) {
      step.inputs().forEach(AppendOrder::demand);
    }
  }

  /** The step with which Flink readies changes for a sink also keeps each key's last row. */
  private static boolean reorders(Step step) {
    return step.keepsState() && !step.is(Upstream.MATERIALIZER) || step.is(REORDERS);
  }

  /** Keeps such rows in one subtask where Flink would deal them out. No operator's id changes. */
  static void keep(StreamGraph job) {
    if (Hazard.UNORDERED_ROWS.isAllowedIn(job)) {
      Submitted.allOf(job)
          .flatMap(it -> it.reading().stream())
          .forEach(it -> it.demands().inOrder = false);
    }
    for (Submitted step : Submitted.allOf(job).filter(AppendOrder::givesOrderedInserts).toList()) {
      for (StreamEdge edge : step.step().getOutEdges()) {
        if (dealsOut(job, edge)) {
          edge.setPartitioner(new GlobalPartitioner<>());
        }
      }
    }
  }

  /** In batch mode, so does an edge between steps that are not chained. */
  private static boolean dealsOut(StreamGraph job, StreamEdge edge) {
    return edge.getPartitioner() instanceof RebalancePartitioner
        || edge.getPartitioner() instanceof ForwardForUnspecifiedPartitioner
            && !StreamingJobGraphGenerator.isChainable(edge, job);
  }

  private static boolean givesOrderedInserts(Step step) {
    return step.readings().anyMatch(it -> it.isSql() && it.demands().inOrder && !it.givesChanges())
        && step.upstream().noneMatch(AppendOrder::reorders);
  }
}
