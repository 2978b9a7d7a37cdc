package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.util.FileUtils;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link GoldenJob} goes on from the state that each release stored. */
class GoldenTest {
  /** A job's cluster closes its lake only after the job has ended, and may write until then. */
  @TempDir(cleanup = CleanupMode.NEVER)
  Path folder;

  @ParameterizedTest
  @CsvSource({"0.2.0, checkpoint", "0.2.0, savepoint", "0.3.0, checkpoint", "0.3.0, savepoint"})
  void noRowIsLostOrDoubled(String release, String state) throws Exception {
    Path place = Fixtures.golden("flink-" + release, folder);
    try (Lake lake = Lake.open(place.toString(), LakeOptions.DEFAULT)) {
      assertThat(Fixtures.rows(lake.table("log_copy"))).hasSizeBetween(1, GoldenJob.ROWS / 2);
      Pipeline.write(lake.table("log"), Table::append, GoldenJob.ROWS + 1, 1);
      Pipeline.write(lake.table("keyed"), Table::upsert, 1, 3);
      List<String> log = Fixtures.rows(lake.table("log"));
      List<String> keyed = Fixtures.rows(lake.table("keyed"));
      var wanted =
          Map.of(
              "log_copy", log,
              "keyed_changes", keyed,
              "keyed_copy", keyed,
              "counts", List.of("1 " + (GoldenJob.ROWS + 1), "2 1"));
      JobClient job =
          GoldenJob.start(
              place,
              Map.of(
                  "execution.checkpointing.interval",
                  "100 ms",
                  "execution.state-recovery.path",
                  folder.resolve(state).toString()),
              false);
      var end = job.getJobExecutionResult();
      try {
        for (String table : wanted.keySet()) {
          Fixtures.await(
              table,
              () ->
                  end.getNow(null) == null
                      && Fixtures.rows(lake.table(table)).equals(wanted.get(table)));
        }
      } finally {
        if (!end.isDone()) {
          job.cancel();
          end.handle((result, error) -> null).join();
        }
      }
    } finally {
      FileUtils.deleteDirectoryQuietly(folder.toFile());
    }
  }
}
