package dev.ledgerline.flink;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.util.FileUtils;

/**
 * The job whose state is in tests/golden/connectors. It uses only what every release has, and must
 * keep its graph. To add a release, run it with that release's classes and a new folder.
 */
final class GoldenJob {
  static final int ROWS = 300;

  /** How many rows each slow source has given. */
  private static final Map<String, Integer> GIVEN = new ConcurrentHashMap<>();

  private GoldenJob() {}

  static JobClient start(Path lake, Map<String, String> settings, boolean isSlow) throws Exception {
    var configuration = Configuration.fromMap(settings);
    configuration.setString("rest.bind-address", "127.0.0.1");
    configuration.setString("restart-strategy.type", "none");
    var env = StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
    String uri = lake.toString();
    copy(LakeSource.from(uri, "log").follow().read(env).uid("log"), uri, "log_copy", isSlow);
    var changes = LakeSource.from(uri, "keyed").followAfter(1).read(env).uid("keyed");
    copy(changes, uri, "keyed_changes", isSlow);
    var sql = StreamTableEnvironment.create(env);
    sql.executeSql("CREATE CATALOG lake WITH ('type' = 'ledgerline', 'uri' = '" + uri + "')");
    sql.useCatalog("lake");
    sql.createStatementSet()
        .addInsertSql("INSERT INTO counts SELECT kg, COUNT(*) FROM log WHERE kg > 0 GROUP BY kg")
        .addInsertSql("INSERT INTO keyed_copy SELECT * FROM keyed")
        .attachAsDataStream();
    JobClient job = env.executeAsync();
    sql.getCatalog("lake").orElseThrow().close();
    return job;
  }

  private static void copy(DataStream<RowData> rows, String uri, String table, boolean isSlow) {
    var paced =
        rows.map(
            row -> {
              GIVEN.merge(table, 1, Integer::sum);
              Thread.sleep(isSlow ? 100 : 0);
              return row;
            },
            rows.getType());
    LakeSink.into(uri, table).uid(table).write(paced, LakeSource.type(rows));
  }

  private static long[] pairs(int count, long kg) {
    return LongStream.range(0, count).flatMap(id -> LongStream.of(id, kg)).toArray();
  }

  private static void awaitMoreRows() throws Exception {
    GIVEN.clear();
    Fixtures.await("rows", () -> GIVEN.values().stream().filter(it -> it > 10).count() == 2);
  }

  /**
   * Leaves a lake, a checkpoint whose rows are saved, and a later savepoint whose rows are not. In
   * both, one source is amid a split of rows and one amid a split of changes.
   */
  public static void main(String[] arguments) throws Exception {
    Path folder = Path.of(arguments[0]).toAbsolutePath();
    try (Lake lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE)) {
      Pipeline.write(lake.createTable("log", Fixtures.PAIRS), Table::append, pairs(ROWS, 1));
      lake.createTable("log_copy", Fixtures.PAIRS);
      for (String name : List.of("keyed", "keyed_changes", "keyed_copy", "counts")) {
        lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED);
      }
      Pipeline.write(lake.table("keyed"), Table::append, pairs(ROWS, 1));
      Pipeline.write(lake.table("keyed"), Table::upsert, pairs(ROWS, 2));
      Path work = folder.resolve("work");
      JobClient job =
          start(
              folder.resolve("lake"),
              Map.of(
                  "execution.checkpointing.interval",
                  "1000 d",
                  "execution.checkpointing.dir",
                  work.toUri().toString()),
              true);
      var cluster = (MiniCluster) FieldUtils.readField(job, "miniCluster", true);
      awaitMoreRows();
      keep(cluster.triggerCheckpoint(job.getJobID()).get(), folder.resolve("checkpoint"));
      Fixtures.await("the commit", () -> !Fixtures.rows(lake.table("log_copy")).isEmpty());
      Pipeline.write(lake.table("keyed"), Table::deleteKeys, 0, 0);
      Pipeline.write(lake.table("log"), Table::append, ROWS, 2);
      awaitMoreRows();
      keep(
          job.triggerSavepoint(work.toString(), SavepointFormatType.CANONICAL).get(),
          folder.resolve("savepoint"));
      job.cancel().get();
      job.getJobExecutionResult().handle((result, error) -> null).get();
      FileUtils.deleteDirectory(work.toFile());
    }
  }

  private static void keep(String state, Path to) throws Exception {
    FileUtils.copy(
        new org.apache.flink.core.fs.Path(state),
        new org.apache.flink.core.fs.Path(to.toUri()),
        false);
  }
}
