package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.apache.flink.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A test with a lake in a folder, which is the current catalog. */
abstract class WithSql {
  /** A job's cluster closes its lake only after the job has ended, and may write until then. */
  @TempDir(cleanup = CleanupMode.NEVER)
  Path folder;

  Lake lake;
  TableEnvironment sql;
  private final Map<TableResult, CompletableFuture<?>> ends = new HashMap<>();

  @BeforeEach
  void open() throws Exception {
    lake = Lake.open(folder.resolve("lake").toString(), Fixtures.CREATE);
    connect(EnvironmentSettings.inStreamingMode());
  }

  void connect(EnvironmentSettings settings) throws Exception {
    sql = environment(settings);
    run(
        "CREATE CATALOG lake WITH ('type' = 'ledgerline', 'uri' = '"
            + folder.resolve("lake")
            + "')",
        "USE CATALOG lake");
  }

  static TableEnvironment environment(EnvironmentSettings settings) {
    TableEnvironment environment = TableEnvironment.create(settings);
    environment
        .getConfig()
        .set("parallelism.default", "2")
        .set("table.local-time-zone", "UTC")
        .set("rest.bind-address", "127.0.0.1");
    return environment;
  }

  @AfterEach
  void close() {
    ends.forEach(
        (job, end) -> {
          if (!end.isDone()) {
            job.getJobClient().orElseThrow().cancel();
            end.handle((result, error) -> null).join();
          }
        });
    sql.getCatalog("lake").ifPresent(Catalog::close);
    lake.close();
    FileUtils.deleteDirectoryQuietly(folder.toFile());
  }

  void run(String... statements) throws Exception {
    for (String statement : statements) {
      sql.executeSql(statement).await();
    }
  }

  /** Starts a job, which is cancelled after the test. */
  TableResult start(String statement) {
    TableResult job = sql.executeSql(statement);
    ends.put(job, job.getJobClient().orElseThrow().getJobExecutionResult());
    return job;
  }

  /** Waits for what a job is to bring about, and throws its failure if that comes first. */
  void await(TableResult job, Callable<Boolean> condition) throws Exception {
    Fixtures.await(
        "the job",
        () -> {
          ends.get(job).getNow(null);
          try {
            return condition.call();
          } catch (NotFoundException beingReplaced) {
            return false;
          }
        });
  }

  void awaitEnds() {
    ends.values().forEach(end -> end.handle((result, error) -> null).join());
  }

  void command(String... arguments) throws Exception {
    Stream<String> lakeOption = Stream.of("--lake", folder.resolve("lake").toString());
    Servers.command(Stream.concat(lakeOption, Stream.of(arguments)).toArray(String[]::new));
  }

  /** Runs the lake's own SQL, in another process. */
  void elsewhere(String... statements) throws Exception {
    command("sql", String.join("; ", statements));
  }

  void refuses(String statement, String message) {
    assertThatThrownBy(() -> run(statement)).hasStackTraceContaining(message);
  }

  /** A job is refused for this {@link Hazard} before it reaches a cluster. */
  void refusesToStart(String statement, String hazard) {
    assertThatThrownBy(() -> start(statement), statement)
        .hasStackTraceContaining("add '" + hazard + "' to the setting");
  }

  void allow(String hazards) {
    sql.getConfig().set("ledgerline.allow", hazards);
  }

  List<String> rows(String table) {
    return Fixtures.rows(lake.table(table));
  }

  /** SQL on the lake, for a program's job. */
  StreamTableEnvironment streams(StreamExecutionEnvironment env) {
    var streams = StreamTableEnvironment.create(env);
    streams.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'ledgerline', 'uri' = '%s')"
            .formatted(folder.resolve("lake")));
    streams.useCatalog("lake");
    return streams;
  }

  /** What another connector's sink with the key "id" gets of a query. */
  CloseableIterator<Row> upserts(String query) throws Exception {
    var env =
        StreamExecutionEnvironment.createLocalEnvironment(1, sql.getConfig().getConfiguration());
    var streams = streams(env);
    var key = Schema.newBuilder().primaryKey("id").build();
    return streams
        .toChangelogStream(streams.sqlQuery(query), key, ChangelogMode.upsert())
        .executeAndCollect();
  }
}
