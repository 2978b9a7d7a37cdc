package dev.ledgerline.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.List;
import java.util.UUID;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.operators.coordination.OperatorCoordinator;
import org.apache.flink.streaming.api.operators.AbstractStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.CoordinatedOperatorFactory;
import org.apache.flink.streaming.api.operators.OneInputStreamOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperator;
import org.apache.flink.streaming.api.operators.StreamOperatorParameters;

/** Makes a sink's one {@link CommitOperator}, and its coordinator. */
final class CommitOperatorFactory extends AbstractStreamOperatorFactory<Void>
    implements OneInputStreamOperatorFactory<byte[], Void>, CoordinatedOperatorFactory<Void> {
  private static final long serialVersionUID = 1L;
  private final Target target;
  private final NewTable made;
  private final OwnRead read;

  @SuppressWarnings("serial") // An immutable list.
  private final List<Reading> premises;

  private final Long replayFrom;
  private final boolean onlyResumes;
  private final boolean isBounded;
  private JointEnd end = JointEnd.ALONE;

  /** Whether {@link LakeJobs#check} has seen its job. */
  boolean isChecked;

  Followed followed = new Followed(List.of(), false);

  /** A job's id alone will not do for a new writer's name, as a deployment may fix it. */
  private final UUID plan = UUID.randomUUID();

  /** Null once the job has been sent. */
  private final transient JobSinks sinks;

  CommitOperatorFactory(
      Target target,
      NewTable made,
      OwnRead read,
      List<Reading> premises,
      Long replayFrom,
      boolean onlyResumes,
      boolean isBounded,
      JobSinks sinks) {
    this.target = target;
    this.made = made;
    this.read = read;
    this.premises = premises;
    this.replayFrom = replayFrom;
    this.onlyResumes = onlyResumes;
    this.isBounded = isBounded;
    this.sinks = sinks;
  }

  Target target() {
    return target;
  }

  boolean readsItsTable() {
    return read != null;
  }

  boolean isBounded() {
    return isBounded;
  }

  boolean endsInExistingTable() {
    return isBounded && made == null;
  }

  void endWith(JointEnd others) {
    end = others;
  }

  private void writeObject(ObjectOutputStream out) throws IOException {
    if (sinks != null) {
      sinks.add(plan, target, read != null);
    }
    out.defaultWriteObject();
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T extends StreamOperator<Void>> T createStreamOperator(
      StreamOperatorParameters<Void> parameters) {
    LakeJobs.requireChecked(isChecked);
    JobID job = parameters.getContainingTask().getEnvironment().getJobID();
    UUID run = UUID.nameUUIDFromBytes((plan + "/" + job).getBytes(UTF_8));
    return (T)
        new CommitOperator(
            parameters,
            target,
            made,
            read,
            !premises.isEmpty(),
            run,
            replayFrom,
            onlyResumes,
            followed);
  }

  @Override
  public Class<CommitOperator> getStreamOperatorClass(ClassLoader loader) {
    return CommitOperator.class;
  }

  @Override
  public OperatorCoordinator.Provider getCoordinatorProvider(String name, OperatorID id) {
    return new Provider(id, target, read, premises, end);
  }

  private record Provider(
      OperatorID getOperatorId, Target target, OwnRead read, List<Reading> premises, JointEnd end)
      implements OperatorCoordinator.Provider {
    @Override
    public OperatorCoordinator create(OperatorCoordinator.Context context) {
      return new CommitCoordinator(context, target, read, premises, end);
    }
  }
}
