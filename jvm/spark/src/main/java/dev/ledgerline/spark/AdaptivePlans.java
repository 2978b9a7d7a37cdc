package dev.ledgerline.spark;

import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;

/**
 * The adaptive plans that read a lake. Spark drops a scan that gave no rows from the last stage of
 * such a plan, and a stage has no link to its plan.
 */
final class AdaptivePlans {
  private static final Map<QueryExecution, WeakReference<AdaptiveSparkPlanExec>> PLANS =
      new WeakHashMap<>();

  private AdaptivePlans() {}

  static synchronized void add(AdaptiveSparkPlanExec plan) {
    PLANS.put(plan.context().qe(), new WeakReference<>(plan));
  }

  private static synchronized List<AdaptiveSparkPlanExec> all() {
    return PLANS.values().stream().map(WeakReference::get).filter(Objects::nonNull).toList();
  }

  /** Whether a stage that is being planned gives the very columns of one of them. */
  static boolean mayEndWith(SparkPlan stage) {
    return all().stream().anyMatch(it -> it.outputSet().equals(stage.outputSet()));
  }

  /** The plan whose last stage this running one is, or else the stage itself. */
  static SparkPlan whole(SparkPlan stage) {
    for (AdaptiveSparkPlanExec plan : all()) {
      if (plan.executedPlan() instanceof QueryStageExec last && last.plan() == stage) {
        return plan;
      }
    }
    return stage;
  }
}
