package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Refuses to replace a table from itself without a column that the query cannot be shown to have
 * seen. A frame, a view or a checkpoint may be older than that column.
 *
 * @param kept the columns of the replacement
 */
record UnseenColumns(LakeTable table, StructType kept) {
  /**
   * Takes an analyzed plan, in which a frame's relation still has the columns that it began with.
   */
  void refuse(LogicalPlan plan) {
    boolean hidesTable =
        plan instanceof LeafNode || plan instanceof View it && !it.isTempViewStoringAnalyzedPlan();
    if (!hidesTable) {
      asJava(plan.children()).forEach(this::refuse);
      asJava(plan.subqueries()).forEach(this::refuse);
    } else if (readsTable(plan)) {
      for (StructField column : table.rowType.fields()) {
        if (!Erasures.has(kept, column) && !Erasures.has(plan.schema(), column)) {
          throw new InvalidInputException(
              ("this replace of \"%s\" reads it through a frame, a view or a copy that lacks the "
                      + "column \"%s\", or a field of it, and would erase that. If it is older "
                      + "than the column, make it again. To lose the column, drop it first")
                  .formatted(table, column.name()));
        }
      }
    }
  }

  private boolean readsTable(LogicalPlan plan) {
    if (plan instanceof DataSourceV2Relation relation) {
      return relation.table() instanceof LakeTable read && read.isPresentOf(table);
    } else if (plan instanceof LeafNode) {
      return Lineage.of(plan).stream().anyMatch(it -> it.isOf(table));
    }
    return plan.children().exists(this::readsTable) || plan.subqueries().exists(this::readsTable);
  }
}
