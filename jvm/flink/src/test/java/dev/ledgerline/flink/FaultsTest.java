package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures within a running cluster, savepoints, and rival jobs. */
class FaultsTest extends WithCluster {
  private static final long ENDLESS = Long.MAX_VALUE;

  private JobID submit(long count, String savepoint, UnaryOperator<LakeSink> edit)
      throws Exception {
    return submit(Pipeline.graph(configuration, place, count, edit), savepoint);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tasksAndManagersFail(boolean isUnaligned) throws Exception {
    configuration.set(CheckpointingOptions.ENABLE_UNALIGNED, isUnaligned);
    final JobID job = submit(ENDLESS, null, sink -> sink.parallelism(3));
    Runnable check =
        () -> {
          // With unaligned checkpoints a barrier may overtake other rows on its way to each table.
          if (!isUnaligned) {
            Pipeline.check(lake);
          }
        };
    for (int round = 0; round < 6; round++) {
      long wanted = lake.table("events").version() + 2;
      Fixtures.await(
          "commits",
          () -> {
            check.run();
            return lake.table("events").version() >= wanted;
          });
      strike(job, round);
    }
    long wanted = lake.table("events").version() + 2;
    Fixtures.await("commits", () -> lake.table("events").version() >= wanted);
    savepoint(job, true);
    assertThat(Pipeline.check(lake)).isPositive();
  }

  @Test
  void pipelinesThatShareNothingFailAndEndApart() throws Exception {
    var env = new StreamExecutionEnvironment(configuration).setParallelism(2);
    lake.createTable("short", Fixtures.PAIRS);
    Map<String, Long> counts = Map.of("events", 1600L, "short", 400L);
    counts.forEach(
        (table, count) ->
            LakeSink.into(place.toString(), table)
                .write(
                    Pipeline.events(env, table, count)
                        .map(Pipeline::appended, InternalTypeInfo.of(Pipeline.TYPE)),
                    Pipeline.TYPE));
    JobID job =
        cluster.submitJob(LakeJobs.check(env.getStreamGraph()).getJobGraph()).get().getJobID();
    for (int version = 1; version <= 7; version += 2) {
      int wanted = version;
      Fixtures.await(
          "commits",
          () -> lake.table("events").version() >= wanted || cluster.requestJobResult(job).isDone());
      Pipeline.FAILURES.set(1);
    }
    assertThat(failure(job)).isEmpty();
    counts.forEach(
        (table, count) ->
            assertThat(Fixtures.rows(lake.table(table)))
                .isEqualTo(LongStream.range(0, count).mapToObj(n -> n + " " + n).toList()));
  }

  @Test
  void jobsAreRescaledThroughSavepoints() throws Exception {
    String savepoint = null;
    for (int parallelism : List.of(1, 4, 2)) {
      JobID job = submit(ENDLESS, savepoint, sink -> sink.parallelism(parallelism));
      Pipeline.awaitMore(lake, 100);
      savepoint = savepoint(job, true);
    }
    Pipeline.check(lake);
    assertThat(lake.table("events").history(1).get(0).tables())
        .containsExactlyInAnyOrder(lake.table("events").id(), lake.table("latest").id());
  }

  @Test
  void jobsThatStartAfreshAreNoReplays() throws Exception {
    var fixed = new JobID();
    for (int run = 1; run <= 2; run++) {
      JobGraph graph = Pipeline.graph(configuration, place, 100, sink -> sink);
      graph.setJobID(fixed);
      try (MiniCluster own = Pipeline.cluster(configuration)) {
        own.executeJobBlocking(graph);
      }
      assertThat(Fixtures.rows(lake.table("events"))).hasSize(100 * run);
      configuration.set(
          CheckpointingOptions.CHECKPOINTS_DIRECTORY, folder.resolve("others").toUri().toString());
    }
  }

  @Test
  void olderSavepointsAreRefusedUnlessTheReplayIsAskedFor() throws Exception {
    JobID first = submit(ENDLESS, null, sink -> sink);
    Pipeline.awaitMore(lake, 50);
    String older = savepoint(first, false);
    long version = lake.table("events").version();
    Fixtures.await("later commits", () -> lake.table("events").version() > version + 3);
    String refusal = failure(submit(ENDLESS, older, sink -> sink));
    assertThat(refusal)
        .contains("is older than the table", "Restore the job from its latest checkpoint");
    String writer = lake.table("events").history(1).get(0).writer().orElseThrow().name();
    assertThat(lake.table("events").writerState(writer).epoch())
        .as("the running job's epoch")
        .isOne();
    savepoint(first, true);
    final long saved = Pipeline.check(lake);

    Matcher id = Pattern.compile("replayFrom\\((\\d+)\\)").matcher(refusal);
    assertThat(id.find()).isTrue();
    long checkpoint = Long.parseLong(id.group(1));
    assertThat(failure(submit(ENDLESS, older, sink -> sink.replayFrom(checkpoint + 1))))
        .contains("is older than the table");
    JobID replay = submit(ENDLESS, older, sink -> sink.replayFrom(checkpoint));
    Fixtures.await(
        "rows that are written again",
        () -> {
          List<String> events = Fixtures.rows(lake.table("events"));
          return Collections.frequency(events, (saved - 1) + " " + (saved - 1)) == 2;
        });
    savepoint(replay, true);
  }

  @Test
  void ofTwoJobsFromOneSavepointOneIsRefused() throws Exception {
    JobID first = submit(ENDLESS, null, sink -> sink);
    Pipeline.awaitMore(lake, 50);
    String savepoint = savepoint(first, true);
    var rivals =
        new ArrayList<>(
            List.of(
                submit(ENDLESS, savepoint, sink -> sink),
                submit(ENDLESS, savepoint, sink -> sink)));
    Fixtures.await(
        "a refusal",
        () -> {
          Pipeline.check(lake);
          for (JobID rival : rivals) {
            if (cluster.getJobStatus(rival).get() == JobStatus.FAILED) {
              assertThat(failure(rival)).contains("is older than the table");
              return rivals.remove(rival);
            }
          }
          return false;
        });
    Pipeline.awaitMore(lake, 100);
    savepoint(rivals.get(0), true);
    Pipeline.check(lake);
  }

  @Test
  void stateIsNotGivenToAnotherTable() throws Exception {
    JobID first = submit(ENDLESS, null, sink -> sink);
    Pipeline.awaitMore(lake, 1);
    String savepoint = savepoint(first, true);
    lake.renameTable("events", "old");
    lake.createTable("events", Fixtures.PAIRS);
    assertThat(failure(submit(ENDLESS, savepoint, sink -> sink)))
        .contains("a sink for another table");
  }

  @Test
  void batchJobsThatFailAfterTheirCommitSaveOnce() throws Exception {
    var env =
        new StreamExecutionEnvironment(configuration)
            .setRuntimeMode(RuntimeExecutionMode.BATCH)
            .setParallelism(2);
    LakeSink.into(place.toString(), "events")
        .write(
            env.fromSequence(0, 99).map(Pipeline::appended, InternalTypeInfo.of(Pipeline.TYPE)),
            Pipeline.TYPE);
    JobGraph graph = LakeJobs.check(env.getStreamGraph()).getJobGraph();
    // The same graph under the same id is what a JobManager that failed over runs again.
    for (int attempt = 0; attempt < 2; attempt++) {
      try (MiniCluster own = Pipeline.cluster(configuration)) {
        own.executeJobBlocking(graph);
      }
    }
    assertThat(Fixtures.rows(lake.table("events"))).hasSize(100);
  }

  @Test
  void batchJobsKeepEachKeysOrder() throws Exception {
    var env =
        new StreamExecutionEnvironment(configuration)
            .setRuntimeMode(RuntimeExecutionMode.BATCH)
            .setParallelism(1);
    DataStream<Long> events = env.fromSequence(0, 999);
    var type = InternalTypeInfo.of(Pipeline.TYPE);
    LakeSink.into(place.toString(), "events")
        .write(events.map(Pipeline::appended, type), Pipeline.TYPE);
    LakeSink.into(place.toString(), "latest")
        .parallelism(3)
        .write(events.map(Pipeline::changed, type), Pipeline.TYPE);
    cluster.executeJobBlocking(LakeJobs.check(env.getStreamGraph()).getJobGraph());
    assertThat(Pipeline.check(lake)).isEqualTo(1000);
  }

  private JobID submitWithOneThatEnds(String savepoint, UnaryOperator<LakeSink> edit)
      throws Exception {
    var env = new StreamExecutionEnvironment(configuration).setParallelism(1);
    for (String table : List.of("events", "latest")) {
      DataStream<Long> events = Pipeline.events(env, table, table.equals("events") ? ENDLESS : 1);
      edit.apply(LakeSink.into(place.toString(), table).uid(table))
          .write(events.map(Pipeline::appended, InternalTypeInfo.of(Pipeline.TYPE)), Pipeline.TYPE);
    }
    return submit(LakeJobs.check(env.getStreamGraph()).getJobGraph(), savepoint);
  }

  private void awaitCommits(JobID job) throws Exception {
    long wanted = lake.table("events").version() + 5;
    await(job, () -> lake.table("events").version() >= wanted);
  }

  @Test
  void refusalsNameTheRestoredCheckpointThoughOneSinkHasFinished() throws Exception {
    JobID first = submitWithOneThatEnds(null, sink -> sink);
    awaitCommits(first);
    final String older = savepoint(first, false);
    awaitCommits(first);
    savepoint(first, true);
    String refusal = failure(submitWithOneThatEnds(older, sink -> sink));
    Matcher id = Pattern.compile("replayFrom\\((\\d+)\\)").matcher(refusal);
    assertThat(id.find()).isTrue();
    JobID replay =
        submitWithOneThatEnds(older, sink -> sink.replayFrom(Long.parseLong(id.group(1))));
    awaitCommits(replay);
    savepoint(replay, true);
  }

  @Test
  void moreKeysThanOneMessageHoldsAreSaved() throws Exception {
    configuration.setString("execution.checkpointing.interval", "1 h");
    var env = new StreamExecutionEnvironment(configuration).setParallelism(2);
    LakeSink.into(place.toString(), "latest")
        .write(
            env.fromSequence(1, 150_000)
                .map(Pipeline::appended, InternalTypeInfo.of(Pipeline.TYPE)),
            Pipeline.TYPE);
    cluster.executeJobBlocking(LakeJobs.check(env.getStreamGraph()).getJobGraph());
    assertThat(lake.table("latest").latest().scan().count()).isEqualTo(150_000);
  }

  @Test
  void twoSinksOfOneTableAreRefused() throws Exception {
    var env = new StreamExecutionEnvironment(configuration).setParallelism(1);
    DataStream<RowData> rows =
        env.fromSequence(1, 9).map(Pipeline::appended, InternalTypeInfo.of(Pipeline.TYPE));
    LakeSink.into(place.toString(), "events").write(rows, Pipeline.TYPE);
    LakeSink.into(place.toString(), "events").write(rows, Pipeline.TYPE);
    assertThat(
            failure(
                cluster
                    .submitJob(LakeJobs.check(env.getStreamGraph()).getJobGraph())
                    .get()
                    .getJobID()))
        .contains("two sinks of this job");
  }
}
