package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Servers;
import dev.ledgerline.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job follows two tables while they are written. It copies both, and also appends each change of
 * the keyed one to "trail", with the weight that it last saw for that key.
 */
class SourceFaultsTest extends WithCluster {
  private static final int ROWS = Pipeline.KEYS;
  private static final long DELETED = 99_999;

  private final Map<Long, Long> weights = new HashMap<>();
  private final List<String> trail = new ArrayList<>();
  private long written;

  @BeforeEach
  void create() {
    lake.createTable("events_copy", Fixtures.PAIRS);
    lake.createTable("latest_copy", Fixtures.PAIRS, Fixtures.KEYED);
    lake.createTable("trail", Fixtures.PAIRS);
  }

  private void append() {
    Pipeline.write(
        lake.table("events"),
        Table::append,
        LongStream.range(written, written += 2 * ROWS).toArray());
  }

  private void change(long key, long kg) {
    trail.add(key + " " + (weights.getOrDefault(key, 0L) * (DELETED + 1) + kg));
    weights.put(key, kg);
  }

  private void upsert() {
    Pipeline.write(
        lake.table("latest"),
        Table::upsert,
        LongStream.range(0, ROWS).flatMap(it -> LongStream.of(it, written)).toArray());
    LongStream.range(0, ROWS).forEach(key -> change(key, written));
  }

  private void writeMore() {
    for (int round = 0; round < 4; round++) {
      append();
      upsert();
      Pipeline.write(lake.table("latest"), Table::deleteKeys, round, 0);
      change(round, DELETED);
    }
  }

  /** So that checkpoints and failures come amid splits. */
  private static RowData slowly(RowData row) throws InterruptedException {
    Pipeline.appended(0);
    Thread.sleep(5);
    return row;
  }

  private static final class Trail extends RichMapFunction<RowData, RowData> {
    private static final long serialVersionUID = 1L;

    @Override
    public RowData map(RowData row) throws IOException {
      var last = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Types.LONG));
      long before = last.value() == null ? 0 : last.value();
      last.update(row.getRowKind() == RowKind.DELETE ? DELETED : row.getLong(1));
      return GenericRowData.of(row.getLong(0), before * (DELETED + 1) + last.value());
    }
  }

  private DataStream<RowData> copy(
      StreamExecutionEnvironment env, String table, LakeSource source) {
    DataStream<RowData> read = source.follow().read(env).uid(table);
    DataStream<RowData> rows = read.map(SourceFaultsTest::slowly, read.getType());
    LakeSink.into(place.toString(), table + "_copy").uid(table).write(rows, LakeSource.type(read));
    return rows;
  }

  private JobID follow(int parallelism, String savepoint, String... columns) throws Exception {
    var env = new StreamExecutionEnvironment(configuration).setParallelism(parallelism);
    LakeSource events = LakeSource.from(place.toString(), "events");
    copy(env, "events", columns.length == 0 ? events : events.columns(columns));
    DataStream<RowData> changes =
        copy(env, "latest", LakeSource.from(place.toString(), "latest").at(1));
    LakeSink.into(place.toString(), "trail")
        .uid("trail")
        .write(
            changes
                .keyBy(it -> it.getLong(0), Types.LONG)
                .map(new Trail(), changes.getType())
                .uid("last"),
            Pipeline.TYPE);
    return submit(LakeJobs.check(env.getStreamGraph()).getJobGraph(), savepoint);
  }

  private List<String> rows(String table) {
    return Fixtures.rows(lake.table(table));
  }

  private void awaitTrail(JobID job, int lag) throws Exception {
    Fixtures.await(
        "the changes",
        () -> {
          assertThat(cluster.getJobStatus(job).get() == JobStatus.FAILED ? failure(job) : "")
              .isEmpty();
          return rows("trail").size() >= trail.size() - lag;
        });
  }

  private void awaitEvents(JobID job) throws Exception {
    try {
      Fixtures.await("the events", () -> rows("events_copy").size() >= written / 2);
    } catch (AssertionError late) {
      var missing = new ArrayList<>(rows("events"));
      missing.removeAll(rows("events_copy"));
      JobStatus status = cluster.getJobStatus(job).get();
      String state = status == JobStatus.FAILED ? failure(job) : status.toString();
      throw new AssertionError(missing + " are missing, and the job is: " + state, late);
    }
  }

  private String finish(JobID job) throws Exception {
    awaitTrail(job, 0);
    awaitEvents(job);
    final String savepoint = savepoint(job, true);
    assertThat(rows("trail")).containsExactlyInAnyOrderElementsOf(trail);
    assertThat(rows("events_copy")).isEqualTo(rows("events"));
    assertThat(rows("latest_copy")).isEqualTo(rows("latest"));
    return savepoint;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tasksAndManagersFail(boolean isUnaligned) throws Exception {
    configuration.set(CheckpointingOptions.ENABLE_UNALIGNED, isUnaligned);
    // Enough files for several splits.
    IntStream.range(0, 70).forEach(it -> append());
    upsert();
    JobID job = follow(3, null);
    for (int round = 0; round < 6; round++) {
      writeMore();
      awaitTrail(job, 4 * ROWS);
      writeMore();
      strike(job, round);
    }
    writeMore();
    finish(job);
  }

  /** Holds up its task's mail from the end of a checkpoint until it is let go. */
  private static final class Busy implements MapFunction<RowData, RowData>, CheckpointListener {
    private static final long serialVersionUID = 1L;
    private static final ReentrantLock GATE = new ReentrantLock();

    @Override
    public RowData map(RowData row) {
      Pipeline.appended(0);
      return row;
    }

    @Override
    public void notifyCheckpointComplete(long checkpoint) throws InterruptedException {
      GATE.lockInterruptibly();
      GATE.unlock();
    }
  }

  private void checkpointUntil(JobID job, Callable<Boolean> condition) throws Exception {
    await(
        job,
        () -> {
          if (condition.call()) {
            return true;
          }
          cluster.triggerCheckpoint(job).exceptionally(whileRestarting -> null).get();
          return false;
        });
  }

  @Test
  void noUnalignedCheckpointOvertakesTheSplitsOfBusyTasks() throws Exception {
    configuration.set(CheckpointingOptions.ENABLE_UNALIGNED, true);
    configuration.set(CheckpointingOptions.CHECKPOINTING_INTERVAL, Duration.ofDays(10_000));
    var env = new StreamExecutionEnvironment(configuration).setParallelism(1);
    DataStream<RowData> read = LakeSource.from(place.toString(), "events").follow().read(env);
    LakeSink.into(place.toString(), "events_copy")
        .write(read.map(new Busy(), read.getType()), Pipeline.TYPE);
    JobID job = submit(LakeJobs.check(env.getStreamGraph()).getJobGraph(), null);
    append();
    checkpointUntil(job, () -> rows("events_copy").size() == ROWS);
    Future<String> overtaking;
    Busy.GATE.lock();
    try {
      cluster.triggerCheckpoint(job).get();
      await(job, Busy.GATE::hasQueuedThreads);
      // Nothing shows when mail has come. On a slower machine, the test only proves less.
      append();
      Thread.sleep(3000);
      overtaking = cluster.triggerCheckpoint(job);
      Thread.sleep(1000);
    } finally {
      Busy.GATE.unlock();
    }
    overtaking.get();
    Pipeline.FAILURES.set(1);
    Pipeline.write(lake.table("events"), Table::append, -1, -1);
    await(job, () -> Pipeline.FAILURES.get() <= 0);
    checkpointUntil(job, () -> rows("events_copy").contains("-1 -1"));
    assertThat(rows("events_copy")).isEqualTo(rows("events"));
  }

  @Test
  void jobsAreRescaledAmidSplits() throws Exception {
    IntStream.range(0, 100).forEach(it -> append());
    upsert();
    String savepoint = null;
    for (int parallelism : List.of(3, 1, 4)) {
      JobID job = follow(parallelism, savepoint);
      IntStream.range(0, 3).forEach(it -> writeMore());
      awaitTrail(job, 12 * ROWS);
      savepoint = savepoint(job, true);
    }
    writeMore();
    finish(follow(2, savepoint));
  }

  @Test
  void jobsAreRestoredWithOtherColumns() throws Exception {
    append();
    upsert();
    JobID job = follow(2, null);
    Fixtures.await("the first version", () -> rows("events_copy").size() == ROWS);
    Pipeline.write(
        lake.table("events"), Table::append, LongStream.range(written, written += 2000).toArray());
    Fixtures.await("some of the append", () -> rows("events_copy").size() > ROWS);
    String savepoint = savepoint(job, true);
    writeMore();
    finish(follow(2, savepoint, "kg", "id"));
  }

  @Test
  void stateThatHasExpiredOrIsAnotherTablesIsRefused() throws Exception {
    append();
    upsert();
    final String savepoint = finish(follow(1, null));
    lake.renameTable("events", "old");
    lake.createTable("events", Fixtures.PAIRS);
    assertThat(failure(follow(1, savepoint))).contains("dropped or replaced", "with no state");
    lake.dropTable("events");
    lake.renameTable("old", "events");

    append();
    lake.table("events").alter(List.of(Alteration.retention(Duration.ZERO)));
    Servers.command("--lake", place.toString(), "vacuum", "events");
    assertThat(failure(follow(1, savepoint))).contains("no longer retained", "with no state");
  }
}
