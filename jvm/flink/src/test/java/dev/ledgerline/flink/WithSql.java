package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import java.nio.file.Path;
import java.util.List;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.catalog.Catalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A test with a lake in a folder, which is the current catalog. */
abstract class WithSql {
  @TempDir Path folder;
  Lake lake;
  TableEnvironment sql;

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
    sql.getCatalog("lake").ifPresent(Catalog::close);
    lake.close();
  }

  void run(String... statements) throws Exception {
    for (String statement : statements) {
      sql.executeSql(statement).await();
    }
  }

  void refuses(String statement, String message) {
    assertThatThrownBy(() -> run(statement)).hasStackTraceContaining(message);
  }

  List<String> rows(String table) {
    return Fixtures.rows(lake.table(table));
  }
}
