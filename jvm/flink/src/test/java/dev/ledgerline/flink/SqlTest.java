package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Examples;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Isolation;
import dev.ledgerline.TableOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.Test;

class SqlTest extends WithSql {
  private void assertCopies() throws Exception {
    lake.createTable("again", lake.table("t").schema());
    run(
        "INSERT INTO again SELECT * FROM t /*+ OPTIONS('scan.follow' = 'false', 'scan.parallelism' = '1') */");
    assertThat(rows("again")).isEqualTo(rows("t"));
  }

  @Test
  void theExamplesRun() throws Exception {
    sql = environment(EnvironmentSettings.inStreamingMode());
    String script =
        Examples.blocks("flink.md", "sql")
            .get(0)
            .replace("'uri' = 'lake'", "'uri' = '" + folder.resolve("lake") + "'")
            .replaceAll(" --.*", "");
    for (String statement : script.strip().split(";\n(?!  INSERT|END)")) {
      // Only Flink's SQL client knows SET.
      Matcher set = Pattern.compile("SET '(.*)' = '(.*)'").matcher(statement.strip());
      if (set.matches()) {
        sql.getConfig().set(set.group(1), set.group(2));
      } else {
        run(statement);
      }
    }
    assertThat(rows("scans")).hasSize(1000);
    assertThat(rows("depots").stream().mapToLong(it -> Long.parseLong(it.split(" ")[1])).sum())
        .isEqualTo(1000);
    assertThat(lake.table("depots").history(1).get(0).tables()).hasSize(2);
    String query = Examples.blocks("flink.md", "sql").get(1);
    try (var read = sql.executeSql(query).collect()) {
      assertThat(CollectionUtil.iteratorToList(read)).hasSize(3);
    }
    Examples.run(Examples.blocks("flink.md", "java").get(0), folder);
    assertThat(rows("scans")).hasSize(2000);
  }

  @Test
  void tablesAreDefinedAndAltered() throws Exception {
    run(
        "CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, depot STRING, kg FLOAT) PARTITIONED BY (depot) WITH ('partition-by' = 'bucket(4, id)', 'retention' = '7 d', 'compression' = 'zstd')",
        "CREATE TABLE IF NOT EXISTS t (id INT)",
        "ALTER TABLE t ADD pallets INT",
        "ALTER TABLE t MODIFY kg DOUBLE",
        "ALTER TABLE t RENAME kg TO weight",
        "ALTER TABLE t DROP pallets",
        "ALTER TABLE t SET ('grace' = '1 h')",
        "ALTER TABLE t RENAME TO u",
        "CREATE TABLE v LIKE u");
    var settings =
        new TableOptions(
            List.of("id"),
            List.of("depot", "bucket(4, id)"),
            Duration.ofDays(7),
            Duration.ofHours(1),
            Isolation.WRITE_SERIALIZABLE,
            Map.of("compression", "zstd"));
    assertThat(lake.table("v").latest().settings()).isEqualTo(settings);
    assertThat(lake.table("v").schema().toString())
        .isEqualTo(
            "Schema<id: Int(32, true) not null, depot: Utf8, weight: FloatingPoint(DOUBLE)>");
    run("DROP TABLE u", "DROP TABLE IF EXISTS u");
    assertThat(sql.listTables()).containsExactly("v");

    refuses("CREATE TABLE v (id INT)", "already exists");
    refuses("CREATE TABLE w (id INT) WITH ('connector' = 'print')", "CREATE TEMPORARY TABLE");
    refuses("CREATE TABLE w (id INT, twice AS 2 * id)", "computed or metadata columns");
    refuses("CREATE TABLE w (bag MULTISET<INT>)", "\"bag\" has the type MULTISET<INT>");
    refuses("ALTER TABLE v MODIFY weight FLOAT", "cannot widen");
    refuses("ALTER TABLE v RESET ('grace')", "`grace`");
    refuses(
        "INSERT INTO v /*+ OPTIONS('sink.paralelism' = '2') */ VALUES (1, 'a', 1)",
        "no option sink.paralelism");
    refuses(
        "CREATE CATALOG other WITH ('type' = 'ledgerline', 'uri' = 'memory://', 'crate' = 'true')",
        "no option crate");
  }

  @Test
  void spansMeanWhatTheyDoInTheLakesSql() throws Exception {
    elsewhere("CREATE TABLE own (id INT) WITH (retention = '3M', grace = '90m 500ms')");
    run(
        "CREATE TABLE t (id INT) WITH ('retention' = '3M')",
        "ALTER TABLE t SET ('grace' = '90m 500ms')",
        "CREATE TABLE u LIKE t");
    assertThat(lake.table("u").latest().settings())
        .isEqualTo(lake.table("own").latest().settings());
    refuses("ALTER TABLE t SET ('retention' = '90')", "with its unit");
    refuses("CREATE TABLE v (id INT) WITH ('grace' = '90')", "with its unit");
  }

  @Test
  void whatWouldHaveNoEffectIsRefusedByName() throws Exception {
    run("CREATE TABLE t (id INT, legs ARRAY<INT>)");
    refuses("ALTER TABLE t MODIFY legs ARRAY<BIGINT>", "\"legs\" cannot widen");
    refuses("ALTER TABLE t SET ('partition-by' = 'id')", "partition-by");
    refuses("CREATE TABLE u (id INT) WITH ('primary-key' = 'id')", "primary-key");
    refuses("EXPLAIN SELECT * FROM t /*+ OPTIONS('version' = '0') */", "the hint version");
    for (String hint : List.of("isolation", "scan.version")) {
      refuses(
          "INSERT INTO t /*+ OPTIONS('%s' = '1') */ (id) VALUES (1)".formatted(hint),
          "the hint " + hint);
    }
  }

  @Test
  void changesAreAppliedByKeyAndUnlistedColumnsStay() throws Exception {
    allow("unlisted-columns");
    sql.getConfig().set("execution.checkpointing.interval", "200 ms");
    run(
        "CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n BIGINT, note STRING)",
        "INSERT INTO t VALUES (1, 0, 'one'), (2, 0, 'two')",
        "INSERT INTO t (id, n) SELECT id, COUNT(*) FROM (VALUES (1), (1), (3), (3), (3), (4)) AS v (id) GROUP BY id HAVING COUNT(*) <> 3 OR id = 1");
    assertThat(rows("t")).containsExactly("1 2 one", "2 0 two", "4 1 null");
    run("CREATE TABLE plain AS SELECT 1 AS id, CAST(2 AS BIGINT) AS n");
    refuses(
        "INSERT INTO plain SELECT id, COUNT(*) FROM (VALUES (1)) AS v (id) GROUP BY id",
        "doesn't support consuming update changes");
    assertThat(rows("plain")).containsExactly("1 2");
  }

  @Test
  void everyTypeOfFlinksIsWrittenAndRead() throws Exception {
    String[][] cases = {
      {"BOOLEAN", "TRUE", "true"},
      {"TINYINT", "-128", "-128"},
      {"SMALLINT", "-32768", "-32768"},
      {"BIGINT", "9007199254740993", "9007199254740993"},
      {"FLOAT", "1.5", "1.5"},
      {"DOUBLE", "0.1", "0.1"},
      {
        "DECIMAL(38, 2)", "'123456789012345678901234567890.12'", "123456789012345678901234567890.12"
      },
      {"DECIMAL(5, 2)", "-1.5", "-1.50"},
      {"CHAR(2)", "'é'", "é "},
      {"BYTES", "X'00ff'", "[0, -1]"},
      {"DATE", "'1969-12-31'", "-1"},
      {"TIME", "'01:02:03'", "1970-01-01T01:02:03"},
      {"TIMESTAMP(3)", "'1969-12-31 23:59:59.999'", "1969-12-31T23:59:59.999"},
      {"TIMESTAMP(6)", "'1969-12-31 23:59:59.999999'", "1969-12-31T23:59:59.999999"},
      {"TIMESTAMP_LTZ(9)", "'1970-01-01 00:00:01.000000001'", "1000000001"},
      {"ARRAY<STRING>", "ARRAY['a', CAST(NULL AS STRING)]", "[\"a\",null]"},
      {"MAP<STRING, ARRAY<INT>>", "MAP['a', ARRAY[1, 2]]", "[{\"key\":\"a\",\"value\":[1,2]}]"},
      {"ROW<a INT, b ROW<c STRING>>", "ROW(1, ROW('x'))", "{\"a\":1,\"b\":{\"c\":\"x\"}}"}
    };
    Function<Function<String[], String>, List<String>> each =
        part -> Stream.of(cases).map(part).toList();
    String columns =
        IntStream.range(0, cases.length)
            .mapToObj(at -> "c" + at + " " + cases[at][0])
            .collect(Collectors.joining(", "));
    String values = String.join(", ", each.apply(it -> "CAST(" + it[1] + " AS " + it[0] + ")"));
    String nulls = String.join(", ", each.apply(it -> "CAST(NULL AS " + it[0] + ")"));
    run(
        "CREATE TABLE t (id INT, " + columns + ")",
        "INSERT INTO t VALUES (1, "
            + nulls
            + "), (2, "
            + values
            + "), (3, "
            + nulls
            + "), (4, "
            + values
            + ")");
    String full = " " + String.join(" ", each.apply(it -> it[2]));
    String empty = " null".repeat(cases.length);
    assertThat(rows("t")).containsExactly(1 + empty, 2 + full, 3 + empty, 4 + full);
    assertCopies();
  }

  @Test
  void columnsThatFlinkLacksTakeItsValuesIfTheyFit() throws Exception {
    var uuid =
        new FieldType(
            true,
            new ArrowType.FixedSizeBinary(16),
            null,
            Map.of("ARROW:extension:name", "arrow.uuid"));
    lake.createTable(
        "t",
        new Schema(
            List.of(
                Field.nullable("small", new ArrowType.Int(8, false)),
                Field.nullable("large", new ArrowType.Int(64, false)),
                new Field("id", uuid, null),
                Field.nullable("pair", new ArrowType.FixedSizeBinary(2)),
                Field.nullable("second", new ArrowType.Timestamp(TimeUnit.SECOND, "Europe/Oslo")),
                Field.nullable("span", new ArrowType.Duration(TimeUnit.MICROSECOND)),
                new Field(
                    "point",
                    FieldType.nullable(new ArrowType.FixedSizeList(2)),
                    List.of(Field.nullable("item", Fixtures.LONG))))));
    connect(EnvironmentSettings.inBatchMode());
    String insert =
        "INSERT INTO t SELECT CAST(%d AS SMALLINT), CAST('18446744073709551615' AS DECIMAL(20)), '00000000-0000-0000-0000-000000000001', X'0102', CAST('1970-01-01 00:00:07' AS TIMESTAMP_LTZ(0)), INTERVAL '1.5' SECOND, ARRAY[1, 2]";
    run(insert.formatted(255));
    assertThat(rows("t"))
        .containsExactly("-1 -1 [" + "0, ".repeat(15) + "1] [1, 2] 7 PT1.5S [1,2]");
    assertCopies();
    refuses(insert.formatted(256), "\"small\" must be UInt8");
  }
}
