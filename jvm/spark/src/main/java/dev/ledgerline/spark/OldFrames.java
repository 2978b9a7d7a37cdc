package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Refuses to overwrite a table with its own rows from a frame that lacks a later column. Such a
 * frame reads the newest rows in its old columns, and Spark would fill in nulls for the rest.
 */
final class OldFrames {
  private OldFrames() {}

  static void check(V2WriteCommand overwrite, Set<String> leftOut) {
    if (!(overwrite.table() instanceof DataSourceV2Relation target
        && target.table() instanceof LakeTable table)) {
      return;
    }
    for (LogicalPlan leaf : asJava(overwrite.query().collectLeaves())) {
      if (leaf instanceof DataSourceV2Relation read
          && read.table() instanceof LakeTable source
          && source.isPresentOf(table)) {
        for (String column : table.rowType.fieldNames()) {
          boolean isNulled = leftOut.contains(column) || !names(target).contains(column);
          if (isNulled && !names(read).contains(column)) {
            throw new InvalidInputException(
                ("this overwrite uses a frame or a view that was made before the column \"%s\" "
                        + "was added to \"%s\", and would erase its values. Make that again")
                    .formatted(column, table));
          }
        }
      }
    }
  }

  private static List<String> names(DataSourceV2Relation relation) {
    return asJava(relation.output()).stream().map(Attribute::name).toList();
  }
}
