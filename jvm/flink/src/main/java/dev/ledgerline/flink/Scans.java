package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.Snapshot;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.configuration.BatchExecutionOptions;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * The tables of one lake whose latest rows a job reads once. Flink tells a source of no other, so
 * they gather here while the job is built. Its {@link JobSnapshot} is taken only when it runs,
 * since a plan may be run again.
 */
final class Scans implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final Map<StreamExecutionEnvironment, Map<String, Scans>> BUILDING =
      new WeakHashMap<>();

  private final Set<String> names = ConcurrentHashMap.newKeySet();
  private Map<Long, Long> fixed = Map.of();

  /** Whether its job has been built, so that the environment's next scan is another job's. */
  private transient volatile boolean isSent;

  /** Adds a table to those of the job that is being built. */
  static Scans join(StreamExecutionEnvironment env, Target target) {
    Scans scans;
    synchronized (BUILDING) {
      scans =
          BUILDING
              .computeIfAbsent(env, it -> new HashMap<>())
              .merge(target.address(), new Scans(), (begun, fresh) -> begun.isSent ? fresh : begun);
    }
    scans.names.add(target.destination().name());
    // Such a job keeps the rows of its finished scans through a failover, but not their state.
    if (env.getConfiguration().get(BatchExecutionOptions.JOB_RECOVERY_ENABLED)) {
      try (Lake lake = target.open()) {
        scans.fixed = scans.latest(lake, target.destination());
      }
    }
    return scans;
  }

  /** The versions that were chosen as the job was built, by their tables' ids. Usually none. */
  Map<Long, Long> fixed() {
    return fixed;
  }

  /** The versions of one new snapshot, by their tables' ids. It fails if it lacks this table. */
  Map<Long, Long> latest(Lake lake, Destination wanted) {
    if (names.size() == 1) {
      return Map.of(wanted.id(), wanted.table(lake).version());
    }
    var versions = new HashMap<Long, Long>();
    // A statement that was only explained leaves its names to the next.
    try (Snapshot snapshot =
        lake.snapshot(lake.tables().stream().filter(names::contains).toList())) {
      snapshot.tables().values().forEach(it -> versions.put(it.destination().id(), it.version()));
    }
    if (!versions.containsKey(wanted.id())) {
      throw new InvalidInputException(
          "its table has been renamed, dropped or replaced: plan the query again");
    }
    return versions;
  }

  private void writeObject(ObjectOutputStream out) throws IOException {
    isSent = true;
    out.defaultWriteObject();
  }
}
