package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A test with a running cluster, and the tables of {@link Pipeline} in a folder. */
abstract class WithCluster {
  @TempDir Path folder;
  Path place;
  Lake lake;
  Configuration configuration;
  MiniCluster cluster;

  @BeforeEach
  void start() throws Exception {
    place = folder.resolve("lake");
    lake = Lake.open(place.toString(), Fixtures.CREATE);
    Pipeline.create(lake);
    Pipeline.FAILURES.set(0);
    configuration = Pipeline.configuration(folder.resolve("checkpoints"));
    cluster = Pipeline.cluster(configuration);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
    lake.close();
  }

  String savepoint(JobID job, boolean stops) throws Exception {
    String to = folder.resolve("savepoints").toString();
    var format = SavepointFormatType.CANONICAL;
    return (stops
            ? cluster.stopWithSavepoint(job, to, false, format)
            : cluster.triggerSavepoint(job, to, false, format))
        .get();
  }

  /** Waits for a job's end, and gives why it failed, or nothing. */
  String failure(JobID job) throws Exception {
    return cluster
        .requestJobResult(job)
        .get()
        .getSerializedThrowable()
        .map(it -> it.getFullStringifiedStackTrace())
        .orElse("");
  }

  /** Waits for what a job is to bring about, unless it fails. */
  void await(JobID job, Callable<Boolean> condition) throws Exception {
    Fixtures.await(
        "the job",
        () -> {
          assertThat(cluster.getJobStatus(job).get() == JobStatus.FAILED ? failure(job) : "")
              .isEmpty();
          return condition.call();
        });
  }

  /** Runs the lake's own SQL, in another process. */
  void elsewhere(String statement) throws Exception {
    Servers.command("--lake", place.toString(), "sql", statement);
  }

  JobID submit(JobGraph graph, String savepoint) throws Exception {
    if (savepoint != null) {
      graph.setSavepointRestoreSettings(SavepointRestoreSettings.forPath(savepoint));
    }
    return cluster.submitJob(graph).get().getJobID();
  }

  /** Fails a task, a TaskManager or the JobManager, as the rounds go. */
  void strike(JobID job, int round) throws Exception {
    var leadership = cluster.getHaLeadershipControl().orElseThrow();
    Thread.sleep(ThreadLocalRandom.current().nextInt(200));
    switch (round % 3) {
      case 0 -> Pipeline.FAILURES.set(2);
      case 1 -> {
        cluster.startTaskManager();
        cluster.terminateTaskManager(round / 3).get();
      }
      default -> {
        leadership.revokeJobMasterLeadership(job).get();
        leadership.grantJobMasterLeadership(job).get();
      }
    }
  }
}
