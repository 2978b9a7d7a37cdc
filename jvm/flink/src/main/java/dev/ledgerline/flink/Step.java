package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.streaming.api.graph.StreamNode;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.SourceOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;

/** An operator of a job, as a sink sees it being planned or as it is in a whole job's graph. */
interface Step {
  /** Matches the descriptions of SQL's operators with these names. A constant may span lines. */
  static Pattern operator(String names) {
    return Pattern.compile("(\\[\\d+]:)?(" + names + ")(\\(|$)", Pattern.DOTALL);
  }

  String description();

  List<Step> inputs();

  boolean keepsState();

  /** What it reads, if it is a lake's source. */
  Optional<Reading> reading();

  /** May be null unless it has one input. */
  StreamOperatorFactory<?> factory();

  void replaceFactory(StreamOperatorFactory<?> factory);

  /** The fields of its rows, if it is one of SQL's operators. */
  RowType rowType();

  default boolean is(Pattern operator) {
    return operator.matcher(String.valueOf(description())).lookingAt();
  }

  /** Itself, and every step that leads to it. */
  default Stream<Step> upstream() {
    var found = new LinkedHashSet<Step>(List.of(this));
    for (var unvisited = new ArrayDeque<>(found); !unvisited.isEmpty(); ) {
      unvisited.remove().inputs().stream().filter(found::add).forEach(unvisited::add);
    }
    return found.stream();
  }

  /** The lakes' sources that lead to it. */
  default Stream<Reading> readings() {
    return upstream().flatMap(it -> it.reading().stream());
  }

  /** A step of a job that is being planned. */
  record Planned(Transformation<?> step) implements Step {
    @Override
    public String description() {
      return step.getDescription();
    }

    @Override
    public List<Step> inputs() {
      return step.getInputs().stream().<Step>map(Planned::new).toList();
    }

    @Override
    public boolean keepsState() {
      return step instanceof OneInputTransformation<?, ?> single
          ? single.getStateKeySelector() != null
          : step instanceof PhysicalTransformation && step.getInputs().size() > 1;
    }

    @Override
    public Optional<Reading> reading() {
      return step instanceof SourceTransformation<?, ?, ?> source
              && source.getSource() instanceof Reading it
          ? Optional.of(it)
          : Optional.empty();
    }

    @Override
    public StreamOperatorFactory<?> factory() {
      return step instanceof OneInputTransformation<?, ?> it ? it.getOperatorFactory() : null;
    }

    @Override
    public void replaceFactory(StreamOperatorFactory<?> factory) {
      Operators.write(step, "operatorFactory", factory);
    }

    @Override
    public RowType rowType() {
      return ((InternalTypeInfo<?>) step.getOutputType()).toRowType();
    }
  }

  /** A step of a job that is being submitted. */
  record Submitted(StreamGraph job, StreamNode step) implements Step {
    static Stream<Submitted> allOf(StreamGraph job) {
      return job.getStreamNodes().stream().map(it -> new Submitted(job, it));
    }

    Stream<Submitted> outputs() {
      return step.getOutEdges().stream().map(it -> new Submitted(job, job.getTargetVertex(it)));
    }

    /** Null unless it is a plain one. */
    Object operator() {
      return factory() instanceof SimpleOperatorFactory ? Operators.operator(this) : null;
    }

    boolean leadsToLake() {
      return allOf(job)
          .filter(it -> it.factory() instanceof CommitOperatorFactory)
          .anyMatch(it -> it.upstream().anyMatch(this::equals));
    }

    boolean touchesLake() {
      return readings().findAny().isPresent() || leadsToLake();
    }

    @Override
    public String description() {
      // A program's own operator is described by its name, which may be one of SQL's.
      String description = String.valueOf(step.getOperatorDescription());
      return description.matches("\\w+") ? "" : description;
    }

    /** The parts of a union share the number of their input. */
    @Override
    public List<Step> inputs() {
      var inputs = new TreeMap<Integer, List<Step>>();
      for (var edge : step.getInEdges()) {
        inputs
            .computeIfAbsent(edge.getTypeNumber(), it -> new ArrayList<>())
            .add(new Submitted(job, job.getSourceVertex(edge)));
      }
      return inputs.values().stream().<Step>map(Union::new).toList();
    }

    @Override
    public boolean keepsState() {
      return step.getStatePartitioners().length > 0 || inputs().size() > 1;
    }

    @Override
    public Optional<Reading> reading() {
      return factory() instanceof SourceOperatorFactory<?> source
              && Operators.read(source, "source") instanceof Reading it
          ? Optional.of(it)
          : Optional.empty();
    }

    @Override
    public StreamOperatorFactory<?> factory() {
      return step.getOperatorFactory();
    }

    @Override
    public void replaceFactory(StreamOperatorFactory<?> factory) {
      Operators.write(step, "operatorFactory", factory);
    }

    @Override
    public RowType rowType() {
      return RowType.of((LogicalType[]) Operators.read(step.getTypeSerializerOut(), "types"));
    }
  }

  /** The rows of some steps together. It has no operator. */
  record Union(List<Step> inputs) implements Step {
    @Override
    public String description() {
      return "Union";
    }

    @Override
    public boolean keepsState() {
      return false;
    }

    @Override
    public Optional<Reading> reading() {
      return Optional.empty();
    }

    @Override
    public StreamOperatorFactory<?> factory() {
      return null;
    }

    @Override
    public void replaceFactory(StreamOperatorFactory<?> factory) {
      throw new UnsupportedOperationException("a union has no operator");
    }

    @Override
    public RowType rowType() {
      return inputs.get(0).rowType();
    }
  }
}
