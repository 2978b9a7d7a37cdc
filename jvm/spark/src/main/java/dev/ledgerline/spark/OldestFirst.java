package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import dev.ledgerline.Lake;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SortOrder$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Sorts the rows that a stream begins with by their ids. A sink with a key takes each key's last
 * row, and compaction orders rows by partition, or by any columns.
 */
final class OldestFirst extends Rule<LogicalPlan> {
  private static final StructField ID =
      DataTypes.createStructField(LakeTable.ROW_ID, DataTypes.LongType, false);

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

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof StreamingDataSourceV2ScanRelation read
        && read.stream() instanceof LakeStream stream
        && read.endOffset().isDefined()
        && Interrupts.plainly(
            () -> stream.needsSorting(read.startOffset().get(), read.endOffset().get())))) {
      return plan.isStreaming() ? plan.mapChildren(this::apply) : plan;
    }
    var id = DataTypeUtils.toAttribute(ID);
    var columns = new ArrayList<>(asJava(read.output()));
    var shown = asScala(List.<NamedExpression>copyOf(columns)).toList();
    columns.add(id);
    var numbered =
        read.copy(
            read.relation(),
            read.scan(),
            asScala(columns).toList(),
            stream,
            read.startOffset(),
            read.endOffset());
    var order =
        SortOrder$.MODULE$.apply(id, Ascending$.MODULE$, asScala(List.<Expression>of()).toList());
    return new Project(
        shown, new Sort(asScala(List.of(order)).toList(), true, numbered, scala.Option.empty()));
  }
}
