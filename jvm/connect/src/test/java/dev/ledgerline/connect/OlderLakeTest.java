package dev.ledgerline.connect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.Servers;
import java.nio.file.Path;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connector that is started before its lake is upgraded. */
class OlderLakeTest extends WithWorker {
  @Test
  void theRefusalIsNotTakenForBadRecords(@TempDir Path copy) throws Exception {
    String place = Fixtures.released("spark-0.3.0", copy).toString();
    var settings = new HashMap<>(route("log"));
    settings.put("lake.uri", place);
    settings.put("errors.tolerance", "all");
    produce(name, null, null, "{\"id\": 7, \"kg\": 70}");
    connect(settings);
    assertThat(awaitFailure()).contains("`ledgerline upgrade`");

    stop();
    Servers.command("--lake", place, "upgrade");
    resume();
    stop();
    try (Lake upgraded = Lake.open(place, LakeOptions.DEFAULT)) {
      assertThat(Fixtures.rows(upgraded.table("log"))).containsOnlyOnce("7 70");
    }
  }
}
