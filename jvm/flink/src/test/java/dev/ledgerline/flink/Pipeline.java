package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Commit;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Rows;
import dev.ledgerline.Snapshot;
import dev.ledgerline.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.minicluster.RpcServiceSharing;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * A job whose every snapshot can be checked. Event n is appended to "events". It also sets its
 * key's row of "latest" to n, or deletes that row if n divides by 7.
 */
final class Pipeline {
  static final int KEYS = 20;
  static final RowType TYPE =
      (RowType)
          DataTypes.ROW(
                  DataTypes.FIELD("id", DataTypes.BIGINT()),
                  DataTypes.FIELD("kg", DataTypes.BIGINT()))
              .getLogicalType();

  /** While this is positive, the next rows each fail their task. */
  static final AtomicInteger FAILURES = new AtomicInteger();

  private Pipeline() {}

  static void create(Lake lake) {
    lake.createTable("events", Fixtures.PAIRS);
    lake.createTable("latest", Fixtures.PAIRS, Fixtures.KEYED);
  }

  static void write(Table table, BiFunction<Table, Rows, Commit> how, long... pairs) {
    try (var allocator = new RootAllocator();
        var batch = Fixtures.pairs(allocator, pairs)) {
      how.apply(table, Rows.of(batch));
    }
  }

  static Configuration configuration(Path checkpoints) {
    return Configuration.fromMap(
        Map.of(
            "execution.checkpointing.interval", "200 ms",
            "execution.checkpointing.dir", checkpoints.toUri().toString(),
            "execution.checkpointing.num-retained", "3",
            "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION",
            "restart-strategy.type", "fixed-delay",
            "restart-strategy.fixed-delay.attempts", "100",
            "restart-strategy.fixed-delay.delay", "50 ms",
            "pipeline.max-parallelism", "8",
            "rest.bind-port", "0",
            "rest.bind-address", "127.0.0.1"));
  }

  static DataStream<Long> events(StreamExecutionEnvironment env, String uid, long count) {
    var source =
        new DataGeneratorSource<>(n -> n, count, RateLimiterStrategy.perSecond(400), Types.LONG);
    return env.fromSource(source, WatermarkStrategy.noWatermarks(), uid).uid(uid).setParallelism(1);
  }

  static RowData appended(long n) {
    if (FAILURES.get() > 0 && FAILURES.getAndDecrement() > 0) {
      throw new IllegalStateException("as asked");
    }
    return GenericRowData.of(n, n);
  }

  static RowData changed(long n) {
    return GenericRowData.ofKind(n % 7 == 0 ? RowKind.DELETE : RowKind.UPDATE_AFTER, n % KEYS, n);
  }

  static JobGraph graph(
      Configuration configuration, Path lake, long count, UnaryOperator<LakeSink> edit) {
    return graph(configuration, lake.toString(), count, edit);
  }

  static JobGraph graph(
      Configuration configuration, String lake, long count, UnaryOperator<LakeSink> edit) {
    var env = new StreamExecutionEnvironment(configuration);
    DataStream<Long> events = events(env, "source", count);
    var type = InternalTypeInfo.of(TYPE);
    edit.apply(LakeSink.into(lake, "events").uid("events"))
        .write(events.map(Pipeline::appended, type).setParallelism(1), TYPE);
    edit.apply(LakeSink.into(lake, "latest").uid("latest"))
        .write(events.map(Pipeline::changed, type).setParallelism(1), TYPE);
    return LakeJobs.check(env.getStreamGraph()).getJobGraph();
  }

  /** Checks that a snapshot has events 0 to n - 1 once each, and just their changes. Gives n. */
  static long check(Lake lake) {
    try (Snapshot snapshot = lake.snapshot(List.of("events", "latest"))) {
      List<String> events = Fixtures.rows(snapshot.table("events").scan()::read);
      assertThat(events)
          .isEqualTo(LongStream.range(0, events.size()).mapToObj(n -> n + " " + n).toList());
      Stream<String> latest =
          LongStream.range(Math.max(0, events.size() - KEYS), events.size())
              .filter(n -> n % 7 != 0)
              .mapToObj(n -> n % KEYS + " " + n);
      assertThat(Fixtures.rows(snapshot.table("latest").scan()::read))
          .containsExactlyInAnyOrderElementsOf(latest.toList());
      return events.size();
    }
  }

  /** Checks snapshots until one has at least so many more events than now. */
  static void awaitMore(Lake lake, long more) throws Exception {
    long wanted = check(lake) + more;
    Fixtures.await("more events", () -> check(lake) >= wanted);
  }

  /** A cluster whose parts talk through sockets, and whose JobManager can be deposed. */
  static MiniCluster cluster(Configuration given) throws Exception {
    var configuration = new Configuration(given);
    configuration.setString("taskmanager.bind-host", "127.0.0.1");
    configuration.setString("jobmanager.bind-host", "127.0.0.1");
    var cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumTaskManagers(2)
                .setNumSlotsPerTaskManager(4)
                .setRpcServiceSharing(RpcServiceSharing.DEDICATED)
                .setHaServices(MiniCluster.HaServices.WITH_LEADERSHIP_CONTROL)
                .build());
    cluster.start();
    return cluster;
  }

  /**
   * Runs in a process of its own, given the lake, a folder for checkpoints, a parallelism and
   * perhaps a checkpoint.
   */
  public static void main(String[] arguments) throws Exception {
    Configuration configuration = configuration(Path.of(arguments[1]));
    JobGraph graph =
        graph(
            configuration,
            Path.of(arguments[0]),
            Long.MAX_VALUE,
            sink -> sink.parallelism(Integer.parseInt(arguments[2])));
    if (arguments.length > 3) {
      graph.setSavepointRestoreSettings(SavepointRestoreSettings.forPath(arguments[3]));
    }
    try (var cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(4)
                .build())) {
      cluster.start();
      cluster.executeJobBlocking(graph);
    }
  }
}
