package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Rows;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;

class TypesTest extends WithSpark {
  private static final String VALUES =
      """
      SELECT * FROM VALUES
        (true, 1Y, 1S, 1, 1L, 1.5F, -0.0D, 1.25BD, 12345678901234567890123.45BD, 'ab', X'01', DATE '1500-01-02',
         TIMESTAMP '1500-01-02 03:04:05.678901', TIMESTAMP_NTZ '2026-01-02 03:04:05', INTERVAL '1 02:03:04.5' DAY TO SECOND,
         array(1, NULL), named_struct('a', array('x')), map('k', 1)),
        (false, -128Y, -2S, -2, -2L, float('NaN'), double('NaN'), -0.01BD, -1BD, 'é', X'', DATE '2026-01-02',
         TIMESTAMP '2026-01-02 03:04:05', TIMESTAMP_NTZ '1900-01-02 03:04:05', INTERVAL '-5' SECOND,
         array(), named_struct('a', NULL), map()),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
        AS v(b, i8, i16, i32, i64, f, d, n, wide, `a text`, bytes, day, at, local, span, list, struct, map)""";

  @Test
  void everyTypeMakesTheRoundTripAndIsComparedAsSparkDoes() {
    spark.sql(VALUES).createOrReplaceTempView("v");
    sql("CREATE TABLE t AS SELECT * FROM v");
    List<String> pushed =
        List.of(
            "b",
            "i8 < 0 OR i16 IS NULL",
            "NOT (i32 <=> 1)",
            "i64 NOT IN (1, 3)",
            "f > 2",
            "d = 0",
            "n <= 1.2 AND wide < 0",
            "`a text` LIKE 'a%'",
            "`a text` > 'z'",
            "bytes <> X'01'",
            "day = DATE '1500-01-02'",
            "at = TIMESTAMP '1500-01-02 03:04:05.678901'",
            "local >= TIMESTAMP_NTZ '2026-01-02 03:04:05'",
            "span < INTERVAL '0 00:00:00' DAY TO SECOND");
    List<String> left =
        List.of(
            "true",
            "i64 NOT IN (1, NULL)",
            "struct.a IS NULL",
            "i32 + 1 = 2",
            "list = array(1, NULL)",
            "`a text` COLLATE UTF8_LCASE = 'AB'");
    String query =
        Stream.concat(pushed.stream(), left.stream())
            .map(it -> "SELECT \"" + it + "\", i64 FROM @ WHERE " + it)
            .collect(Collectors.joining(" UNION ALL "));
    assertThat(sql(query.replace("@", "t"))).isEqualTo(sql(query.replace("@", "v")));
    assertThat(sql("SELECT to_json(struct(*)) FROM t"))
        .isEqualTo(sql("SELECT to_json(struct(*)) FROM v"));
    for (String condition : pushed) {
      assertThat(
              spark
                  .sql("SELECT * FROM t WHERE " + condition)
                  .queryExecution()
                  .optimizedPlan()
                  .toString())
          .as(condition)
          .doesNotContain("Filter");
    }
  }

  @Test
  void otherTypesAreRefusedByName() {
    for (String type : List.of("VARIANT", "ARRAY<INTERVAL YEAR>", "STRING COLLATE UTF8_LCASE")) {
      refuses("CREATE TABLE t (odd " + type + ")", "\"odd\" has the type");
    }
  }

  @Test
  void typesThatSparkLacksAreShownAsOthers() {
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
                Field.nullable("u8", new ArrowType.Int(8, false)),
                Field.nullable("u64", new ArrowType.Int(64, false)),
                new Field("id", uuid, null),
                Field.nullable("two", new ArrowType.FixedSizeBinary(2)),
                Field.nullable("s", new ArrowType.Timestamp(TimeUnit.SECOND, "Europe/Oslo")),
                Field.nullable("ns", new ArrowType.Timestamp(TimeUnit.NANOSECOND, null)),
                Field.nullable("ms", new ArrowType.Duration(TimeUnit.MILLISECOND)),
                Field.nullable("clock", new ArrowType.Time(TimeUnit.MILLISECOND, 32)),
                new Field(
                    "pair",
                    FieldType.nullable(new ArrowType.FixedSizeList(2)),
                    List.of(new Field("item", uuid, null))))));
    String id = "'123e4567-e89b-12d3-a456-426614174000'";
    String row =
        "255S, 18446744073709551615BD, @, X'0102', TIMESTAMP '2026-01-02 03:04:05', TIMESTAMP_NTZ '2026-01-02 03:04:05.678901', INTERVAL '0 00:00:01.5' DAY TO SECOND, TIME '01:02:03.004', array(@, NULL)"
            .replace("@", id);
    sql("SET spark.sql.timeType.enabled = true");
    sql("INSERT INTO t VALUES (" + row + ")");
    sql("UPDATE t SET u8 = u8");
    assertThat(sql("SELECT string(struct(*)) FROM t WHERE id = " + id))
        .isEqualTo(sql("SELECT string(struct(" + row + "))"));
    refuses("UPDATE t SET u8 = 256", "\"u8\"");
    refuses("UPDATE t SET s = s + INTERVAL '0.5' SECOND", "\"s\"");
    sql("SET spark.sql.timeType.enabled = false");
    assertThat(sql("SELECT u8 FROM t WHERE u8 > -1 AND id <> upper(" + id + ")"))
        .containsExactly("255");

    try (var allocator = new RootAllocator();
        var fine = new org.apache.arrow.vector.TimeStampNanoVector("ns", allocator)) {
      fine.setSafe(0, 1);
      fine.setValueCount(1);
      lake.table("t").append(Rows.of(VectorSchemaRoot.of(fine)));
    }
    refuses("SELECT ns FROM t", "\"ns\"");
  }
}
