package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that a table gains while a job writes all those that it had. */
class AddedColumnsTest extends WithSql {
  private static final String REFUSAL = "add 'unlisted-columns' to the setting";
  private static final String ADD = "ALTER TABLE u ADD COLUMN owner VARCHAR";
  private static final String FILL = "UPDATE u SET owner = 'ann'";

  @BeforeEach
  void create() throws Exception {
    sql.getConfig().set("parallelism.default", "1");
    sql.createTemporarySystemFunction("meanwhile", IsolationTest.Meanwhile.class);
    elsewhere(
        "CREATE TABLE log (id BIGINT NOT NULL, kg BIGINT NOT NULL)",
        "CREATE TABLE u (kg BIGINT PRIMARY KEY, ids BIGINT)",
        "INSERT INTO log VALUES (1, 1), (1, 2), (7, 1)",
        "INSERT INTO u VALUES (1, 0)");
  }

  /** No row has the weight 1 for a moment, so that key is deleted and comes back. */
  private void sumWhile(String... statements) throws Exception {
    IsolationTest.MEANWHILE.set(
        () -> {
          elsewhere(statements);
          return null;
        });
    run(
        "INSERT INTO u SELECT kg, SUM(id) FROM (SELECT id, MAX(meanwhile(kg)) AS kg"
            + " FROM log /*+ OPTIONS('scan.follow' = 'false') */ GROUP BY id) GROUP BY kg");
  }

  @Test
  void valuesStopJobsThatCouldKeepThemWrongly() {
    assertThatThrownBy(() -> sumWhile(ADD, FILL)).hasStackTraceContaining(REFUSAL);
    assertThat(rows("u")).containsExactly("1 0 ann");
  }

  @Test
  void soTheyDoUnlessThatIsAllowed() throws Exception {
    allow("unlisted-columns");
    sumWhile(ADD, FILL);
    assertThat(rows("u")).containsExactly("1 7 ann", "2 1 null");
  }

  @Test
  void emptyAndRenamedColumnsStopNoJob() throws Exception {
    sumWhile(ADD, "ALTER TABLE u RENAME COLUMN ids TO total");
    assertThat(rows("u")).containsExactly("1 7 null", "2 1 null");
  }

  @Test
  void newFieldsOfStructsCount() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "20 ms");
    run(
        "CREATE TABLE a (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT)",
        "CREATE TABLE b (id BIGINT PRIMARY KEY NOT ENFORCED, box ROW<kg BIGINT>)");
    elsewhere("INSERT INTO a VALUES (1, 1)");
    TableResult job = start("INSERT INTO b SELECT ABS(id), ROW(kg) FROM a");
    await(job, () -> rows("b").size() == 1);
    lake.table("b").alter(List.of(Alteration.addField("box", Field.nullable("cm", Fixtures.LONG))));
    elsewhere("INSERT INTO a VALUES (2, 2)");
    assertThatThrownBy(() -> await(job, () -> rows("b").size() == 2))
        .hasStackTraceContaining("the column \"box\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesGoOnUnlessMiniBatchesHideTheirDeletes(boolean isBatched) throws Exception {
    sql.getConfig()
        .set("execution.checkpointing.interval", "1 s")
        .set("table.exec.mini-batch.enabled", String.valueOf(isBatched))
        .set("table.exec.mini-batch.allow-latency", "1 h")
        .set("table.exec.mini-batch.size", "1000");
    elsewhere(
        "CREATE TABLE a (kg BIGINT PRIMARY KEY, ids BIGINT)",
        "INSERT INTO a VALUES (1, 1), (2, 1)");
    String copy = "INSERT INTO u (kg, ids) SELECT * FROM a WHERE ids > 0";
    TableResult job = start(copy);
    await(job, () -> rows("u").size() == 2);
    elsewhere(ADD, FILL, "DELETE FROM a WHERE kg = 1", "INSERT INTO a VALUES (1, 5)");
    List<String> right = List.of("1 5 null", "2 1 ann");
    if (isBatched) {
      assertThatThrownBy(() -> await(job, () -> rows("u").get(0).startsWith("1 5")))
          .hasStackTraceContaining(REFUSAL);
      assertThat(rows("u")).containsExactly("1 1 ann", "2 1 ann");
    } else {
      await(job, () -> rows("u").equals(right));
    }
  }
}
