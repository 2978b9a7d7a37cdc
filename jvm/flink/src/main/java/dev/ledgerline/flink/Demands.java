package dev.ledgerline.flink;

import java.io.Serializable;

/** What a job's sinks ask of a source. They fill it in as the job is built. */
final class Demands implements Serializable {
  private static final long serialVersionUID = 1L;

  /** Whether checkpoints wait from a commit's first old row to its last new one. */
  boolean wholeUpdates;

  /** Whether it gives old rows, though Flink's planner expects none. */
  boolean oldRows;

  /** Whether one subtask gives its rows oldest first, since a sink takes each key's last. */
  boolean inOrder;

  /** Whether {@link LakeJobs#check} has seen its job. */
  boolean isChecked;
}
