package dev.ledgerline.spark;

import static org.apache.spark.sql.functions.lit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each way to overwrite a table, by the shape of its frame and by where that comes from. */
class WaysToWriteTest extends WithSpark {
  private static final Map<String, String> DYNAMIC = Map.of("partitionOverwriteMode", "dynamic");

  enum Way {
    SAVE_AS_TABLE,
    REPLACE,
    CREATE_OR_REPLACE,
    OVERWRITE,
    INSERT_INTO;

    void write(Dataset<Row> rows, Map<String, String> options) throws Exception {
      switch (this) {
        case SAVE_AS_TABLE -> rows.write().options(options).mode("overwrite").saveAsTable("t");
        case REPLACE -> rows.writeTo("t").options(options).replace();
        case CREATE_OR_REPLACE -> rows.writeTo("t").options(options).createOrReplace();
        case OVERWRITE -> rows.writeTo("t").options(options).overwrite(lit(true));
        default -> rows.write().options(options).mode("overwrite").insertInto("t");
      }
    }

    /** Whether a frame with other columns may take the table's place. */
    boolean replaces() {
      return this != OVERWRITE && this != INSERT_INTO;
    }

    List<Shape> shapes() {
      return replaces() ? List.of(Shape.values()) : List.of(Shape.SAME, Shape.NARROWER);
    }
  }

  enum Shape {
    SAME("id", "kg"),
    NARROWER("int(id) id", "int(kg) kg"),
    REORDERED("kg", "id"),
    FEWER("id"),
    MORE("id", "kg", "kg * 2 lb");

    private final String[] columns;

    Shape(String... columns) {
      this.columns = columns;
    }

    Dataset<Row> of(Dataset<Row> rows) {
      return rows.selectExpr(columns);
    }
  }

  private Table fresh(String clauses) {
    sql("DROP TABLE IF EXISTS t");
    sql("CREATE TABLE t (id BIGINT, kg BIGINT) PARTITIONED BY (id) " + clauses);
    Table table = lake.table("t");
    write(table::append, 1, 10, 2, 20);
    return table;
  }

  private Dataset<Row> oneRow() {
    return spark.sql("SELECT 1L id, 11L kg");
  }

  private void refuses(Way way, Dataset<Row> rows, Map<String, String> options, String why) {
    long version = lake.table("t").version();
    assertThatThrownBy(() -> way.write(rows, options), rows.schema().sql())
        .hasStackTraceContaining(why);
    assertThat(lake.table("t").version()).isEqualTo(version);
  }

  /** A checkpoint, an RDD and a cache, of which each holds the rows that a table has now. */
  private List<Dataset<Row>> copies(String table) {
    Dataset<Row> rows = spark.table(table);
    Dataset<Row> cached = rows.where("id > 0").cache();
    cached.write().format("noop").mode("append").save();
    return List.of(
        rows.localCheckpoint(), spark.createDataFrame(rows.rdd(), rows.schema()), cached);
  }

  @ParameterizedTest
  @EnumSource
  void aDynamicOverwriteKeepsOtherPartitions(Way way) throws Exception {
    for (Shape shape : way.shapes()) {
      Table table = fresh("");
      if (shape == Shape.FEWER || shape == Shape.MORE) {
        refuses(way, shape.of(oneRow()), DYNAMIC, shape == Shape.FEWER ? "\"kg\"" : "\"lb\"");
      } else {
        way.write(shape.of(oneRow()), DYNAMIC);
        assertThat(Fixtures.rows(table)).as("%s", shape).containsExactly("1 11", "2 20");
      }
    }
  }

  @Test
  void aNightlyJobOutlivesAnAddedColumn() {
    fresh("");
    sql("ALTER TABLE t ADD COLUMN owner STRING");
    sql("UPDATE t SET owner = 'ann' WHERE id = 2");
    var writer = oneRow().write().mode("overwrite").options(DYNAMIC);
    writer.partitionBy("id").saveAsTable("t");
    assertThatThrownBy(() -> writer.partitionBy("kg").saveAsTable("t"))
        .hasStackTraceContaining("cannot change the partitions");
    refuses(Way.SAVE_AS_TABLE, oneRow().drop("id"), DYNAMIC, "partition column \"id\"");
    refuses(Way.SAVE_AS_TABLE, spark.sql("SELECT 1D id, 1L kg"), DYNAMIC, "\"id\"");
    assertThat(sql("TABLE t")).containsExactly("1 11 null", "2 20 ann");
  }

  @ParameterizedTest
  @EnumSource
  void optionsAndPropertiesAreHonouredOrRefused(Way way) throws Exception {
    for (Shape shape : way.shapes()) {
      Dataset<Row> rows = shape.of(oneRow());

      final Table table = fresh("TBLPROPERTIES (partitionOverwriteMode 'dynamic')");
      refuses(way, rows, Map.of(), "property partitionOverwriteMode");
      for (String name : List.of("replaceWhere", "onDuplicateKey", "writer")) {
        refuses(way, rows, Map.of("partitionOverwriteMode", "static", name, "x"), name);
      }
      refuses(way, rows, Map.of("partitionOverwriteMode", "x"), "static or dynamic");
      way.write(rows, Map.of("partitionOverwriteMode", "static"));
      assertThat(table.latest().scan().count()).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void noCopyOfTheTableUndoesAnAppend(Way way) {
    Table table = fresh("");
    List<Dataset<Row>> copies = copies("t");
    forgetReads();
    write(table::append, 3, 30);
    for (Dataset<Row> copy : copies) {
      way.shapes().forEach(it -> refuses(way, it.of(copy), Map.of(), "ledgerline"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSerializableSourceThatHasChangedRefusesIt(Way way) throws Exception {
    fresh("");
    Table rates = table("rates", Fixtures.KEYED, 1, 1);
    sql("ALTER TABLE rates SET TBLPROPERTIES ('isolation' = 'serializable')");
    List<Dataset<Row>> copies = copies("rates");
    forgetReads();
    write(rates::upsert, 1, 2);
    for (Dataset<Row> copy : copies) {
      way.shapes().forEach(it -> refuses(way, it.of(copy), Map.of(), "rates"));
      assertThatThrownBy(() -> copy.write().saveAsTable("u")).hasStackTraceContaining("rates");
    }
    for (Shape shape : way.shapes()) {
      way.write(shape.of(spark.table("rates").localCheckpoint()), Map.of());
      assertThat(lake.table("t").latest().scan().count()).isOne();
    }
  }

  @Test
  void aStatementWithSeveralInsertsIsRefused() {
    Table table = fresh("");
    table("archive", Fixtures.KEYED, 2, 0);
    for (String start : List.of("FROM t", "WITH w AS (TABLE t) FROM w")) {
      refuses(
          start
              + " INSERT OVERWRITE t SELECT * WHERE id = 1 INSERT INTO archive SELECT * WHERE id = 2",
          "several INSERTs");
    }
    sql("FROM t INSERT INTO archive SELECT * WHERE id = 1");
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20");
  }

  /** Spark checks a replace's caches as it plans, and loads the table again as it runs. */
  @ParameterizedTest
  @EnumSource
  void aReplaceUndoesNoAppendThatLandsAsItStarts(Shape shape) throws Exception {
    Table table = fresh("");
    shape.of(spark.table("t").localCheckpoint()).createOrReplaceTempView("copy");
    var state = ((org.apache.spark.sql.classic.SparkSession) spark).sessionState();
    var replace = state.sqlParser().parsePlan("REPLACE TABLE t AS TABLE copy");
    var planned = state.executePlan(replace, CommandExecutionMode.SKIP()).executedPlan();
    write(table::append, 3, 30);
    assertThatThrownBy(planned::executeCollect).hasStackTraceContaining("uses a copy");

    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20", "3 30");
  }

  @ParameterizedTest
  @EnumSource(names = {"SAVE_AS_TABLE", "REPLACE", "CREATE_OR_REPLACE"})
  void aFrameThatIsOlderThanSomeColumnErasesNothing(Way way) throws Exception {
    fresh("");
    Dataset<Row> old = spark.table("t");
    old.createOrReplaceTempView("v");
    sql("CREATE TEMPORARY VIEW w AS SELECT * FROM t");
    sql("CREATE VIEW saved AS SELECT * FROM t");
    sql("ALTER TABLE t ADD COLUMN owner STRING");
    sql("UPDATE t SET owner = 'ann'");
    for (Dataset<Row> rows :
        List.of(
            old,
            old.localCheckpoint(),
            spark.createDataFrame(old.rdd(), old.schema()),
            spark.table("v"),
            spark.table("w"),
            spark.table("w").localCheckpoint(),
            spark.table("saved"),
            spark.sql("SELECT x.* FROM range(1), LATERAL (TABLE v) x"))) {
      way.shapes().forEach(it -> refuses(way, it.of(rows), Map.of(), "column \"owner\""));
    }
    way.write(spark.table("t").localCheckpoint().drop("owner"), Map.of());
    way.write(spark.table("t").withColumnRenamed("kg", "lb"), Map.of());
    assertThat(sql("SELECT id, lb FROM t")).containsExactly("1 10", "2 20");
  }
}
