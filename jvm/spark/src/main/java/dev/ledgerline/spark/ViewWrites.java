package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Refuses changes through a view that may have other rows than its table. Spark would push the
 * view's filter into a scan, forget the scan, and delete from the whole table.
 */
final class ViewWrites {
  private ViewWrites() {}

  static void check(LogicalPlan statement) {
    if (statement instanceof DeleteFromTable delete) {
      requireWhole(delete.table());
    } else if (statement instanceof UpdateTable update) {
      requireWhole(update.table());
    } else if (statement instanceof MergeIntoTable merge) {
      requireWhole(merge.targetTable());
    }
  }

  static void requireWhole(LogicalPlan target) {
    if (target.exists(ViewWrites::isTable) && target.exists(it -> !keepsEveryRow(it))) {
      throw new InvalidInputException(
          "rows cannot be changed through a view that does more than select columns: "
              + "name its table, and give the condition in the statement");
    }
  }

  private static boolean isTable(LogicalPlan node) {
    return node instanceof DataSourceV2Relation it && it.table() instanceof LakeTable;
  }

  private static boolean keepsEveryRow(LogicalPlan node) {
    return isTable(node)
        || node instanceof SubqueryAlias
        || node instanceof View
        || node instanceof Project;
  }
}
