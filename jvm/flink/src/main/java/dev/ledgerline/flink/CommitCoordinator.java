package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.flink.Messages.Answer;
import dev.ledgerline.flink.Messages.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.flink.runtime.operators.coordination.CoordinationRequest;
import org.apache.flink.runtime.operators.coordination.CoordinationRequestHandler;
import org.apache.flink.runtime.operators.coordination.CoordinationResponse;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorEvent;

/**
 * A sink's way to the {@link Committer} that all the job's sinks of its lake share. Its only state
 * is the {@link JobSnapshot} of an {@link OwnRead} or a {@link Premise}.
 */
final class CommitCoordinator implements OperatorCoordinator, CoordinationRequestHandler {
  /** Flink gives up on a request after ten seconds, so a long commit is asked after again. */
  private static final long ANSWER_MILLIS = 1000;

  private static final StateSerializer<HashMap<Long, Long>> VERSIONS = new StateSerializer<>();

  private final Context context;
  private final Target target;
  private final Map<UUID, ByteArrayOutputStream> transfers = new HashMap<>();

  /** Null unless the sink's query reads the table that it writes or replaces. */
  private final OwnRead read;

  /** Its scans of other tables that are serializable. */
  private final List<Reading> others;

  /** Null unless it has either. */
  private final JobSnapshot snapshot;

  private JointEnd end;
  private Committer committer;

  /** The last checkpoint or savepoint that was begun in the sink's attempt, or zero. */
  private long begun;

  private record Key(String address) {}

  CommitCoordinator(
      Context context, Target target, OwnRead read, List<Reading> others, JointEnd end) {
    this.end = end;
    this.context = context;
    this.target = target;
    this.read = read;
    this.others = others;
    List<Reading> scans = read == null ? others : read.scans();
    snapshot = scans.isEmpty() ? null : JobSnapshot.hold(context, scans.get(0));
  }

  @Override
  public void start() {
    end = end.on(context);
    committer =
        (Committer)
            context
                .getCoordinatorStore()
                .compute(
                    new Key(target.address()),
                    (key, shared) -> {
                      Committer found =
                          shared == null ? new Committer(new Saver(target)) : (Committer) shared;
                      found.join(
                          context.getOperatorId(),
                          target.destination(),
                          readsItsTable() || !others.isEmpty(),
                          end.sinks());
                      return found;
                    });
  }

  @Override
  public void close() {
    if (committer != null) {
      context
          .getCoordinatorStore()
          .computeIfPresent(
              new Key(target.address()),
              (key, shared) -> committer.leave(context.getOperatorId()) ? null : shared);
    }
  }

  @Override
  public CompletableFuture<CoordinationResponse> handleCoordinationRequest(
      CoordinationRequest request) {
    if (request instanceof Messages.Save save) {
      return committer
          .save(context.getOperatorId(), save.checkpoint(), ANSWER_MILLIS)
          .thenApply(Answer::wrap);
    } else if (request instanceof Messages.VersionRead) {
      return CompletableFuture.completedFuture(
          new Answer(Status.DONE, String.valueOf(versionRead())).wrap());
    } else if (request instanceof Messages.Ended ended) {
      Answer verdict =
          begun <= ended.barrier()
              ? Answer.of(Status.DONE)
              : new Answer(
                  Status.REFUSED,
                  "the input ended during a savepoint, so the query may lack rows,"
                      + " and no table has been changed by this sink");
      return CompletableFuture.completedFuture(verdict.wrap());
    }
    Answer answer = Answer.of(Status.DONE);
    if (request instanceof Messages.Offer offer) {
      answer =
          end.objection().map(it -> new Answer(Status.REFUSED, it)).orElseGet(() -> take(offer));
    } else {
      gather((Messages.Piece) request);
    }
    return CompletableFuture.completedFuture(answer.wrap());
  }

  private boolean readsItsTable() {
    return read != null && read.table().id() == target.destination().id();
  }

  private Long versionRead() {
    return snapshot.versions().get(read.table().id());
  }

  /** A scan that has yet to start has given no rows. */
  private List<Premise> premises() {
    Map<Long, Long> versions = snapshot == null ? Map.of() : snapshot.versions();
    return Stream.concat(others.stream(), readsItsTable() ? read.scans().stream() : Stream.empty())
        .filter(it -> versions.containsKey(it.target().destination().id()))
        .map(it -> new Premise(it, versions.get(it.target().destination().id())))
        .toList();
  }

  private void gather(Messages.Piece piece) {
    transfers
        .computeIfAbsent(piece.transfer(), it -> new ByteArrayOutputStream())
        .writeBytes(piece.bytes());
  }

  private Answer take(Messages.Offer offer) {
    gather(offer.last());
    try {
      Progress progress =
          Progress.fromBytes(transfers.remove(offer.last().transfer()).toByteArray());
      var part =
          new Saver.Part(
              target.destination(), progress, premises(), readsItsTable() ? versionRead() : null);
      return committer.offer(context.getOperatorId(), offer.checkpoint(), offer.isRestored(), part);
    } catch (IOException error) {
      return new Answer(Status.FAILED, error.toString());
    }
  }

  @Override
  public void executionAttemptFailed(int subtask, int attempt, Throwable reason) {
    transfers.clear();
    begun = 0;
  }

  @Override
  public void notifyCheckpointAborted(long checkpoint) {
    committer.forget(checkpoint);
  }

  @Override
  public void checkpointCoordinator(long checkpoint, CompletableFuture<byte[]> result)
      throws IOException {
    if (end.sinks() > 1) {
      result.completeExceptionally(
          new InvalidInputException(
              "this job saves its tables together at its end, so it takes no savepoint."
                  + " Let it end, or cancel it. One with checkpoints takes savepoints"));
      return;
    }
    begun = checkpoint;
    result.complete(snapshot == null ? new byte[0] : VERSIONS.serialize(snapshot.versions()));
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) {}

  @Override
  public void resetToCheckpoint(long checkpoint, byte[] state) throws IOException {
    forgetEnd();
    if (snapshot != null && state != null && state.length > 0) {
      snapshot.restore(VERSIONS.deserialize(VERSIONS.getVersion(), state));
    }
  }

  @Override
  public void subtaskReset(int subtask, long checkpoint) {
    forgetEnd();
  }

  /** The sink's next attempt may read a later snapshot. */
  private void forgetEnd() {
    if (committer != null) {
      committer.forgetEnd(context.getOperatorId());
    }
  }

  @Override
  public void executionAttemptReady(int subtask, int attempt, SubtaskGateway gateway) {}

  @Override
  public void handleEventFromOperator(int subtask, int attempt, OperatorEvent event) {}
}
