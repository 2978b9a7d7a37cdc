package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * The sinks of one job, which gather here as it is sent. Any earlier, those of a statement that was
 * only explained would count. Any later, a batch job may save one's rows before it starts another.
 */
final class JobSinks {
  private static final Map<StreamExecutionEnvironment, JobSinks> BUILDING = new WeakHashMap<>();

  private final Map<Target.Id, Sink> firsts = new HashMap<>();

  private record Sink(UUID id, boolean readsItsTable) {}

  /** Those of the job that is being built. */
  static JobSinks of(StreamExecutionEnvironment env) {
    synchronized (BUILDING) {
      return BUILDING.merge(env, new JobSinks(), (begun, fresh) -> begun.isSent() ? fresh : begun);
    }
  }

  private synchronized boolean isSent() {
    return !firsts.isEmpty();
  }

  /** Fails if the job could conflict with a commit of its own. */
  synchronized void add(UUID sink, Target target, boolean readsItsTable) {
    Sink first = firsts.computeIfAbsent(target.id(), it -> new Sink(sink, readsItsTable));
    if (!first.id.equals(sink) && (readsItsTable || first.readsItsTable)) {
      throw new InvalidInputException(
          "this job reads \""
              + target.destination().name()
              + "\" and has two sinks for it, so it could be left half saved:"
              + " write all its rows and columns with one INSERT, or run two jobs");
    }
  }
}
