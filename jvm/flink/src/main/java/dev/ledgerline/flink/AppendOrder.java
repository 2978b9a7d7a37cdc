package dev.ledgerline.flink;

import dev.ledgerline.flink.Step.Submitted;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.graph.StreamEdge;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamingJobGraphGenerator;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperatorFactory;
import org.apache.flink.streaming.runtime.partitioner.ForwardForUnspecifiedPartitioner;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;
import org.apache.flink.streaming.runtime.partitioner.GlobalPartitioner;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;
import org.apache.flink.streaming.runtime.partitioner.RescalePartitioner;
import org.apache.flink.streaming.runtime.partitioner.ShufflePartitioner;

/**
 * A sink with a key keeps each key's last row. So a table with no key whose rows reach it is read
 * by one subtask, oldest first. Those rows must take one route, which is known to keep their order.
 */
final class AppendOrder {
  /** SQL's operators that give rows in an order of their own. In batch mode they have no state. */
  private static final Pattern REORDERS = Step.operator("\\w*Aggregate|Sort|\\w*Limit|Rank|Match");

  private static final Pattern LOOKUP = Step.operator("LookupJoin");

  private static final Set<Class<?>> DEALERS =
      Set.of(RebalancePartitioner.class, RescalePartitioner.class, ShufflePartitioner.class);

  private AppendOrder() {}

  /** The edges by which a source's rows come to a sink with a key, in their own order. */
  private record Route(Reading source, List<StreamEdge> edges, StageOperator sink) {
    /** Whether both give one table's rows to the same columns of another. */
    boolean meets(Route other) {
      return source.target().id().equals(other.source.target().id())
          && sink.target().id().equals(other.sink.target().id())
          && !Collections.disjoint(values(), other.values());
    }

    private List<String> values() {
      Layout layout = sink.layout();
      return layout.written().stream()
          .filter(it -> !layout.key().contains(it))
          .map(layout.type().getFieldNames()::get)
          .toList();
    }
  }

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
      return;
    }
    var routes = new ArrayList<Route>();
    for (Submitted step : Submitted.allOf(job).toList()) {
      if (step.operator() instanceof StageOperator sink && sink.layout().isKeyed()) {
        gather(step, List.of(), sink, routes);
      }
    }
    for (Route route : routes) {
      Reading source = route.source;
      if (source.demands().inOrder && routes.stream().filter(route::meets).count() > 1) {
        Hazard.SPLIT_SOURCES.refuse(
            job,
            ("the rows of %s reach \"%s\" by several branches or INSERTs, which Flink runs in no"
                    + " order, so a key could get an older row. Read that table once, with CASE or"
                    + " OR in place of the split. It is right if each key keeps to one branch")
                .formatted(source.name(), route.sink.target().destination().name()));
      }
      // Flink's planner keeps the order of the changes that it knows of.
      if (source.givesChanges() ? !source.isSql() : source.demands().inOrder) {
        keep(job, route);
      }
    }
  }

  private static void keep(StreamGraph job, Route route) {
    boolean isKnown = true;
    boolean isJoined = false;
    for (StreamEdge edge : route.edges) {
      if (dealsOut(job, edge)) {
        edge.setPartitioner(new GlobalPartitioner<>());
      }
      var step = new Submitted(job, job.getTargetVertex(edge));
      isKnown &= keepsOrder(edge, step);
      isJoined |= step.is(LOOKUP);
    }
    if (!isKnown && !isJoined) {
      Hazard.UNORDERED_ROWS.refuse(
          job,
          ("the rows of %s reach \"%s\" by a step that is not known to keep their order, so a key"
                  + " could get an older row. Leave out any partitioning and any unordered"
                  + " asynchronous step")
              .formatted(route.source.name(), route.sink.target().destination().name()));
    }
  }

  private static void gather(
      Submitted step, List<StreamEdge> onward, StageOperator sink, List<Route> routes) {
    step.reading().ifPresent(it -> routes.add(new Route(it, onward, sink)));
    if (!reorders(step)) {
      for (StreamEdge edge : step.step().getInEdges()) {
        var from = new Submitted(step.job(), step.job().getSourceVertex(edge));
        gather(from, Stream.concat(Stream.of(edge), onward.stream()).toList(), sink, routes);
      }
    }
  }

  /** In batch mode, so does an edge between steps that are not chained. */
  private static boolean dealsOut(StreamGraph job, StreamEdge edge) {
    return DEALERS.contains(edge.getPartitioner().getClass())
        || edge.getPartitioner() instanceof ForwardForUnspecifiedPartitioner
            && !StreamingJobGraphGenerator.isChainable(edge, job);
  }

  private static boolean keepsOrder(StreamEdge edge, Submitted to) {
    if (edge.getPartitioner() instanceof KeyGroupStreamPartitioner) {
      // Only these are known to go by the sink's key.
      return to.operator() instanceof StageOperator || to.is(Upstream.MATERIALIZER);
    }
    boolean overtakes =
        to.factory() instanceof AsyncWaitOperatorFactory
            && Operators.read(to.factory(), "outputMode") != AsyncDataStream.OutputMode.ORDERED;
    return (edge.getPartitioner() instanceof ForwardPartitioner
            || edge.getPartitioner() instanceof GlobalPartitioner)
        && !overtakes;
  }
}
