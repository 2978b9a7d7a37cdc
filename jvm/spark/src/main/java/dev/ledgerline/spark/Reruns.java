package dev.ledgerline.spark;

import org.apache.spark.sql.catalyst.expressions.ApplyFunctionExpression;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.objects.InvokeLike;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;

/** Tells whether a plan has only scans and built-in expressions, and so may be run again. */
final class Reruns {
  private Reruns() {}

  static boolean isRepeatable(LogicalPlan plan) {
    if (plan instanceof Project || plan instanceof Filter || plan instanceof Union) {
      return plan.expressions().forall(Reruns::isBuiltIn)
          && plan.children().forall(Reruns::isRepeatable);
    }
    return plan instanceof DataSourceV2ScanRelation read && read.scan() instanceof Read.Source
        || plan instanceof LogicalRelation files && files.relation() instanceof HadoopFsRelation
        || plan instanceof LogicalRDD copy
            && (copy.rdd() instanceof Checkpoint || copy.rdd().isCheckpointed())
        || plan instanceof LocalRelation
        || plan instanceof Range
        || plan instanceof OneRowRelation;
  }

  static boolean isBuiltIn(Expression value) {
    if (value instanceof ScalarSubquery query) {
      return isRepeatable(query.plan());
    }
    boolean callsProgram =
        value instanceof StaticInvoke call
            ? call.scalarFunction().isDefined()
            : value instanceof InvokeLike
                || value instanceof UserDefinedExpression
                || value instanceof ApplyFunctionExpression
                || !value.getClass().getName().startsWith("org.apache.spark.sql.catalyst.");
    return !callsProgram && value.deterministic() && value.children().forall(Reruns::isBuiltIn);
  }
}
