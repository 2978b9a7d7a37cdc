package dev.ledgerline.flink;

import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.PipelineExecutor;
import org.apache.flink.core.execution.PipelineExecutorFactory;
import org.apache.flink.core.execution.PipelineExecutorServiceLoader;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;

/**
 * Sees each job of an environment whole, on its way to the cluster. Flink shows a source nothing of
 * its job, and a sink only what leads to it.
 */
record Submission(PipelineExecutorServiceLoader planned) implements PipelineExecutorServiceLoader {
  private static final String LOADER = "executorServiceLoader";
  private static final String REAL = "realExecEnv";

  static synchronized void watch(StreamExecutionEnvironment given) {
    // SQL's planner gives connectors a stand-in for the environment that runs the job.
    boolean standsIn = FieldUtils.getField(given.getClass(), REAL, true) != null;
    Object env = standsIn ? Operators.read(given, REAL) : given;
    var loader = (PipelineExecutorServiceLoader) Operators.read(env, LOADER);
    if (!(loader instanceof Submission)) {
      Operators.write(env, LOADER, new Submission(loader));
    }
  }

  @Override
  public PipelineExecutorFactory getExecutorFactory(Configuration settings) throws Exception {
    return new Factory(planned.getExecutorFactory(settings));
  }

  @Override
  public Stream<String> getExecutorNames() {
    return planned.getExecutorNames();
  }

  private record Factory(PipelineExecutorFactory planned) implements PipelineExecutorFactory {
    @Override
    public String getName() {
      return planned.getName();
    }

    @Override
    public boolean isCompatibleWith(Configuration settings) {
      return planned.isCompatibleWith(settings);
    }

    @Override
    public PipelineExecutor getExecutor(Configuration settings) {
      PipelineExecutor executor = planned.getExecutor(settings);
      return (pipeline, options, classes) -> {
        return executor.execute(LakeJobs.check((StreamGraph) pipeline), options, classes);
      };
    }
  }
}
