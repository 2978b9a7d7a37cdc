package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import dev.ledgerline.Lake;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.AttributeReference;
import org.apache.spark.sql.catalyst.plans.logical.EventTimeWatermark;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * Sorts the rows that a stream begins with by their ids. A sink with a key takes each key's last
 * row, and compaction orders rows by partition, or by any columns.
 */
final class OldestFirst extends Rule<LogicalPlan> {
  private static final StructField ID =
      DataTypes.createStructField(LakeTable.ROW_ID, DataTypes.LongType, false);
  private static final List<Class<?>> CARRY_IDS =
      List.of(Project.class, Filter.class, Generate.class, EventTimeWatermark.class, Join.class);

  /** A part whose rows end in their ids. */
  record WithIds(Part part) implements Part {
    @Override
    public ArrowReader read(Lake lake, BufferAllocator allocator, Schema wanted) {
      return part.read(lake, allocator, wanted);
    }
  }

  static StructType withIds(StructType columns) {
    return columns.add(ID);
  }

  /** A join keeps no order, so the sort follows the last one with rows that are no stream's. */
  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!plan.isStreaming()) {
      return plan;
    } else if (!(plan instanceof Join || plan.children().isEmpty()) || !needsSorting(plan)) {
      return plan.mapChildren(this::apply);
    }
    var id = DataTypeUtils.toAttribute(ID);
    return Plans.withColumnsOf(plan, Plans.sorted(numbered(plan, id), List.of(id), true));
  }

  /** Whether each of its rows comes from one row of a batch that is out of order. */
  private static boolean needsSorting(LogicalPlan plan) {
    if (plan instanceof StreamingDataSourceV2ScanRelation read) {
      return read.stream() instanceof LakeStream stream
          && read.endOffset().isDefined()
          && Interrupts.plainly(
              () -> stream.needsSorting(read.startOffset().get(), read.endOffset().get()));
    }
    var streams = asJava(plan.children()).stream().filter(LogicalPlan::isStreaming).toList();
    return CARRY_IDS.contains(plan.getClass())
        && streams.size() == 1
        && needsSorting(streams.get(0));
  }

  /** The same rows, each of which ends in its id. */
  private static LogicalPlan numbered(LogicalPlan plan, AttributeReference id) {
    if (plan instanceof StreamingDataSourceV2ScanRelation read) {
      return read.copy(
          read.relation(),
          read.scan(),
          plus(read.output(), id),
          read.stream(),
          read.startOffset(),
          read.endOffset());
    }
    return carrying(plan, id, it -> numbered(it, id));
  }

  /** The same step, which passes on a column that is added to the stream beneath it. */
  static LogicalPlan carrying(LogicalPlan plan, Attribute column, UnaryOperator<LogicalPlan> add) {
    if (plan instanceof Project project) {
      return new Project(plus(project.projectList(), column), add.apply(project.child()));
    }
    return new Project(
        plus(plan.output(), column), plan.mapChildren(it -> it.isStreaming() ? add.apply(it) : it));
  }

  static <T> Seq<T> plus(Seq<? extends T> columns, T last) {
    var all = new ArrayList<T>(asJava(columns));
    all.add(last);
    return asScala(all).toList();
  }
}
