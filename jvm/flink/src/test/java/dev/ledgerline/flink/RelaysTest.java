package dev.ledgerline.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Servers;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.JobID;
import org.junit.jupiter.api.Test;

class RelaysTest extends WithCluster {
  @Test
  void relaysAreKilledBeforeDuringAndAfterCommits() throws Exception {
    try (var servers = new Servers(folder.resolve("store"));
        Lake stored = Lake.open(Servers.LAKE, servers.via("direct"))) {
      Pipeline.create(stored);
      UnaryOperator<LakeSink> relayed = sink -> sink.options(servers.via("relay")).parallelism(2);
      JobID job =
          submit(Pipeline.graph(configuration, Servers.LAKE, Long.MAX_VALUE, relayed), null);
      for (boolean failsToo : List.of(false, true)) {
        for (Servers.Moment moment : Servers.Moment.values()) {
          Pipeline.awaitMore(stored, 1);
          Pipeline.awaitMore(stored, 1);
          servers.killRelays(moment, stored.table("events"));
          Pipeline.FAILURES.set(failsToo ? 1 : 0);
        }
      }
      Fixtures.await("the last failure", () -> Pipeline.FAILURES.get() <= 0);
      for (int commit = 0; commit < 3; commit++) {
        Pipeline.awaitMore(stored, 100);
      }
      cluster.cancelJob(job).get();
      assertThat(failure(job)).isEmpty();
      Pipeline.check(stored);
    }
  }
}
