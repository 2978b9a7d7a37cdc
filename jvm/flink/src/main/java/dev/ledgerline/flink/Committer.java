package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.flink.Messages.Answer;
import dev.ledgerline.flink.Messages.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings together, on the JobManager, what the sinks of one job and lake have in each checkpoint.
 *
 * <p>It saves only the states of a checkpoint that is complete, and each of those holds every batch
 * that may be unsaved. So nothing here need outlive a failure, and an offer from a task that has
 * been given up for dead is either of no use or true.
 */
final class Committer {
  /** The most that one transaction takes. A job with more must be refused before it stages rows. */
  static final int MOST_TABLES = 100;

  private static final Logger LOG = LoggerFactory.getLogger(Committer.class);

  private final Saver saver;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(work -> new Thread(work, "ledgerline-committer"));
  private final Map<OperatorID, Destination> sinks = new HashMap<>();
  private final NavigableMap<Long, Round> rounds = new TreeMap<>();
  private final Map<OperatorID, Round> endings = new HashMap<>();
  private final Round jointEnd = new Round();
  private long saved = Long.MIN_VALUE;

  /** A table whose sink may conflict, and so holds its rows until its end, or null. */
  private Destination savedLast;

  /** One transaction. */
  private static final class Round {
    final Map<OperatorID, Saver.Part> parts = new HashMap<>();

    /** Whether its checkpoint was taken here, so that every sink which took part has offered. */
    boolean wasTakenHere;

    /** How many sinks must have offered. Batch mode starts a sink only when its input is ready. */
    int awaited;

    CompletableFuture<Answer> outcome;
  }

  Committer(Saver saver) {
    this.saver = saver;
  }

  synchronized void join(
      OperatorID sink, Destination destination, boolean mayConflict, int jointSinks) {
    sinks.put(sink, destination);
    if (jointSinks > 1) {
      jointEnd.awaited = jointSinks;
      endings.put(sink, jointEnd);
    }
    if (mayConflict) {
      savedLast = destination;
    }
  }

  /** Says whether that was the last sink, and this has closed. */
  boolean leave(OperatorID sink) {
    synchronized (this) {
      sinks.remove(sink);
      if (!sinks.isEmpty()) {
        return false;
      }
    }
    thread.shutdownNow();
    saver.close();
    return true;
  }

  synchronized Answer offer(OperatorID sink, long checkpoint, boolean isRestored, Saver.Part part) {
    Destination destination = sinks.get(sink);
    Round round = new Round();
    if (checkpoint == Messages.END && endings.get(sink) == jointEnd) {
      round = jointEnd;
      round.outcome = null;
    } else if (checkpoint == Messages.END) {
      endings.put(sink, round);
    } else if (sinks.values().stream().filter(it -> it.id() == destination.id()).count() > 1) {
      return new Answer(
          Status.REFUSED,
          "two sinks of this job write to \""
              + destination.name()
              + "\": give the union of their rows to one");
    } else if (sinks.size() > MOST_TABLES) {
      return new Answer(
          Status.REFUSED, "a job writes to " + MOST_TABLES + " tables of one lake at most");
    } else if (isRestored && savedLast != null && sinks.size() > 1) {
      // In a job that takes checkpoints, each sink makes such an offer before it takes any row.
      return new Answer(
          Status.REFUSED,
          "this job writes \""
              + savedLast.name()
              + "\" from that table or a serializable one, and saves those rows only at its end,"
              + " so its checkpoints could leave it half saved."
              + " Write its other tables in another job, or name a 'scan.version' to read,"
              + " which is not checked for conflicts");
    } else if (checkpoint > saved) {
      round = rounds.computeIfAbsent(checkpoint, it -> new Round());
    }
    round.parts.put(sink, part);
    round.wasTakenHere |= !isRestored;
    return Answer.of(Status.DONE);
  }

  synchronized void forgetEnd(OperatorID sink) {
    jointEnd.parts.remove(sink);
  }

  synchronized void forget(long checkpoint) {
    rounds.remove(checkpoint);
  }

  /**
   * Begins to save a complete checkpoint, unless that has begun. It answers within the time given.
   */
  synchronized CompletableFuture<Answer> save(OperatorID sink, long checkpoint, long millis) {
    if (checkpoint <= saved) {
      return CompletableFuture.completedFuture(Answer.of(Status.DONE));
    }
    Round round = checkpoint == Messages.END ? endings.get(sink) : rounds.get(checkpoint);
    if (round == null || !round.wasTakenHere && !round.parts.keySet().containsAll(sinks.keySet())) {
      return CompletableFuture.completedFuture(Answer.of(Status.EARLY));
    }
    if (round.parts.size() < round.awaited) {
      // The last sink to end waits for the commit. This one may hold the slot that it needs.
      return CompletableFuture.completedFuture(Answer.of(Status.DONE));
    }
    if (round.outcome == null) {
      List<Saver.Part> parts = List.copyOf(round.parts.values());
      round.outcome = CompletableFuture.supplyAsync(() -> run(checkpoint, parts), thread);
    }
    CompletableFuture<Answer> outcome = round.outcome;
    return outcome
        .copy()
        .completeOnTimeout(Answer.of(Status.BUSY), millis, TimeUnit.MILLISECONDS)
        .thenApply(answer -> told(round, outcome, answer));
  }

  /** Once a sink has been told of a failure, the next to ask has the commit tried again. */
  private synchronized Answer told(Round round, CompletableFuture<Answer> outcome, Answer answer) {
    if (answer.status() == Status.FAILED && round.outcome == outcome) {
      round.outcome = null;
    }
    return answer;
  }

  private Answer run(long checkpoint, List<Saver.Part> parts) {
    try {
      if (!isSaved(checkpoint)) {
        for (List<Saver.Part> transaction : JointEnd.transactions(parts)) {
          saver.save(checkpoint, transaction);
        }
        noteSaved(checkpoint);
      }
      return Answer.of(Status.DONE);
    } catch (Saver.Refusal refusal) {
      return new Answer(Status.REFUSED, refusal.getMessage());
    } catch (RuntimeException error) {
      LOG.warn("The rows of checkpoint {} could not be saved", checkpoint, error);
      return new Answer(Status.FAILED, "a checkpoint's rows could not be saved: " + error);
    }
  }

  private synchronized boolean isSaved(long checkpoint) {
    return checkpoint <= saved;
  }

  private synchronized void noteSaved(long checkpoint) {
    if (checkpoint != Messages.END) {
      saved = checkpoint;
      rounds.headMap(checkpoint, true).clear();
    }
  }
}
