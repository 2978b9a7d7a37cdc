import dev.ledgerline.Changes;
import dev.ledgerline.Lake;
import dev.ledgerline.Subscription;
import dev.ledgerline.Table;
import dev.ledgerline.flink.LakeSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.BigIntType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.util.Preconditions;

/**
 * Times how long after a checkpoint's end a reader holds its rows, and checks that it gets each row
 * once. The script flink-delay runs it, with a lake, a number of tables and a number of seconds.
 */
class FlinkDelay {
  private static final int ROWS_PER_SECOND = 2000;
  private static final int LIMIT_MS = 300;
  private static final RowType TYPE =
      RowType.of(
          new LogicalType[] {new BigIntType(), new BigIntType()},
          new String[] {"id", "checkpoint"});

  /** Gives each row the last checkpoint before it. */
  static class Stamp implements MapFunction<Long, RowData>, CheckpointedFunction {
    private long last;

    @Override
    public RowData map(Long id) {
      return GenericRowData.of(id, last);
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {
      last = context.getCheckpointId();
    }

    @Override
    public void initializeState(FunctionInitializationContext context) {}
  }

  public static void main(String[] arguments) throws Exception {
    String uri = arguments[0];
    int rows = Integer.parseInt(arguments[2]) * ROWS_PER_SECOND;
    var settings =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "400 ms",
                "restart-strategy.type", "none",
                "web.checkpoints.history", "100000",
                "jobmanager.bind-host", "127.0.0.1",
                "rest.bind-address", "127.0.0.1",
                "rest.bind-port", "0"));
    var env = new StreamExecutionEnvironment(settings).setParallelism(4);
    var ids = new DataGeneratorSource<>(FlinkDelay::paced, rows, Types.LONG);
    DataStream<RowData> stream =
        env.fromSource(ids, WatermarkStrategy.noWatermarks(), "ids")
            .map(new Stamp(), InternalTypeInfo.of(TYPE));

    Lake lake = Lake.open(uri);
    var number = new ArrowType.Int(64, true);
    var fields = TYPE.getFieldNames().stream().map(it -> Field.nullable(it, number)).toList();
    var readers = new ArrayList<FutureTask<Map<Long, Times>>>();
    for (int at = 0; at < Integer.parseInt(arguments[1]); at++) {
      Table table = lake.createTable("t" + at, new Schema(fields));
      LakeSink.into(uri, table.name()).write(stream, TYPE);
      readers.add(new FutureTask<>(() -> follow(table, rows)));
      var thread = new Thread(readers.get(at));
      thread.setDaemon(true);
      thread.start();
    }
    TreeMap<Long, Long> ends = run(env.getStreamGraph().getJobGraph(), settings);

    var seen = new TreeMap<Long, Long>();
    var delays = new TreeMap<Long, Long>();
    for (var reader : readers) {
      for (var held : reader.get(30, TimeUnit.SECONDS).entrySet()) {
        var end = ends.higherEntry(held.getKey());
        seen.merge(end.getKey(), held.getValue().seen - end.getValue(), Math::max);
        delays.merge(end.getKey(), held.getValue().read - end.getValue(), Math::max);
      }
    }
    for (String name : lake.tables()) {
      Preconditions.checkState(lake.table(name).latest().scan().count() == rows, "rows are doubled");
    }
    print("version_seen", seen);
    System.exit(print("rows_read", delays) <= LIMIT_MS ? 0 : 4);
  }

  /** Gives the p99. */
  private static long print(String until, TreeMap<Long, Long> delays) {
    List<Long> sorted = delays.values().stream().sorted().toList();
    int count = sorted.size();
    long p99 = sorted.get((int) Math.ceil(0.99 * count) - 1);
    System.out.printf(
        "{\"until\": \"%s\", \"checkpoints\": %d, \"p50\": %d, \"p99\": %d, \"max\": %d}%n",
        until, count, sorted.get(count / 2), p99, sorted.get(count - 1));
    return p99;
  }

  private static Long paced(Long id) throws InterruptedException {
    Thread.sleep(4 * 1000 / ROWS_PER_SECOND);
    return id;
  }

  /** Runs the job, and gives the time of each checkpoint's last acknowledgement. */
  private static TreeMap<Long, Long> run(JobGraph job, Configuration settings) throws Exception {
    var shape = new MiniClusterConfiguration.Builder().setConfiguration(settings);
    try (var cluster = new MiniCluster(shape.setNumSlotsPerTaskManager(4).build())) {
      cluster.start();
      cluster.executeJobBlocking(job);
      var graph = cluster.getArchivedExecutionGraph(job.getJobID()).get();
      var ends = new TreeMap<Long, Long>();
      graph.getCheckpointStatsSnapshot().getHistory().getCheckpoints().stream()
          .filter(it -> it.getStatus().isCompleted())
          .forEach(it -> ends.put(it.getCheckpointId(), it.getLatestAckTimestamp()));
      return ends;
    }
  }

  record Times(long seen, long read) {}

  /** For each stamp, when the reader knew of its version, and had the last of its rows. */
  private static Map<Long, Times> follow(Table table, int rows) throws IOException {
    var held = new HashMap<Long, Times>();
    var missing = new BitSet();
    missing.set(0, rows);
    try (var allocator = new RootAllocator();
        Subscription subscription = table.subscribe(0, false)) {
      while (!missing.isEmpty()) {
        try (Changes changes = subscription.next();
            ArrowReader reader = changes.read(allocator)) {
          long seen = System.currentTimeMillis();
          while (reader.loadNextBatch()) {
            VectorSchemaRoot batch = reader.getVectorSchemaRoot();
            long now = System.currentTimeMillis();
            for (int at = 0; at < batch.getRowCount(); at++) {
              int id = (int) ((BigIntVector) batch.getVector(0)).get(at);
              Preconditions.checkState(missing.get(id), "row %s came twice", id);
              missing.clear(id);
              held.put(((BigIntVector) batch.getVector(1)).get(at), new Times(seen, now));
            }
          }
        }
      }
    }
    return held;
  }
}
