package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A seeded stream of partial upserts, deletes and changes of columns is cut into batches at random,
 * and goes through each of Spark's ways to write. The table must be what plain rows would be.
 */
class ModelTest extends WithSpark {
  private static final int KEYS = 12;

  /** They are so few that a name which was dropped or renamed soon comes back. */
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  private final List<String> columns = new ArrayList<>(NAMES.subList(0, 3));
  private final Map<Long, Map<String, Long>> model = new TreeMap<>();
  private Random random;
  private long sent;

  private enum Way {
    STREAM,
    INSERT,
    FRAME,
    MERGE,
    DELETE,
    MERGE_DELETE
  }

  /** A change of one key. Its values are worked out from its number, and some are null. */
  private record Change(long id, long number) {
    Long value(String column) {
      long value = number * NAMES.size() + NAMES.indexOf(column);
      return value % 7 == 0 ? null : value;
    }

    static String expression(String column) {
      String value = "(kg * %d + %d)".formatted(NAMES.size(), NAMES.indexOf(column));
      return "if(%1$s %% 7 = 0, NULL, %1$s) AS %2$s".formatted(value, column);
    }
  }

  @ParameterizedTest
  @Timeout(900)
  @ValueSource(longs = {1, 2, 3})
  void aTableIsWhatItsChangesMakeOneByOne(long seed) throws Exception {
    random = new Random(seed);
    sql("CREATE TABLE t (id BIGINT PRIMARY KEY, a BIGINT, b BIGINT, c BIGINT)");
    var ways = new ArrayList<>(List.of(Way.values()));
    ways.addAll(List.of(Way.STREAM, Way.INSERT, Way.FRAME, Way.MERGE, Way.INSERT, Way.FRAME));
    Collections.shuffle(ways, random);
    send(Way.INSERT, List.copyOf(columns), 2 * KEYS);
    for (Way way : ways) {
      var given = new ArrayList<>(columns);
      Collections.shuffle(given, random);
      send(way, given.subList(0, 1 + random.nextInt(given.size() - 1)), 1 + random.nextInt(8));
      if (random.nextBoolean()) {
        alter();
      }
      assertThat(sql("TABLE t")).containsExactlyInAnyOrderElementsOf(expected());
    }
  }

  private void send(Way way, List<String> given, int count) throws Exception {
    var batches = new ArrayList<List<Change>>();
    for (int at = 0; at < count; at++) {
      var change = new Change(random.nextInt(KEYS), sent++);
      // Only a stream may give a key twice in a batch.
      if (at == 0
          || random.nextInt(4) == 0
          || way != Way.STREAM && last(batches).stream().anyMatch(it -> it.id == change.id)) {
        batches.add(new ArrayList<>());
      }
      last(batches).add(change);
      if (way == Way.DELETE || way == Way.MERGE_DELETE) {
        model.remove(change.id);
      } else {
        Map<String, Long> row = model.computeIfAbsent(change.id, it -> new HashMap<>());
        given.forEach(it -> row.put(it, change.value(it)));
      }
    }
    if (way == Way.STREAM) {
      stream(batches, given);
    } else {
      for (List<Change> batch : batches) {
        run(way, batch, given);
      }
    }
    assertThat(Fixtures.rows(lake.table("t"))).as("%s of %s", way, batches).isEqualTo(expected());
  }

  private static List<Change> last(List<List<Change>> batches) {
    return batches.get(batches.size() - 1);
  }

  private static Dataset<Row> values(Dataset<Row> changes, List<String> given) {
    var all = Stream.concat(Stream.of("id"), given.stream().map(Change::expression));
    return changes.selectExpr(all.toArray(String[]::new));
  }

  private void stream(List<List<Change>> batches, List<String> given) throws Exception {
    Table source = table("changes" + sent, TableOptions.DEFAULT);
    for (List<Change> batch : batches) {
      var pairs = batch.stream().flatMapToLong(it -> LongStream.of(it.id, it.number));
      write(source::append, pairs.toArray());
    }
    var reader = spark.readStream().option("startingVersion", 1).option("maxBytesPerTrigger", 1);
    values(reader.table(source.name()), given)
        .writeStream()
        .option("checkpointLocation", folder.resolve(source.name()).toString())
        .trigger(Trigger.AvailableNow())
        .toTable("t")
        .awaitTermination();
    forgetReads();
  }

  private void run(Way way, List<Change> batch, List<String> given) throws Exception {
    String pairs = list(batch.stream().map(it -> "(%dL, %dL)".formatted(it.id, it.number)));
    Dataset<Row> rows = values(spark.sql("VALUES " + pairs + " AS v(id, kg)"), given);
    rows.createOrReplaceTempView("s");
    String names = "(id, " + list(given.stream()) + ")";
    String merge = "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN ";
    switch (way) {
      case INSERT -> sql("INSERT INTO t WITH (onDuplicateKey = 'replace') " + names + " TABLE s");
      case FRAME -> rows.writeTo("t").option("onDuplicateKey", "replace").append();
      case DELETE -> sql("DELETE FROM t WHERE id IN (SELECT id FROM s)");
      case MERGE_DELETE -> sql(merge + "DELETE");
      default ->
          sql(
              "%s UPDATE SET %s WHEN NOT MATCHED THEN INSERT %s VALUES (s.id, %s)"
                  .formatted(
                      merge,
                      list(given.stream().map(it -> it + " = s." + it)),
                      names,
                      list(given.stream().map(it -> "s." + it))));
    }
  }

  private static String list(Stream<String> items) {
    return items.collect(Collectors.joining(", "));
  }

  private void alter() {
    String free = NAMES.stream().filter(it -> !columns.contains(it)).findFirst().orElse(null);
    int at = random.nextInt(columns.size());
    if (free == null || columns.size() > 2 && random.nextInt(3) == 0) {
      String old = columns.remove(at);
      sql("ALTER TABLE t DROP COLUMN " + old);
      model.values().forEach(row -> row.remove(old));
    } else if (random.nextBoolean()) {
      sql("ALTER TABLE t ADD COLUMN " + free + " BIGINT");
      columns.add(free);
    } else {
      String old = columns.set(at, free);
      sql("ALTER TABLE t RENAME COLUMN " + old + " TO " + free);
      model.values().forEach(row -> row.put(free, row.remove(old)));
    }
  }

  private List<String> expected() {
    var rows = new ArrayList<String>();
    model.forEach(
        (id, row) ->
            rows.add(
                id + columns.stream().map(it -> " " + row.get(it)).collect(Collectors.joining())));
    return rows;
  }
}
