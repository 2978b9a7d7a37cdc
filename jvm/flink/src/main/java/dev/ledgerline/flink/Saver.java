package dev.ledgerline.flink;

import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Destination;
import dev.ledgerline.FencedException;
import dev.ledgerline.Lake;
import dev.ledgerline.Staged;
import dev.ledgerline.Table;
import dev.ledgerline.Token;
import dev.ledgerline.Transaction;
import dev.ledgerline.TransactionTable;
import dev.ledgerline.UnavailableException;
import dev.ledgerline.WriterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Saves the states of a job's sinks as one transaction, on one thread.
 *
 * <p>Before it first writes for a sink, and after any failure, it claims the sink's writer. That
 * shuts out zombies and its own commits whose outcome is unknown, so the writer's last sequence
 * then says for good which batches are saved.
 */
final class Saver implements AutoCloseable {
  private static final int ATTEMPTS = 3;

  private final Target target;
  private final Map<String, Token> claimed = new HashMap<>();
  private Lake lake;
  private boolean isClosed;

  /**
   * Whether a table has refused rows, as it does if its columns have changed too much for their
   * files.
   */
  private boolean mayBeOutdated;

  /**
   * What one sink has to save.
   *
   * @param since the version of its table that its query has read, or null if its rows are blind
   */
  record Part(Destination destination, Progress progress, List<Premise> premises, Long since) {
    Part(Destination destination, Progress progress) {
      this(destination, progress, List.of(), null);
    }
  }

  /** The job's state and the table have gone separate ways. */
  static final class Refusal extends Exception {
    private static final long serialVersionUID = 1L;

    Refusal(String message) {
      super(message);
    }
  }

  Saver(Target target) {
    this.target = target;
  }

  void save(long checkpoint, List<Part> parts) throws Refusal {
    for (int attempt = 1; ; attempt++) {
      try {
        saveOnce(
            checkpoint, parts.stream().filter(it -> !it.progress.equals(Progress.ABSENT)).toList());
        return;
      } catch (RuntimeException error) {
        claimed.clear();
        mayBeOutdated |= error instanceof ConflictException;
        boolean mayPass =
            error instanceof UnavailableException
                || error instanceof CommitUnknownException
                || error instanceof ConflictException;
        if (!mayPass || attempt == ATTEMPTS) {
          if (error instanceof ConflictException conflict
              && !(error instanceof FencedException)
              && parts.stream()
                  .flatMap(it -> it.premises.stream())
                  .anyMatch(
                      it -> it.scan().target().destination().name().equals(conflict.table()))) {
            throw new Refusal(OwnRead.explain(conflict));
          }
          throw error;
        }
      }
    }
  }

  private void saveOnce(long checkpoint, List<Part> parts) throws Refusal {
    // A job that is to be refused must not shut out the one that is running.
    List<Part> unclaimed =
        parts.stream().filter(it -> !claimed.containsKey(it.progress.writer())).toList();
    for (Part part : unclaimed) {
      WriterState state = table(part).writerState(part.progress.writer());
      check(checkpoint, part, state.reached().orElse(Progress.NONE));
    }
    for (Part part : unclaimed) {
      String writer = part.progress.writer();
      WriterState state = table(part).claimWriter(writer);
      claimed.put(writer, new Token(writer, state.epoch(), state.reached().orElse(Progress.NONE)));
    }
    var written = new ArrayList<Token>();
    try (Transaction transaction = lake().transaction()) {
      List<Premise> premises =
          parts.stream()
              .filter(it -> it.progress.last() > claimed.get(it.progress.writer()).sequence())
              .flatMap(it -> it.premises.stream())
              .toList();
      Premise.impose(premises, lake(), transaction);
      for (Part part : parts) {
        Token last = claimed.get(part.progress.writer());
        check(checkpoint, part, last.sequence());
        Progress unsaved = part.progress.after(last.sequence());
        if (!unsaved.pending().isEmpty()) {
          var next = new Token(last.name(), last.epoch(), unsaved.last());
          TransactionTable joined = transaction.join(table(part));
          joined = part.since == null ? joined : joined.since(part.since);
          joined.once(next).commit(staged(part.destination, unsaved));
          written.add(next);
        }
      }
      transaction.commit();
    }
    written.forEach(token -> claimed.put(token.name(), token));
  }

  private List<Staged> staged(Destination planned, Progress unsaved) {
    var all = new ArrayList<Staged>();
    for (Progress.Batch batch : unsaved.pending()) {
      Destination from = Objects.requireNonNullElse(batch.destination(), planned);
      batch.staged().forEach(it -> all.add(mayBeOutdated ? planned.restage(lake(), it, from) : it));
    }
    return all;
  }

  /** Fails unless a state can go on from the last sequence that its table has saved. */
  static void check(long checkpoint, Part part, long saved) throws Refusal {
    String problem;
    String remedy = "Restore the job from its latest checkpoint, and run one copy of it.";
    if (part.progress.table() != part.destination.id()) {
      problem = "is that of a sink for another table, or for one that was dropped";
    } else if (saved < part.progress.saved()) {
      problem = "is ahead of the table, which has gone back, and lacks rows that were saved";
      remedy = "Restore the job from a checkpoint of the table's time, or start it with no state.";
    } else if (!part.progress.knows(saved)) {
      problem =
          "is older than the table, which has rows that its writer "
              + part.progress.writer()
              + " saved later or from another job. To go on would write rows twice";
    } else {
      return;
    }
    String start =
        "The state of the sink for \"" + part.destination.name() + "\" " + problem + ". ";
    throw new Refusal(
        start
            + remedy
            + (checkpoint == Messages.END
                ? ""
                : " To write again all that follows this one, as after a restore of the table,"
                    + " set the option 'sink.replay-from' to '"
                    + checkpoint
                    + "', or call replayFrom("
                    + checkpoint
                    + ")"));
  }

  private Table table(Part part) {
    return part.destination.table(lake());
  }

  private synchronized Lake lake() {
    if (isClosed) {
      throw new IllegalStateException("the job has ended");
    }
    lake = lake == null ? target.open() : lake;
    return lake;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (lake != null) {
      lake.close();
    }
  }
}
