package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.Where;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes on their way from one table to another with a key. */
class UpdatesTest extends WithSql {
  private static final String OLD_ROWS = " /*+ OPTIONS('scan.old-rows' = 'true') */";

  @BeforeEach
  void create() throws Exception {
    sql.getConfig().set("execution.checkpointing.interval", "20 ms");
    run(
        "CREATE TABLE weights (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT)",
        "CREATE TABLE parcels (id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT, owner STRING)");
  }

  private long parcels(Where condition) {
    return lake.table("parcels").latest().scan().where(condition).count();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id, kg FROM weights",
        "id, kg FROM weights WHERE kg > 0",
        "id, kg FROM weights" + OLD_ROWS + " WHERE kg > 0",
        "ABS(id), kg FROM weights",
        "ABS(id), SUM(kg) FROM weights" + OLD_ROWS + " GROUP BY ABS(id)",
        "a.id, b.kg FROM weights AS a LEFT JOIN unkeyed" + OLD_ROWS + " AS b ON a.id = b.id",
        "id, kg FROM unkeyed" + OLD_ROWS
      })
  void unlistedColumnsOutliveUpdates(String query) throws Exception {
    allow("unlisted-columns");
    int count = 10_000;
    elsewhere(
        "INSERT INTO weights SELECT value, 1 FROM generate_series(1, " + count + ")",
        "CREATE TABLE unkeyed AS SELECT * FROM weights",
        "INSERT INTO parcels SELECT id, 0, 'ann' FROM weights");
    TableResult job = start("INSERT INTO parcels (id, kg) SELECT " + query);
    await(job, () -> parcels(Where.equal("kg", 1)) == count);
    elsewhere("UPDATE weights SET kg = 2", "UPDATE unkeyed SET kg = 2");
    await(job, () -> parcels(Where.equal("kg", 2)) == count);
    elsewhere(
        "INSERT OR REPLACE INTO weights SELECT id, 3 FROM weights",
        "INSERT OVERWRITE weights SELECT id, 4 FROM weights",
        "INSERT OVERWRITE unkeyed SELECT * FROM weights");
    await(job, () -> parcels(Where.equal("kg", 4)) == count);
    assertThat(parcels(Where.equal("owner", "ann"))).isEqualTo(count);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesTakeUnlistedColumnsAway(boolean oldRows) throws Exception {
    elsewhere(
        "INSERT INTO weights VALUES (1, 10), (2, 20), (3, 30), (5, 50)",
        "INSERT INTO parcels SELECT id, 0, 'ann' FROM weights",
        "DELETE FROM weights WHERE id = 1",
        "INSERT INTO weights VALUES (1, 11)",
        "UPDATE weights SET id = id + 1 WHERE id IN (2, 3)",
        "UPDATE weights SET kg = 51 WHERE id = 5");
    TableResult job =
        start(
            "INSERT INTO parcels (id, kg) SELECT * FROM weights /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true', 'scan.old-rows' = '%s') */"
                .formatted(oldRows));
    await(job, () -> parcels(Where.equal("kg", 51)) == 1);
    assertThat(rows("parcels")).containsExactly("1 11 null", "3 20 ann", "4 30 null", "5 51 ann");
  }

  @Test
  void olderRowsAreDeletedAfterTheVersionGiven() throws Exception {
    allow("unlisted-columns");
    elsewhere(
        "INSERT INTO weights VALUES (1, 10), (2, 20), (3, 30)",
        "INSERT INTO parcels SELECT *, 'ann' FROM weights",
        "DELETE FROM weights WHERE id = 1");
    Pipeline.write(lake.table("weights"), Table::upsert, 2, 99, 4, 40);
    String insert =
        "INSERT INTO parcels (id, kg) SELECT %s, kg FROM weights /*+ OPTIONS('scan.after-version' = '1'%s) */ WHERE kg < 50";
    refuses(insert.formatted("id", ", 'scan.old-rows' = 'false'"), "needs scan.old-rows");
    refuses(insert.formatted("ABS(id)", ""), "would drop the deletes");
    await(start(insert.formatted("id", "")), () -> parcels(Where.equal("id", 4)) == 1);
    assertThat(rows("parcels")).containsExactly("3 30 ann", "4 40 null");
  }

  @Test
  void keysKeepTheirOrderWithScanParallelism() throws Exception {
    run("CREATE TABLE noted (note STRING, id BIGINT PRIMARY KEY NOT ENFORCED, kg BIGINT)");
    for (int round = 0; round < 20; round++) {
      long base = round * 1000L;
      long[] pairs = IntStream.range(0, 200).mapToLong(it -> it / 2 + it % 2 * base).toArray();
      Pipeline.write(lake.table("noted"), Table::upsert, pairs);
    }
    Pipeline.write(lake.table("noted"), Table::upsert, 100, 20_000);
    sql.getConfig().set("parallelism.default", "3");
    TableResult job =
        start(
            "INSERT INTO parcels (id, kg) SELECT id, kg FROM noted /*+ OPTIONS('scan.version' = '1', 'scan.follow' = 'true', 'scan.parallelism' = '1') */");
    await(job, () -> parcels(Where.equal("id", 100)) == 1);
    assertThat(parcels(Where.greater("kg", 18_999))).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " /*+ OPTIONS('scan.parallelism' = '2') */"})
  void keysKeepTheOrderOfTheirAppends(String hint) throws Exception {
    // Rows wait in each subtask's buffers until the next checkpoint.
    sql.getConfig()
        .set("parallelism.default", "3")
        .set("execution.buffer-timeout.enabled", "false")
        .set("execution.checkpointing.interval", "1 s");
    Table log = lake.createTable("log", Fixtures.PAIRS);
    Pipeline.write(log, Table::append, -1, 0);
    TableResult job = start("INSERT INTO weights SELECT id, kg + 1 FROM log" + hint);
    await(job, () -> rows("weights").size() == 1);
    for (long id = 0; id < 30; id++) {
      Pipeline.write(log, Table::append, id, 0, id, 1);
      Pipeline.write(log, Table::append, id, 2);
    }
    // The second lies in a later checkpoint than all those rows.
    for (int last = 30; last < 32; last++) {
      Pipeline.write(log, Table::append, last, 2);
      String row = last + " 3";
      await(job, () -> rows("weights").contains(row));
    }
    assertThat(rows("weights"))
        .hasSize(33)
        .filteredOn(it -> !it.endsWith(" 3"))
        .containsExactly("-1 1");
  }

  @Test
  void everySpellingOfOneUuidKeepsItsOrder() throws Exception {
    elsewhere("CREATE TABLE tagged (id UUID PRIMARY KEY, kg BIGINT)");
    String values =
        IntStream.range(0, 30)
            .mapToObj(it -> UUID.nameUUIDFromBytes(new byte[] {(byte) it}).toString())
            .map(
                it ->
                    "('%s', 1), ('%s', 2), ('%s', 3)"
                        .formatted(it, it.toUpperCase(Locale.ROOT), it.replace("-", "")))
            .collect(Collectors.joining(", "));
    elsewhere("CREATE TABLE spelt AS VALUES " + values);
    run(
        "INSERT INTO tagged /*+ OPTIONS('sink.parallelism' = '3') */ SELECT * FROM spelt /*+ OPTIONS('scan.follow' = 'false') */");
    assertThat(rows("tagged")).hasSize(30).allMatch(it -> it.endsWith(" 3"));
  }

  @Test
  void queriesOfDoubledKeysAreRefused() throws Exception {
    Pipeline.write(lake.table("weights"), Table::append, 1, 10, 2, 20);
    Pipeline.write(lake.table("weights"), Table::append, 1, 11);
    connect(EnvironmentSettings.inBatchMode());
    String sums = "INSERT INTO parcels (id, kg) SELECT id, SUM(kg) FROM weights %s GROUP BY id";
    refuses(sums.formatted(""), "has a key in several rows");
    run(sums.formatted("WHERE id > 1"));
    assertThat(rows("parcels")).containsExactly("2 20 null");
    Pipeline.write(lake.table("weights"), Table::upsert, 1, 21);
    run(sums.formatted(""));
    assertThat(rows("parcels")).containsExactly("1 21 null", "2 20 null");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void followersOfDoubledKeysAreRefused(int version) throws Exception {
    Pipeline.write(lake.table("weights"), Table::append, 1, 10);
    Pipeline.write(lake.table("weights"), Table::append, 1, 11);
    elsewhere("DELETE FROM weights WHERE kg = 11", "INSERT INTO parcels VALUES (1, 10, 'ann')");
    TableResult job =
        start(
            "INSERT INTO parcels (id, kg) SELECT * FROM weights /*+ OPTIONS('scan.after-version' = '%d') */"
                .formatted(version));
    assertThatThrownBy(() -> await(job, () -> rows("parcels").isEmpty()))
        .hasStackTraceContaining("version 2 of \"weights\" has a key in several rows");
    assertThat(rows("parcels")).containsExactly("1 10 ann");
  }
}
