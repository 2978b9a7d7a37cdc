package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A seeded stream of changes writes two columns of a table whose other columns come and go. Its job
 * is checkpointed, failed and rescaled at any row. The table must be what plain rows would be.
 */
class ModelTest extends WithCluster {
  private static final int KEYS = 40;

  private final List<String> columns = new ArrayList<>(List.of("id", "kg"));
  private final Map<Long, Map<String, Long>> model = new TreeMap<>();
  private long played;
  private int names;

  /** Rows come in twos of one key, most often as the halves of an update. */
  private static RowData change(long seed, long n) {
    var random = new SplittableRandom(seed << 32 | n / 2);
    long id = random.nextInt(KEYS);
    List<RowKind> kinds =
        switch (random.nextInt(20)) {
          case 0 -> List.of(RowKind.DELETE, RowKind.INSERT);
          case 1 -> List.of(RowKind.UPDATE_AFTER, RowKind.DELETE);
          case 2 -> List.of(RowKind.UPDATE_BEFORE, RowKind.DELETE);
          case 3, 4 -> List.of(RowKind.INSERT, RowKind.UPDATE_AFTER);
          default -> List.of(RowKind.UPDATE_BEFORE, RowKind.UPDATE_AFTER);
        };
    return GenericRowData.ofKind(kinds.get((int) (n % 2)), id, n);
  }

  private JobID start(MapFunction<Long, RowData> changes, int parallelism, String savepoint)
      throws Exception {
    var env = new StreamExecutionEnvironment(configuration).setParallelism(1);
    DataStream<Long> events = Pipeline.events(env, "source", Long.MAX_VALUE);
    var type = InternalTypeInfo.of(Pipeline.TYPE);
    LakeSink.into(place.toString(), "events")
        .uid("events")
        .write(events.map(Pipeline::appended, type), Pipeline.TYPE);
    LakeSink.into(place.toString(), "latest")
        .uid("latest")
        .parallelism(parallelism)
        .write(events.map(changes, type), Pipeline.TYPE);
    return submit(LakeJobs.check(env.getStreamGraph()).getJobGraph(), savepoint);
  }

  private long sent() {
    return lake.table("events").latest().scan().count();
  }

  private void play(long seed) {
    for (long end = sent(); played < end; played++) {
      RowData row = change(seed, played);
      long id = row.getLong(0);
      if (row.getRowKind() == RowKind.DELETE) {
        model.remove(id);
      } else if (row.getRowKind() != RowKind.UPDATE_BEFORE) {
        model.computeIfAbsent(id, it -> new HashMap<>()).putAll(Map.of("id", id, "kg", played));
      }
    }
  }

  private void alter(Random random) throws Exception {
    String name = "c" + names++;
    int choice = columns.size() < 4 ? 0 : random.nextInt(3);
    if (choice == 0) {
      elsewhere("ALTER TABLE latest ADD COLUMN " + name + " BIGINT");
      columns.add(name);
    } else if (choice == 1) {
      elsewhere("ALTER TABLE latest DROP COLUMN " + columns.remove(2));
    } else {
      String old = columns.set(2, name);
      elsewhere("ALTER TABLE latest RENAME COLUMN " + old + " TO " + name);
      model.values().forEach(row -> row.put(name, row.remove(old)));
    }
  }

  private void awaitMore(JobID job, Random random) throws Exception {
    long wanted = sent() + 1 + random.nextInt(60);
    await(job, () -> sent() >= wanted);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void tablesAreWhatTheirChangesMakeOneByOne(long seed) throws Exception {
    var random = new Random(seed);
    configuration.set(CheckpointingOptions.ENABLE_UNALIGNED, seed % 2 == 0);
    String savepoint = null;
    for (int round = 0; round < 6; round++) {
      configuration.setString("execution.checkpointing.interval", 10 + random.nextInt(90) + " ms");
      JobID job = start(n -> change(seed, n), 1 + random.nextInt(4), savepoint);
      awaitMore(job, random);
      alter(random);
      Pipeline.FAILURES.set(random.nextInt(2));
      await(job, () -> Pipeline.FAILURES.get() <= 0);
      // The first commit to come may be from before the failure.
      awaitMore(job, random);
      awaitMore(job, random);
      savepoint = savepoint(job, true);

      play(seed);
      assertThat(Fixtures.rows(lake.table("latest")))
          .isEqualTo(model.values().stream().map(this::text).toList());
      String filled = columns.get(2 + random.nextInt(columns.size() - 2));
      elsewhere("UPDATE latest SET " + filled + " = kg");
      model.values().forEach(row -> row.put(filled, row.get("kg")));
    }
  }

  @Test
  void retractionsThatNothingFollowsBecomeDeletesThoughTheJobIsRescaled() throws Exception {
    elsewhere("ALTER TABLE latest ADD COLUMN other BIGINT");
    elsewhere("INSERT INTO latest SELECT value, 0, 0 FROM generate_series(0, " + KEYS + ")");
    MapFunction<Long, RowData> changes =
        n ->
            GenericRowData.ofKind(
                n < KEYS ? RowKind.UPDATE_BEFORE : RowKind.UPDATE_AFTER, Math.min(n, KEYS), 1L);
    JobID job = start(changes, 2, null);
    await(job, () -> sent() > KEYS);
    job = start(changes, 3, savepoint(job, true));
    await(job, () -> Fixtures.rows(lake.table("latest")).equals(List.of(KEYS + " 1 0")));
    savepoint(job, true);
  }

  private String text(Map<String, Long> row) {
    return columns.stream().map(it -> String.valueOf(row.get(it))).collect(Collectors.joining(" "));
  }
}
