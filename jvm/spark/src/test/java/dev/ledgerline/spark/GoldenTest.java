package dev.ledgerline.spark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.LakeOptions;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link GoldenQueries} go on from the checkpoints that each release stored. */
class GoldenTest extends WithSpark {
  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void noRowIsLostOrDoubled(String release) throws Exception {
    Path copy = folder.resolve("golden");
    Path place = Fixtures.golden("spark-" + release, copy);
    spark.conf().set("spark.sql.catalog.lake.uri", place.toString());
    try (var opened = new Address(place.toString(), LakeOptions.DEFAULT).lake()) {
      write(opened.table("log")::append, 1, 100);
      GoldenQueries.drain(spark, copy);
      assertThat(sql("TABLE log")).containsExactly("1 1", "1 10", "1 100", "2 2", "2 20");
      assertThat(sql("TABLE log_copy")).isEqualTo(sql("TABLE log"));
      assertThat(sql("TABLE log_changes")).isEqualTo(sql("TABLE log"));
      assertThat(sql("TABLE sums")).containsExactly("1 111", "2 22");
    }
  }
}
