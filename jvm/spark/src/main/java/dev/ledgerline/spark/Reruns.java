package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.mapred.FileSplit;
import org.apache.spark.rdd.CheckpointRDD;
import org.apache.spark.rdd.EmptyRDD;
import org.apache.spark.rdd.HadoopPartition;
import org.apache.spark.rdd.HadoopRDD;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.DynamicPruning;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.FileTable;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/** Tells whether a plan gives the same rows when it is run again. An unknown source may not. */
final class Reruns {
  /** Steps that run a program's own code. Unlike a UDF, none can say that its result varies. */
  private static final Pattern RUNS_CODE =
      Pattern.compile("(Flat)?Map[A-Z].*|CoGroup|TypedFilter|.*UDTF|ScriptTransformation");

  private Reruns() {}

  static boolean isRepeatable(LogicalPlan plan) {
    return plan.deterministic() && !plan.exists(Reruns::isNarrowed) && hasFixedSources(plan);
  }

  /** Spark may have narrowed a side to the keys that the table had, which hides the others. */
  private static boolean isNarrowed(LogicalPlan node) {
    return node.expressions()
        .exists(
            all ->
                all.exists(
                    it -> it instanceof DynamicPruning || it instanceof BloomFilterMightContain));
  }

  private static boolean hasFixedSources(LogicalPlan plan) {
    return !RUNS_CODE.matcher(plan.nodeName()).matches()
        && plan.subqueries().forall(Reruns::hasFixedSources)
        && (plan.children().isEmpty()
            ? isFixed(plan)
            : plan.children().forall(Reruns::hasFixedSources));
  }

  private static boolean isFixed(LogicalPlan leaf) {
    if (leaf instanceof DataSourceV2ScanRelation it) {
      return isFixed(it.relation());
    } else if (leaf instanceof DataSourceV2Relation it) {
      return it.catalog().exists(LakeCatalog.class::isInstance) || it.table() instanceof FileTable;
    } else if (leaf instanceof LogicalRelation it) {
      return it.relation() instanceof HadoopFsRelation;
    } else if (leaf instanceof InMemoryRelation it) {
      // Spark works out again what a cache has lost.
      return hasFixedSources(it.cacheBuilder().logicalPlan());
    } else if (leaf instanceof LogicalRDD it) {
      return isFixed(it.rdd());
    } else if (leaf instanceof ExternalRDD<?> it) {
      return isFixed(it.rdd());
    }
    return leaf instanceof LocalRelation
        || leaf instanceof Range
        || leaf instanceof OneRowRelation
        || leaf instanceof CTERelationRef;
  }

  private static boolean isFixed(RDD<?> rows) {
    if (!rows.dependencies().isEmpty()) {
      return rows.dependencies().forall(it -> isFixed(it.rdd()));
    } else if (rows instanceof DataSourceRDD) {
      // A stream's batch lies between two offsets.
      return rows.context().getLocalProperty(StreamExecution.QUERY_ID_KEY()) != null
          || Stream.of(rows.partitions())
              .flatMap(it -> asJava(((DataSourceRDDPartition) it).inputPartitions()).stream())
              .allMatch(it -> it instanceof Part || it instanceof BlankPart);
    }
    if (rows instanceof HadoopRDD) {
      return Stream.of(rows.partitions())
          .allMatch(it -> ((HadoopPartition) it).inputSplit().value() instanceof FileSplit);
    }
    return rows instanceof CheckpointRDD
        || rows instanceof ParallelCollectionRDD
        || rows instanceof FileScanRDD
        || rows instanceof EmptyRDD;
  }
}
