package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;

/**
 * The versions at which a job's {@link Scans} read, on the JobManager. The first scan to start
 * chooses them all. Each holder has them in its checkpoints, since a scan that has finished has no
 * state.
 */
final class JobSnapshot {
  private final Map<Long, Long> versions = new HashMap<>();
  private int holders;

  private record Key(String address) {}

  /** That of a scan's job and lake, until it is released. */
  static JobSnapshot hold(OperatorCoordinator.Context job, Reading scan) {
    var key = new Key(scan.target().address());
    var shared =
        (JobSnapshot)
            job.getCoordinatorStore()
                .compute(key, (it, found) -> found == null ? new JobSnapshot() : found);
    synchronized (shared) {
      shared.holders++;
      shared.offer(scan.scans().fixed());
    }
    return shared;
  }

  /** A job whose scans all start again may read newer rows. */
  synchronized void release() {
    if (--holders == 0) {
      versions.clear();
    }
  }

  /** The version that a scan is to read. */
  long choose(Lake lake, Reading scan) {
    Destination table = scan.target().destination();
    if (!versions().containsKey(table.id())) {
      offer(scan.scans().latest(lake, table));
    }
    return versions().get(table.id());
  }

  private synchronized void offer(Map<Long, Long> snapshot) {
    snapshot.forEach(versions::putIfAbsent);
  }

  /** Those that have been chosen, by their tables' ids. */
  synchronized HashMap<Long, Long> versions() {
    return new HashMap<>(versions);
  }

  synchronized void restore(Map<Long, Long> saved) {
    versions.putAll(saved);
  }
}
