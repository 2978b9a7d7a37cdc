package dev.ledgerline.flink;

import org.apache.flink.runtime.checkpoint.CheckpointCoordinator;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;

/**
 * Keeps a checkpoint from overtaking a split on its way to a reader.
 *
 * <p>Flink starts a checkpoint that is unaligned from the outset ahead of a task's other mail. A
 * split in that mail is then in neither the enumerator's state nor the reader's, and a restore
 * loses its rows. One that becomes unaligned after a timeout waits for its turn.
 */
final class CheckpointOrder {
  private static final String TIMEOUT_MILLIS = "alignedCheckpointTimeout";

  private CheckpointOrder() {}

  /** It acts on the running job, since SQL's settings would overrule any that a source had made. */
  static void keep(OperatorCoordinator.Context job) {
    CheckpointCoordinator checkpoints = job.getCheckpointCoordinator();
    if (checkpoints != null && (long) Operators.read(checkpoints, TIMEOUT_MILLIS) == 0) {
      Operators.write(checkpoints, TIMEOUT_MILLIS, 1L);
    }
  }
}
