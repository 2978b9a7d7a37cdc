package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.List;
import org.apache.spark.Dependency;
import org.apache.spark.OneToOneDependency;
import org.apache.spark.Partition;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.reflect.ClassTag;

/**
 * A local checkpoint of a statement's source. It is planned with its statement, but taken only once
 * that runs, so {@code EXPLAIN} reads nothing. If an executor loses its rows, the statement fails.
 */
final class Checkpoint extends RDD<InternalRow> {
  private static final long serialVersionUID = 1L;

  final transient LogicalPlan source;
  private final transient SparkSession session;
  private final StructType columns;
  private RDD<InternalRow> rows;

  /** Speculative tasks may each store a partition, and a source that varies makes those differ. */
  private long[] checksums;

  Checkpoint(SparkSession session, LogicalPlan source) {
    super(
        session.sparkContext(),
        asScala(List.<Dependency<?>>of()).toList(),
        ClassTag.apply(InternalRow.class));
    this.session = session;
    this.source = source;
    columns = source.schema();
  }

  /** What stands in a plan for the source, or for another copy of that. */
  LogicalPlan inPlaceOf(LogicalPlan copy) {
    return new LogicalRDD(
        copy.output(),
        this,
        new UnknownPartitioning(0),
        asScala(List.<SortOrder>of()).toList(),
        false,
        Option.empty(),
        session,
        Option.apply(source.stats()),
        Option.empty());
  }

  void take() {
    rows = ((LogicalRDD) Dataset.ofRows(session, source).localCheckpoint().logicalPlan()).rdd();
    StructType types = columns;
    checksums =
        rows
            .toJavaRDD()
            .mapPartitions(it -> List.of(checksum(asScala(it), types)).iterator())
            .collect()
            .stream()
            .mapToLong(Long::longValue)
            .toArray();
  }

  private static long checksum(Iterator<InternalRow> rows, StructType columns) {
    UnsafeProjection toBytes = UnsafeProjection.create(columns);
    long sum = 0;
    while (rows.hasNext()) {
      UnsafeRow row = toBytes.apply(rows.next());
      sum +=
          XXH64.hashUnsafeBytes(row.getBaseObject(), row.getBaseOffset(), row.getSizeInBytes(), 0);
    }
    return sum;
  }

  void discard() {
    rows.unpersist(false);
  }

  @Override
  public Seq<Dependency<?>> getDependencies() {
    return asScala(List.<Dependency<?>>of(new OneToOneDependency<>(rows))).toList();
  }

  @Override
  public Partition[] getPartitions() {
    return rows.partitions();
  }

  @Override
  public Iterator<InternalRow> compute(Partition split, TaskContext task) {
    if (checksum(rows.iterator(split, task), columns) != checksums[split.index()]) {
      throw new IllegalStateException(
          "two tasks have stored different rows for one partition of this statement's source."
              + " Nothing was saved: run it again, or turn off spark.speculation");
    }
    return rows.iterator(split, task);
  }
}
