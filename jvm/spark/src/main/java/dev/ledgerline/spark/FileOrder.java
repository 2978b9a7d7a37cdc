package dev.ledgerline.spark;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.CreateStruct;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * The order of the rows in a batch of files. Spark takes files into batches oldest first, but reads
 * those of one batch largest first.
 *
 * @param files the batch, with Spark's column of metadata
 */
record FileOrder(LogicalRelation files) {
  static boolean isLost(LogicalPlan plan) {
    return plan instanceof LogicalRelation read
        && read.relation() instanceof HadoopFsRelation folder
        && folder.inputFiles().length > 1;
  }

  /** Whether a step asks which file is being read, which no shuffle ahead of it passes on. */
  static boolean asksForFile(LogicalPlan step) {
    return step.expressions()
            .exists(value -> value.exists(it -> it.prettyName().startsWith("input_file_")))
        && step.exists(FileOrder::isLost);
  }

  static FileOrder of(LogicalPlan plan) {
    return new FileOrder(((LogicalRelation) plan).withMetadataColumns());
  }

  /** Sorts the rows by the times of their files, then by those files' paths, then as they lie. */
  Expression place() {
    return CreateStruct.create(
        Plans.seq(
            List.of(
                metadata("file_modification_time"),
                metadata("file_path"),
                new MonotonicallyIncreasingID())));
  }

  private Expression metadata(String field) {
    var column = files.getMetadataAttributeByName("_metadata");
    int at = ((StructType) column.dataType()).fieldIndex(field);
    return new GetStructField(column, at, Option.apply(field));
  }
}
