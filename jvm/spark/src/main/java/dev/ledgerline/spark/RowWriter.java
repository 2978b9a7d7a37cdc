package dev.ledgerline.spark;

import dev.ledgerline.Lake;
import dev.ledgerline.Staged;
import dev.ledgerline.Upload;
import java.io.Serializable;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.ProjectingInternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.write.DeltaWriter;
import org.apache.spark.sql.connector.write.DeltaWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Uploads one task's rows. Nothing of a task counts unless Spark hands its result to the driver.
 */
final class RowWriter implements DeltaWriter<InternalRow> {
  private final Upload upload;
  private final ProjectingInternalRow given;
  private final RowBuffer inserts;
  private final RowBuffer updates;
  private final RowBuffer deletes;
  private final GenericInternalRow old = new GenericInternalRow(1);
  private final JoinedRow joined = new JoinedRow();
  private final Partitions.Collector partitions;
  private long rows;

  /** Null unless it skips repeats. */
  private final UnsafeProjection toBytes;

  private UnsafeRow last;

  /** How a task begins its upload. */
  interface Staging extends Function<Lake, Upload>, Serializable {}

  /**
   * What a task has uploaded, if anything, and the partitions that it has rows for, if asked. It is
   * no record, since Kryo cannot send those.
   */
  static final class Share implements WriterCommitMessage {
    private static final long serialVersionUID = 1L;

    private final Staged staged;
    private final long rows;
    final HashSet<List<Object>> partitions;

    Share(Staged staged, long rows, Set<List<Object>> partitions) {
      this.staged = staged;
      this.rows = rows;
      this.partitions = new HashSet<>(partitions);
    }

    static long rows(WriterCommitMessage[] shares) {
      return Stream.of(shares).mapToLong(it -> ((Share) it).rows).sum();
    }

    static List<Staged> staged(WriterCommitMessage[] shares) {
      return Stream.of(shares).map(it -> ((Share) it).staged).filter(Objects::nonNull).toList();
    }
  }

  record Factory(
      Address address,
      Staging staging,
      StructType row,
      StructType id,
      Partitions partitions,
      Set<String> leftOut,
      boolean skipsRepeats)
      implements DeltaWriterFactory, StreamingDataWriterFactory {
    Factory(
        Address address, Staging staging, StructType row, StructType id, Partitions partitions) {
      this(address, staging, row, id, partitions, Set.of(), false);
    }

    Factory(Address address, Staging staging, StructType row) {
      this(address, staging, row, new StructType(), Partitions.NONE);
    }

    /** The same, but its inserts lack these columns. */
    Factory without(Set<String> columns) {
      return new Factory(address, staging, row, id, partitions, columns, skipsRepeats);
    }

    /** The same, but it skips a row that is the same as the one before. */
    Factory skippingRepeats() {
      return new Factory(address, staging, row, id, partitions, leftOut, true);
    }

    @Override
    public RowWriter createWriter(int partition, long task) {
      return new RowWriter(this);
    }

    @Override
    public RowWriter createWriter(int partition, long task, long batch) {
      return new RowWriter(this);
    }
  }

  private RowWriter(Factory task) {
    upload = task.staging.apply(task.address.lake());
    StructField[] fields = task.row.fields();
    List<Integer> places =
        IntStream.range(0, fields.length)
            .filter(at -> !task.leftOut.contains(fields[at].name()))
            .boxed()
            .toList();
    var columns = new StructType(places.stream().map(at -> fields[at]).toArray(StructField[]::new));
    given =
        new ProjectingInternalRow(
            columns, CollectionConverters.asScala(List.<Object>copyOf(places)).toIndexedSeq());
    inserts = new RowBuffer(columns, upload);
    updates = new RowBuffer(task.row.add(LakeTable.ROW_ID, task.id), upload);
    deletes = new RowBuffer(new StructType().add(LakeTable.ROW_ID, task.id), upload);
    partitions = task.partitions.collector(task.row);
    toBytes = task.skipsRepeats ? UnsafeProjection.create(task.row) : null;
  }

  @Override
  public void insert(InternalRow row) {
    if (toBytes != null) {
      UnsafeRow bytes = toBytes.apply(row);
      if (bytes.equals(last)) {
        return;
      }
      last = bytes.copy();
    }
    rows++;
    partitions.add(row);
    given.project(row);
    inserts.add(given);
  }

  @Override
  public void update(InternalRow metadata, InternalRow id, InternalRow row) {
    rows++;
    old.update(0, id);
    updates.add(joined.apply(row, old));
  }

  @Override
  public void delete(InternalRow metadata, InternalRow id) {
    rows++;
    old.update(0, id);
    deletes.add(old);
  }

  @Override
  public Share commit() {
    Stream.of(deletes, updates, inserts).forEach(RowBuffer::flush);
    return new Share(rows == 0 ? null : upload.finish(), rows, partitions.found());
  }

  @Override
  public void abort() {
    upload.close();
  }

  @Override
  public void close() {
    upload.close();
    Stream.of(deletes, updates, inserts).forEach(RowBuffer::close);
  }
}
