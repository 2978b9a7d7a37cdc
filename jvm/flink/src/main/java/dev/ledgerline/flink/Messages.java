package dev.ledgerline.flink;

import java.util.List;
import java.util.UUID;
import org.apache.flink.runtime.operators.coordination.CoordinationRequest;
import org.apache.flink.runtime.operators.coordination.CoordinationResponse;
import org.apache.flink.streaming.api.operators.collect.CollectCoordinationResponse;

/** What a {@link CommitOperator} asks of its {@link CommitCoordinator}, and the answers. */
final class Messages {
  /** Stands for a checkpoint when a job that takes none has come to the end of its input. */
  static final long END = Long.MAX_VALUE;

  private Messages() {}

  /** A part of a {@link Progress}, which may be longer than one of Flink's messages. */
  record Piece(UUID transfer, byte[] bytes) implements CoordinationRequest {}

  /** The pieces of a transfer, and this last one, are a sink's state in a checkpoint. */
  record Offer(Piece last, long checkpoint, boolean isRestored) implements CoordinationRequest {}

  /** This checkpoint is complete, so what was offered for it is to be saved. */
  record Save(long checkpoint) implements CoordinationRequest {}

  /** A sink's input has ended after this barrier. Is that its true end, or may it be drained? */
  record Ended(long barrier) implements CoordinationRequest {}

  /** Which version has the sink's {@link OwnRead}? The answer's message is its number. */
  record VersionRead() implements CoordinationRequest {}

  enum Status {
    DONE,
    /** The commit is under way. Ask again. */
    BUSY,
    /** Not all the job's sinks have been restored yet. The last of them will have it saved. */
    EARLY,
    /** A restart may help. */
    FAILED,
    /** No restart can help. */
    REFUSED
  }

  record Answer(Status status, String message) {
    static Answer of(Status status) {
      return new Answer(status, "");
    }

    /**
     * Flink reads a response without the job's class loader, so it must be of one of Flink's
     * classes.
     */
    CoordinationResponse wrap() {
      return new CollectCoordinationResponse(message, status.ordinal(), List.of());
    }

    static Answer unwrap(CoordinationResponse response) {
      var wrapped = (CollectCoordinationResponse) response;
      return new Answer(
          Status.values()[(int) wrapped.getLastCheckpointedOffset()], wrapped.getVersion());
    }
  }
}
