package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Isolation;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.sources.BaseRelation;
import org.apache.spark.sql.sources.TableScan;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;

class IsolationTest extends WithSpark {
  private static final String SIX_AND_SEVEN = "(SELECT meanwhile(id) AS id FROM range(6, 8))";

  private Table serializable(String name, TableOptions options) {
    Table table = table(name, options, 1, 10);
    table.alter(List.of(Alteration.isolation(Isolation.SERIALIZABLE)));
    return table;
  }

  @Test
  void everyWriteIsRefusedIfItsSerializableSourceHasChanged() {
    Table source = serializable("s", TableOptions.DEFAULT);
    String rows = "SELECT 2L AS id, meanwhile(sum(kg)) AS kg FROM s WHERE id < 5";
    for (TableOptions options : List.of(TableOptions.DEFAULT, Fixtures.KEYED)) {
      for (String statement :
          List.of(
              "INSERT INTO t %s",
              "INSERT INTO t WITH (onDuplicateKey = 'keep') %s",
              "INSERT INTO t WITH (onDuplicateKey = 'replace', writer = 'w', sequence = '1') %s",
              "INSERT OVERWRITE t %s",
              "REPLACE TABLE t AS %s",
              "UPDATE t SET kg = (SELECT kg FROM (%s))",
              "MERGE INTO t USING (%s) s ON t.id < s.kg WHEN MATCHED THEN DELETE")) {
        Table target = table("t", options, 1, 10);
        meanwhile(() -> write(source::append, 2, 20));
        refuses(statement.formatted(rows), "ConflictException");
        assertThat(target.version()).isEqualTo(1);
        meanwhile(() -> write(source::append, 9, 90));
        sql(statement.formatted(rows));
        assertThat(target.version()).isEqualTo(2);
        lake.dropTable("t");
      }
    }
  }

  @Test
  void aSourceThatIsNotSerializableMayChange() {
    Table source = table("s", TableOptions.DEFAULT, 1, 10);
    Table target = table("t", TableOptions.DEFAULT);
    meanwhile(() -> write(source::append, 2, 20));
    sql("INSERT INTO t SELECT id, meanwhile(kg) FROM s");
    assertThat(Fixtures.rows(target)).containsExactly("1 10");
  }

  @Test
  void noWayOfReadingASerializableTableEscapesTheCheck() {
    Table table = serializable("t", Fixtures.KEYED);
    table("u", Fixtures.KEYED);
    spark.conf().set("spark.sql.catalog.other", LakeCatalog.class.getName());
    spark.conf().set("spark.sql.catalog.other.uri", folder.resolve("lake").toUri().toString());
    for (String source : List.of("t", "lake.default.t.changes", "other.default.t")) {
      for (String target :
          List.of("t", "u", "t WITH (onDuplicateKey = 'keep')", "t REPLACE WHERE id = 9")) {
        meanwhile(() -> write(table::upsert, 2, 20));
        refuses(
            "INSERT INTO %s SELECT 9, meanwhile(count(*)) FROM %s".formatted(target, source),
            "ConflictException");
      }
    }
    meanwhile(() -> write(table::upsert, 2, 20));
    sql(
        "INSERT INTO t SELECT 9, meanwhile(count(*)) FROM lake.default.t.changes WITH (endingVersion = 1)");
    assertThat(Fixtures.rows(table)).containsExactly("1 10", "2 20", "9 1");
  }

  @Test
  void aStatementClaimsTheKeysThatItOnlyLookedFor() {
    for (String form :
        List.of(
            "MERGE INTO t USING %s s ON t.id = s.id WHEN MATCHED THEN DELETE",
            "MERGE INTO t USING %s s ON cast(s.id AS DECIMAL(30)) <=> t.id WHEN MATCHED THEN DELETE",
            "MERGE INTO t USING %s s ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND s.id > 7 THEN INSERT (id) VALUES (s.id)",
            "MERGE INTO t USING %s s ON t.id = double(s.id) WHEN MATCHED THEN DELETE",
            "DELETE FROM t WHERE id IN %s",
            "DELETE FROM t WHERE id IN %s OR id = 3",
            "DELETE FROM t WHERE EXISTS (SELECT * FROM %s s WHERE s.id = t.id)",
            "DELETE FROM t WHERE id IN (6, 7) AND meanwhile(kg) > 0",
            "DELETE FROM t WHERE id = 6 OR id = (SELECT max(id) FROM %s)")) {
      Table table = table("t", Fixtures.KEYED, 5, 50, 6, 60);
      String statement = form.formatted(SIX_AND_SEVEN);
      meanwhile(() -> write(table::upsert, 7, 70));
      refuses(statement, "ConflictException");
      meanwhile(() -> write(table::upsert, 5, 51, 8, 80));
      sql(statement);
      assertThat(Fixtures.rows(table)).as(statement).containsExactly("5 51", "8 80");
      lake.dropTable("t");
    }
  }

  @Test
  void aKeyMayBePartlyConstant() {
    sql("CREATE TABLE t (id BIGINT, kg BIGINT, PRIMARY KEY (id, kg))");
    sql("INSERT INTO t VALUES (6, 1)");
    Table table = lake.table("t");
    String merge =
        "MERGE INTO t USING %s s ON t.id = s.id AND t.kg IN (1, 3) WHEN MATCHED THEN DELETE"
            .formatted(SIX_AND_SEVEN);
    meanwhile(() -> write(table::upsert, 7, 3));
    refuses(merge, "ConflictException");
    meanwhile(() -> write(table::upsert, 7, 2, 8, 1));
    sql(merge);
    assertThat(Fixtures.rows(table)).containsExactly("7 2", "8 1");
  }

  @Test
  void keysThatCannotBeListedAgainStandForAll() {
    Table table = table("t", Fixtures.KEYED, 6, 60);
    String merge =
        "MERGE INTO t USING (SELECT * FROM range(6, 8)) s ON t.kg < 0 OR t.id = meanwhile(s.id) WHEN MATCHED THEN DELETE";
    meanwhile(() -> write(table::upsert, 9, 90));
    refuses(merge, "ConflictException");
    sql(merge);
    assertThat(Fixtures.rows(table)).containsExactly("9 90");
  }

  @Test
  void aTableThatHasBecomeSerializableRefusesAnUncheckedRead() {
    Table table = table("t", Fixtures.KEYED, 1, 10);
    meanwhile(() -> table.alter(List.of(Alteration.isolation(Isolation.SERIALIZABLE))));
    String upsert =
        "INSERT INTO t WITH (onDuplicateKey = 'replace') SELECT 1, meanwhile(sum(kg)) + 1 FROM t";
    refuses(upsert, "ConflictException");
    sql(upsert);
    assertThat(Fixtures.rows(table)).containsExactly("1 11");
  }

  @Test
  void aValueThatCannotBeAKeyIsNotClaimed() {
    record Case(FieldType type, String held, String absent, String other, String unfit) {}

    var uuid = Map.of("ARROW:extension:name", "arrow.uuid");
    String text = "'00000000-0000-0000-0000-00000000000%d'";
    for (Case it :
        List.of(
            new Case(FieldType.notNullable(new ArrowType.Int(32, false)), "1", "2", "3", "-1"),
            new Case(
                FieldType.notNullable(new ArrowType.Int(64, false)),
                "1",
                "18446744073709551615",
                "3",
                "18446744073709551616"),
            new Case(
                FieldType.notNullable(new ArrowType.FixedSizeBinary(1)),
                "x'01'",
                "x'02'",
                "x'03'",
                "x'0102'"),
            new Case(
                FieldType.notNullable(new ArrowType.Timestamp(TimeUnit.MILLISECOND, "UTC")),
                "timestamp_millis(1)",
                "timestamp_millis(-2)",
                "timestamp_millis(3)",
                "timestamp_micros(3001)"),
            new Case(
                new FieldType(false, new ArrowType.FixedSizeBinary(16), null, uuid),
                text.formatted(1),
                text.formatted(2),
                text.formatted(3),
                "'n/a'"))) {
      var columns = List.of(new Field("id", it.type, null), Fixtures.PAIRS.findField("kg"));
      lake.createTable("t", new Schema(columns), Fixtures.KEYED);
      String insert = "INSERT INTO t VALUES (%s, 1)";
      sql(insert.formatted(it.held));
      String merge =
          "MERGE INTO t USING (VALUES (%s), (%s), (%s) AS v(id)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET kg = meanwhile(kg + 1)"
              .formatted(it.held, it.absent, it.unfit);
      meanwhile(() -> sqlElsewhere(insert.formatted(it.other)));
      sql(merge);
      meanwhile(() -> sqlElsewhere(insert.formatted(it.absent)));
      refuses(merge, "the same key");
      assertThat(sql("SELECT kg FROM t")).containsExactly("1", "1", "2");
      lake.dropTable("t");
    }
  }

  /** A task's thread cannot plan a statement. */
  private void sqlElsewhere(String statement) {
    CompletableFuture.runAsync(() -> sql(statement), it -> new Thread(it).start()).join();
  }

  @Test
  void eachColumnOfAKeyMayComeFromItsOwnSubquery() {
    for (String form :
        List.of(
            "DELETE FROM t WHERE id IN %s AND kg IN (SELECT id FROM range(1, 3))",
            "DELETE FROM t WHERE (id = 0 OR id IN %s) AND (kg = 0 OR kg IN (SELECT id FROM range(1, 3)))")) {
      sql("CREATE TABLE t (id BIGINT, kg BIGINT, PRIMARY KEY (id, kg))");
      sql("INSERT INTO t VALUES (6, 1)");
      Table table = lake.table("t");
      meanwhile(() -> write(table::upsert, 7, 2));
      refuses(form.formatted(SIX_AND_SEVEN), "ConflictException");
      meanwhile(() -> write(table::upsert, 7, 3, 8, 1));
      sql(form.formatted(SIX_AND_SEVEN));
      assertThat(Fixtures.rows(table)).containsExactly("7 3", "8 1");
      lake.dropTable("t");
    }
  }

  @Test
  void aMergeFromAnySourceConflictsOnlyOnItsKeys() {
    String merge =
        "MERGE INTO t USING s ON t.id = bigint(s.id) WHEN MATCHED THEN UPDATE SET kg = meanwhile(t.kg + 1)";
    Dataset<Row> foreign = spark.baseRelationToDataFrame(new Database());
    table("u", Fixtures.KEYED, 6, 0, 7, 0);
    Dataset<Row> own = spark.table("u");
    own.write().parquet(folder.resolve("files").toString());
    String keys = folder.resolve("keys").toString();
    own.selectExpr("string(id)").write().text(keys);
    var lines = spark.createDataset(spark.sparkContext().textFile(keys, 1), Encoders.STRING());
    for (Dataset<Row> source :
        List.of(
            foreign,
            foreign.localCheckpoint(),
            own.distinct().cache(),
            own.selectExpr("id + floor(rand()) AS id"),
            spark.createDataFrame(own.javaRDD(), own.schema()),
            spark.read().parquet(folder.resolve("files").toString()),
            lines.toDF("id"),
            lines
                .mapPartitions((MapPartitionsFunction<String, String>) it -> it, Encoders.STRING())
                .toDF("id"))) {
      Table table = table("t", Fixtures.KEYED, 6, 60);
      source.createOrReplaceTempView("s");
      meanwhile(() -> write(table::upsert, 9, 90));
      sql(merge);
      meanwhile(() -> write(table::upsert, 7, 70));
      refuses(merge, "ConflictException");
      assertThat(Fixtures.rows(table)).containsExactly("6 61", "7 70", "9 90");
      lake.dropTable("t");
    }
    spark.catalog().clearCache();
  }

  @Test
  void anErrorThatTheJoinNeverRaisedFailsNoStatement() {
    Table table = table("t", Fixtures.KEYED, 6, 60);
    sql(
        "MERGE INTO t USING (SELECT * FROM range(1)) s ON t.kg > 0 OR t.id = if(s.id = 0, raise_error('bad'), 1) WHEN MATCHED THEN DELETE");
    assertThat(Fixtures.rows(table)).isEmpty();
  }

  /** A source that Spark plans as it does one of JDBC. */
  private final class Database extends BaseRelation implements TableScan {
    @Override
    public SQLContext sqlContext() {
      return spark.sqlContext();
    }

    @Override
    public StructType schema() {
      return spark.range(0).schema();
    }

    @Override
    public RDD<Row> buildScan() {
      return spark.range(6, 8).toDF().rdd();
    }
  }

  @Test
  void aStatementThatCommitsFirstClaimsTheKeysThatItLookedFor() {
    refusesALateUpsertOfSeven("DELETE FROM t WHERE id IN (6, 7)");
    refusesALateUpsertOfSeven("UPDATE t SET kg = 0 WHERE id IN (SELECT id FROM range(6, 8))");
    refusesALateUpsertOfSeven(
        "MERGE INTO t USING (SELECT * FROM range(6, 8)) s ON t.id = s.id WHEN MATCHED THEN DELETE");
  }

  @Test
  void aStatementThatCommitsFirstClaimsKeysThatItCannotList() {
    spark.baseRelationToDataFrame(new Database()).createOrReplaceTempView("foreign");
    String merge = "MERGE INTO t USING %s s ON t.id < 9 AND (%s) WHEN MATCHED THEN %s";
    String random = "(SELECT id + floor(rand()) AS id FROM range(6, 8))";
    String guarded = "s.id = 'all' OR t.id = cast(s.id AS BIGINT)";
    for (String statement :
        List.of(
            merge.formatted(random, "t.id = s.id", "DELETE"),
            merge.formatted("foreign", "t.id = s.id", "UPDATE SET kg = 0"),
            merge.formatted("foreign", "t.id = s.id + 1", "DELETE"),
            merge.formatted("(VALUES ('all'), ('7') AS v(id))", guarded, "DELETE"),
            "DELETE FROM t WHERE id < 9 AND id IN (TABLE foreign)")) {
      Table table = table("t", Fixtures.KEYED, 6, 60);
      sql(statement);
      assertThatThrownBy(() -> write(table.since(1)::upsert, 7, 70), statement)
          .isInstanceOf(ConflictException.class);
      write(table.since(1)::upsert, 9, 90);
      write(table::upsert, 7, 71);
      assertThat(Fixtures.rows(table)).endsWith("7 71", "9 90");
      lake.dropTable("t");
    }
  }

  @Test
  void aLargeSourceClaimsItsKeysAndNoOthers() {
    refusesALateUpsertOfSeven(
        "DELETE FROM t WHERE id IN (SELECT id FROM range(-1100000, 8, 1, 3))");
  }

  private void refusesALateUpsertOfSeven(String statement) {
    Table late = table("t", Fixtures.KEYED, 6, 60).since(1);
    sql(statement);
    assertThatThrownBy(() -> write(late::upsert, 7, 70), statement)
        .isInstanceOf(ConflictException.class);
    write(late::upsert, 8, 80);
    lake.dropTable("t");
  }

  @Test
  void aKeyThatTheJoinNeverWorkedOutFailsNoStatement() {
    Table table = table("t", Fixtures.KEYED, 6, 60);
    sql(
        "MERGE INTO t USING (VALUES ('all') AS v(id)) s ON s.id = 'all' OR t.id = cast(s.id AS BIGINT) WHEN MATCHED THEN DELETE");
    assertThat(Fixtures.rows(table)).isEmpty();
  }
}
