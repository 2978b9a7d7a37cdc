package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Token;
import dev.ledgerline.WriterState;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.streaming.runtime.MicroBatchExecution;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import scala.jdk.javaapi.CollectionConverters;

/**
 * One batch of a streaming query, which is saved exactly once.
 *
 * <p>The query's id names its writer, so a query with a new checkpoint repeats nothing. A batch's
 * number will not do as its sequence: a query that is restored from an older checkpoint gives the
 * same number to other rows. So a sequence ends in a hash of the offsets that its batch reads up
 * to, and a run goes on only if the table's last sequence is that of its first batch or the one
 * before.
 */
final class LakeSink implements StreamingWrite, Inputs.Owner {
  private static final int HASH_BITS = 28;

  /** The epoch of each run that has claimed its writer, which shuts out all earlier runs. */
  private static final Map<StreamExecution, Long> EPOCHS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final LakeTable table;
  private final StreamExecution run;
  private final String writer;
  private final boolean replays;
  private final Inputs inputs;
  private final Function<Supplier<Token>, LakeWrite> job;
  private LakeWrite write;
  private Token token;

  LakeSink(
      LakeTable table,
      String query,
      Options options,
      Inputs inputs,
      Function<Supplier<Token>, LakeWrite> job) {
    this.table = table;
    run = SparkSession.active().sharedState().activeStreamingQueries().get(UUID.fromString(query));
    writer = "spark-" + query + options.text("replayAs").map(it -> "-" + it).orElse("");
    replays = options.text("replayAs").isPresent();
    this.inputs = inputs;
    this.job = job;
  }

  @Override
  public Inputs inputs() {
    return inputs;
  }

  @Override
  public StreamingDataWriterFactory createStreamingWriterFactory(PhysicalWriteInfo info) {
    if (!(run instanceof MicroBatchExecution)) {
      throw Definitions.lacks("exactly-once sink for continuous queries: use another trigger");
    }
    write = job.apply(() -> token);
    return write.tasks();
  }

  /** As for a job, two attempts at a task may both upload. */
  @Override
  public boolean useCommitCoordinator() {
    return false;
  }

  @Override
  public void commit(long batch, WriterCommitMessage[] shares) {
    token = new Token(writer, Interrupts.plainly(() -> epoch(batch)), sequence(batch));
    write.commit(shares);
  }

  private long epoch(long batch) {
    if (!EPOCHS.containsKey(run)) {
      // A run that is refused must not shut out the one that is right.
      requireNext(batch, table.open().writerState(writer));
      WriterState claimed = table.open().claimWriter(writer);
      requireNext(batch, claimed);
      EPOCHS.put(run, claimed.epoch());
    }
    return EPOCHS.get(run);
  }

  private void requireKnown(long batch, WriterState state) {
    if (batch > 0 && !replays && state.reached().isEmpty()) {
      throw new InvalidInputException(
          ("\"%s\" has no batch of this query, whose checkpoint is at batch %d, so it would lack"
                  + " the earlier rows. Start with a new checkpoint. To go on without them, give"
                  + " the option replayAs any value")
              .formatted(table, batch));
    }
  }

  private void requireNext(long batch, WriterState state) {
    requireKnown(batch, state);
    long saved = state.reached().orElse(sequence(batch));
    if (saved != sequence(batch) && (batch == 0 || saved != sequence(batch - 1))) {
      throw new InvalidInputException(
          ("\"%s\" has this query's batch %d, which batch %d of this checkpoint does not follow. "
                  + "Restore the query's latest checkpoint. To write these rows all the same, "
                  + "give the option replayAs a new value")
              .formatted(table, saved >> HASH_BITS, batch));
    } else if (saved == sequence(batch)
        && (state.undone().isPresent()
            || state.version().stream().anyMatch(table.open()::isUndone))) {
      throw new InvalidInputException(
          ("a restore of \"%s\" has undone this query's batch %d. To write its rows again, "
                  + "give the option replayAs a new value")
              .formatted(table, batch));
    }
  }

  private long sequence(long batch) {
    var offsets = run.offsetLog().get(batch);
    if (offsets.isEmpty()) {
      throw new InvalidInputException(
          "batch "
              + batch
              + " cannot be saved exactly once, since the checkpoint lacks its offsets");
    }
    var hash = new CRC32C();
    for (var offset : CollectionConverters.asJava(offsets.get().offsets())) {
      hash.update(
          ((offset.isEmpty() ? "" : offset.get().json()) + "\n").getBytes(StandardCharsets.UTF_8));
    }
    return batch << HASH_BITS | hash.getValue() >> (Integer.SIZE - HASH_BITS);
  }

  /** As for a job, cleanup takes the files. */
  @Override
  public void abort(long batch, WriterCommitMessage[] shares) {}
}
