package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.flink.table.api.EnvironmentSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalsTest extends WithSql {
  @BeforeEach
  void create() throws Exception {
    run(
        "CREATE TABLE wide (id INT, cost DECIMAL(10, 2)) WITH ('scan.follow' = 'false')",
        "CREATE TABLE narrow (id INT PRIMARY KEY NOT ENFORCED, price DECIMAL(4, 2))");
    elsewhere("INSERT INTO wide VALUES (1, 12345.67), (2, 12.34), (3, NULL)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM wide",
        "SELECT id, CAST(cost AS DOUBLE) FROM wide",
        "SELECT id, id * 100 FROM wide",
        "SELECT id, SUM(cost) FROM wide GROUP BY id",
        "SELECT a.id, a.cost + b.cost FROM wide AS a JOIN wide AS b ON a.id + 1 = b.id",
        "SELECT a.id, a.cost + b.cost + c.cost FROM wide AS a JOIN wide AS b ON a.id = b.id"
            + " JOIN wide AS c ON a.id = c.id",
        "SELECT id, CASE WHEN id > 0 THEN cost ELSE 1 END FROM wide",
        "SELECT id, CASE WHEN id = 1 THEN CAST(cost AS DECIMAL(4, 2)) ELSE 0 END FROM wide",
        "SELECT id, CASE WHEN id = 1 THEN CAST(cost AS DECIMAL(4, 2)) END FROM wide",
        "SELECT id, CASE WHEN id > 1 THEN 1e0 ELSE CAST(cost AS DECIMAL(4, 2)) END FROM wide",
        "SELECT id, TRY_CAST(cost AS DOUBLE) FROM wide",
        "SELECT id, TRY_CAST(id AS DECIMAL(4, 2)) * cost FROM wide",
        "SELECT id, COALESCE(TRY_CAST(cost AS DECIMAL(4, 2)), cost) FROM wide",
        "SELECT id, CASE WHEN id > 1 THEN TRY_CAST(cost AS DECIMAL(4, 2)) ELSE cost END FROM wide",
        "VALUES (1, 12345.67)",
        "VALUES (1, 12345.67), (2, 1)"
      })
  void numbersThatAreTooLargeAreRefused(String query) throws Exception {
    for (int mode = 0; mode < 2; mode++) {
      refuses("INSERT INTO narrow " + query, "too large for DECIMAL(4, 2), the type of \"price\"");
      connect(EnvironmentSettings.inBatchMode());
    }
    assertThat(rows("narrow")).isEmpty();
  }

  @Test
  void nullsAndNumbersThatFitAreSaved() throws Exception {
    run("INSERT INTO narrow SELECT * FROM wide WHERE id * 2 > 2");
    run("INSERT INTO narrow SELECT id, TRY_CAST(cost AS DECIMAL(4, 2)) FROM wide WHERE id = 1");
    assertThat(rows("narrow")).containsExactly("1 null", "2 12.34", "3 null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queriesMayHandleTheirOwnOverflows(boolean isBatch) throws Exception {
    if (isBatch) {
      connect(EnvironmentSettings.inBatchMode());
    }
    // Each branch has keys of its own.
    allow("split-sources");
    run(
        """
        INSERT INTO narrow
        SELECT id, TRY_CAST(CAST(cost AS DOUBLE) AS DECIMAL(4, 2)) FROM wide
        UNION ALL SELECT id + 3, COALESCE(CAST(cost AS DECIMAL(4, 2)), 99.99) FROM wide
        UNION ALL SELECT id + 6, cost FROM wide WHERE CAST(cost AS DECIMAL(4, 2)) IS NOT NULL
        UNION ALL SELECT 9, TRY_CAST(cost AS DECIMAL(4, 2)) * 2 FROM wide WHERE id = 1
        """);
    assertThat(rows("narrow"))
        .containsExactly(
            "1 null", "2 12.34", "3 null", "4 99.99", "5 12.34", "6 99.99", "8 12.34", "9 null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CASE WHEN id = 1 THEN TRY_CAST(cost AS DECIMAL(4, 2)) ELSE 0 END | null",
        "CASE WHEN cost < 99 THEN CAST(cost AS DECIMAL(4, 2)) ELSE 0 END | 0.00",
        "CASE WHEN CAST(cost AS DECIMAL(4, 2)) IS NULL THEN 0 ELSE CAST(cost AS DECIMAL(4, 2)) END | 0.00",
        "IF(cost < 99, CAST(cost AS DECIMAL(4, 2)), 0) | 0.00",
        "COALESCE(CAST(cost AS DECIMAL(4, 2)), 0) | 0.00",
        "COALESCE(TRY_CAST(cost AS DECIMAL(4, 2)), 0) | 0.00"
      })
  void casesMayHandleTheirOwnOverflows(String price, String saved) throws Exception {
    run("INSERT INTO narrow SELECT id, " + price + " FROM wide");
    assertThat(rows("narrow")).contains("1 " + saved);
  }

  @Test
  void tryCastsCoverOnlyTheirOwnColumns() throws Exception {
    run("CREATE TABLE two (p DECIMAL(4, 2), q DECIMAL(4, 2))");
    refuses(
        "INSERT INTO two SELECT TRY_CAST(cost / 1000 AS DECIMAL(4, 2)), cost FROM wide",
        "too large");
  }

  @Test
  void nestedNumbersThatAreTooLargeAreRefused() throws Exception {
    run(
        "CREATE TABLE nests (a ARRAY<DECIMAL(4, 2)>, m MAP<INT, DECIMAL(4, 2)>, r ROW<p DECIMAL(4, 2)>)");
    refuses("INSERT INTO nests (a) SELECT ARRAY[cost] FROM wide", "too large");
    refuses("INSERT INTO nests (m) SELECT MAP[1, cost] FROM wide", "too large");
    refuses("INSERT INTO nests (r) SELECT ROW(cost) FROM wide", "too large");
  }
}
