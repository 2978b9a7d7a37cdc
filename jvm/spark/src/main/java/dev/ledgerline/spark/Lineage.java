package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.QueryPlan;
import org.apache.spark.sql.catalyst.plans.logical.EmptyRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;

/** Finds the scans that a plan's rows come from, through caches, checkpoints and RDDs. */
final class Lineage {
  private Lineage() {}

  static void note(RDD<?> rows, QueryPlan<?> plan) {
    RddReads.note(rows, of(plan));
  }

  /** Spark analyzes a checkpoint's frame within the execution of the frame that it copies. */
  static void noteCheckpoint(SparkSession session, LogicalPlan plan) {
    if (plan instanceof LogicalRDD copy) {
      String id = session.sparkContext().getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
      var origin = DriverReads.running(id);
      if (origin != null && origin.analyzed().output().equals(copy.output())) {
        note(copy.rdd(), origin.optimizedPlan());
        DriverReads.current().takeBack(id);
      }
    }
  }

  static List<Read> of(QueryPlan<?> plan) {
    var reads = new ArrayList<Read>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<Object>(List.of(plan));
    while (!waiting.isEmpty()) {
      Object node = waiting.remove();
      if (node instanceof Read read) {
        reads.add(read);
      } else {
        sources(node).stream().filter(seen::add).forEach(waiting::add);
      }
    }
    return reads;
  }

  private static List<Object> sources(Object node) {
    var found = new ArrayList<Object>();
    if (node instanceof DataSourceV2ScanRelation it && it.scan() instanceof Read.Source scan) {
      found.addAll(scan.reads());
    } else if (node instanceof InMemoryRelation it) {
      found.add(it.cachedPlan());
    } else if (node instanceof LogicalRDD it) {
      found.add(it.rdd());
    } else if (node instanceof ExternalRDD<?> it) {
      found.add(it.rdd());
    } else if (node instanceof LogicalQueryStage it) {
      found.add(it.logicalPlan());
    } else if (node instanceof EmptyRelation it) {
      found.add(it.logical());
    } else if (node instanceof LogicalPlan it) {
      found.addAll(asJava(it.children()));
      found.addAll(asJava(it.subqueries()));
    } else if (node instanceof AdaptiveSparkPlanExec it) {
      found.add(it.inputPlan());
    } else if (node instanceof QueryStageExec it) {
      found.add(it.plan());
    } else if (node instanceof SparkPlan it) {
      found.addAll(asJava(it.children()));
      found.addAll(asJava(it.logicalLink().toList()));
    } else if (node instanceof Checkpoint it) {
      found.add(it.source);
    } else if (node instanceof RDD<?> it) {
      found.addAll(RddReads.of(it));
      asJava(it.dependencies()).forEach(parent -> found.add(parent.rdd()));
    }
    return found;
  }
}
