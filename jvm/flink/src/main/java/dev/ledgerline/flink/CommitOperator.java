package dev.ledgerline.flink;

import dev.ledgerline.Lake;
import dev.ledgerline.Staged;
import dev.ledgerline.Table;
import dev.ledgerline.flink.Messages.Answer;
import dev.ledgerline.flink.Messages.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.runtime.checkpoint.CheckpointOptions;
import org.apache.flink.runtime.checkpoint.SavepointType;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.jobgraph.tasks.TaskOperatorEventGateway;
import org.apache.flink.runtime.operators.coordination.CoordinationRequest;
import org.apache.flink.runtime.state.CheckpointStreamFactory;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OperatorSnapshotFutures;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.FlinkRuntimeException;
import org.apache.flink.util.SerializedValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers what a sink's subtasks have staged, and keeps it in Flink's state until it is saved.
 *
 * <p>It offers its state to the job's {@link Committer} before it acknowledges a checkpoint. So
 * when that completes, the committer has what every sink has in it. The operator then waits for the
 * commit, which keeps checkpoints from outrunning commits, and the job from ending before its last.
 */
final class CommitOperator extends AbstractStreamOperator<Void>
    implements OneInputStreamOperator<byte[], Void>, BoundedOneInput {
  private static final long serialVersionUID = 1L;
  private static final Logger LOG = LoggerFactory.getLogger(CommitOperator.class);
  private static final int PIECE_BYTES = 1 << 20;

  /** Stands for the checkpoint of a job that has none to be restored from. */
  private static final long START = -1;

  private final Target target;

  /** Null if the table exists already. */
  private final NewTable made;

  /** Null unless its query reads the table that it writes or replaces. */
  private final OwnRead read;

  /** Whether its query reads that table, or a serializable one. */
  private final boolean mayConflict;

  private final UUID run;
  private final Long replayFrom;
  private final boolean onlyResumes;
  private final Followed followed;
  private final transient List<Staged> staged = new ArrayList<>();

  /** The last sequence in each checkpoint that it has offered. */
  private final transient NavigableMap<Long, Long> offered = new TreeMap<>();

  private transient ListState<byte[]> state;
  private transient Progress progress;
  private transient long restored;
  private transient long lastBarrier;
  private transient boolean hasEnded;

  /** The first checkpoint that has rows for the table that it makes, once there is one. */
  private transient Long createdAt;

  private transient boolean isNamed;

  CommitOperator(
      StreamOperatorParameters<Void> parameters,
      Target target,
      NewTable made,
      OwnRead read,
      boolean hasPremises,
      UUID run,
      Long replayFrom,
      boolean onlyResumes,
      Followed followed) {
    super(parameters);
    this.target = target;
    this.made = made;
    this.read = read;
    mayConflict = read != null || hasPremises;
    this.run = run;
    this.replayFrom = replayFrom;
    this.onlyResumes = onlyResumes;
    this.followed = followed;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    var descriptor =
        new ListStateDescriptor<>(
            "ledgerline-progress", PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO);
    state = context.getOperatorStateStore().getListState(descriptor);
    restored = context.getRestoredCheckpointId().orElse(START);
    progress = Progress.fresh(target.destination().id(), run);
    if (made != null && restored != START) {
      progress = ownProgress();
      return;
    } else if (onlyResumes && !state.get().iterator().hasNext()) {
      throw new SuppressRestartsException(
          new FlinkRuntimeException(
              "The table \""
                  + target.destination().name()
                  + "\" already exists, and CREATE TABLE IF NOT EXISTS adds no rows to it."
                  + " Restore the job that made it, drop it, or use INSERT INTO"));
    }
    for (byte[] bytes : state.get()) {
      Progress found = Progress.fromBytes(bytes);
      try {
        // The committer checks too, but only once every sink has offered, which a finished one
        // never does.
        Saver.check(restored, new Saver.Part(target.destination(), found), lastSaved(found));
        progress = found;
      } catch (Saver.Refusal refusal) {
        if (replayFrom == null || replayFrom != restored) {
          throw new SuppressRestartsException(new FlinkRuntimeException(refusal.getMessage()));
        }
      }
    }
  }

  /** No other job has the id of the table that it makes, nor has staged rows for that. */
  private Progress ownProgress() throws Exception {
    for (byte[] bytes : state.get()) {
      Progress found = Progress.fromBytes(bytes);
      if (found.table() == target.destination().id()) {
        return found;
      }
    }
    throw new SuppressRestartsException(
        new FlinkRuntimeException(
            "A job that makes \""
                + made.name()
                + "\" cannot go on from another job's state, since the table would lack the"
                + " earlier rows. Start it with no state. If the earlier job has made the table"
                + " already, restore it as an INSERT INTO"));
  }

  private long lastSaved(Progress found) {
    try (Lake lake = target.open()) {
      Table table = target.destination().table(lake);
      return table.writerState(found.writer()).reached().orElse(Progress.NONE);
    }
  }

  @Override
  public void open() throws Exception {
    if (made == null) {
      followed.note(target);
    }
    if (takesCheckpoints()) {
      offer(restored, true);
      save(restored);
    } else {
      LOG.warn(
          "This job takes no checkpoints, so {} gets no rows until its input ends",
          target.destination().name());
    }
  }

  @Override
  public void close() throws Exception {
    followed.close();
    super.close();
  }

  private boolean takesCheckpoints() {
    return getOperatorConfig().isCheckpointingEnabled();
  }

  private boolean holdsRows() {
    return made == null ? mayConflict : createdAt == null;
  }

  @Override
  public void processElement(StreamRecord<byte[]> element) {
    staged.add(Staged.fromBytes(element.getValue()));
  }

  @Override
  public OperatorSnapshotFutures snapshotState(
      long checkpoint, long timestamp, CheckpointOptions options, CheckpointStreamFactory streams)
      throws Exception {
    lastBarrier = checkpoint;
    if (holdsRows()
        && options.getCheckpointType() instanceof SavepointType savepoint
        && savepoint.shouldDrain()) {
      // Draining ends the input, though the query has more rows.
      hasEnded = false;
      LOG.warn(
          "This job is stopped before its end, so it saves no rows in {}",
          made == null ? target.destination().name() : made.name());
    }
    return super.snapshotState(checkpoint, timestamp, options, streams);
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    cut(ThreadLocalRandom.current().nextLong());
    offer(context.getCheckpointId(), false);
    state.update(List.of(progress.toBytes()));
  }

  @Override
  public void notifyCheckpointComplete(long checkpoint) throws Exception {
    super.notifyCheckpointComplete(checkpoint);
    if (offered.containsKey(checkpoint) && !save(checkpoint)) {
      throw new FlinkRuntimeException("the JobManager has lost checkpoint " + checkpoint);
    }
  }

  @Override
  public void endInput() throws Exception {
    hasEnded = true;
    if (!takesCheckpoints()) {
      if (made != null || read != null) {
        ask(new Messages.Ended(lastBarrier));
      }
      // Another attempt makes the same rows again, so it must give them the same sequence.
      cut(run.getLeastSignificantBits());
      offer(Messages.END, false);
      if (!save(Messages.END)) {
        throw new FlinkRuntimeException("the JobManager has lost the last rows");
      }
    }
  }

  private void cut(long tag) {
    if (!staged.isEmpty() && (made == null || createdAt != null)) {
      followed.note(target);
    }
    progress = progress.plus(staged, target.destination(), tag);
    staged.clear();
  }

  private void offer(long checkpoint, boolean isRestored) throws Exception {
    if (made != null
        && createdAt == null
        && (hasEnded || !made.awaitsEnd() && progress.last() != Progress.NONE)) {
      made.create(target);
      followed.note(target);
      createdAt = checkpoint;
    }
    // Rows that may conflict are saved all at once, so that their query can be run again.
    boolean isDue = made == null ? !mayConflict || hasEnded : createdAt != null;
    Progress due = isDue ? progress : Progress.ABSENT;
    byte[] bytes = due.toBytes();
    UUID transfer = UUID.randomUUID();
    for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
      int to = Math.min(from + PIECE_BYTES, bytes.length);
      var piece = new Messages.Piece(transfer, Arrays.copyOfRange(bytes, from, to));
      ask(to < bytes.length ? piece : new Messages.Offer(piece, checkpoint, isRestored));
    }
    offered.put(checkpoint, due.last());
  }

  /** Waits until a checkpoint's rows are saved, unless other sinks have yet to offer theirs. */
  private boolean save(long checkpoint) throws Exception {
    Status status;
    do {
      status = ask(new Messages.Save(checkpoint)).status();
    } while (status == Status.BUSY);
    if (status == Status.DONE) {
      progress = progress.after(offered.get(checkpoint));
      offered.headMap(checkpoint, true).clear();
      if (createdAt != null && createdAt <= checkpoint && !isNamed) {
        made.takeName(
            target,
            read,
            read == null ? 0 : Long.parseLong(ask(new Messages.VersionRead()).message()));
        isNamed = true;
      }
    }
    return status == Status.DONE;
  }

  private Answer ask(CoordinationRequest request) throws Exception {
    TaskOperatorEventGateway gateway =
        getContainingTask().getEnvironment().getOperatorCoordinatorEventGateway();
    Answer answer =
        Answer.unwrap(
            gateway
                .sendRequestToCoordinator(getOperatorID(), new SerializedValue<>(request))
                .get());
    return switch (answer.status()) {
      case FAILED -> throw new FlinkRuntimeException(answer.message());
      case REFUSED ->
          throw new SuppressRestartsException(new FlinkRuntimeException(answer.message()));
      default -> answer;
    };
  }
}
