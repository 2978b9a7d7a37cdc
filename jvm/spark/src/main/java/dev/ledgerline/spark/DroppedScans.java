package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.TableView;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;

/**
 * Checks the tables that the optimizer has dropped from a query, as it does for {@code IS NULL} on
 * a column that is {@code NOT NULL}. No scan is left to notice that such a table has been replaced.
 */
final class DroppedScans extends Rule<LogicalPlan> {
  /** The tables of the query that this thread is about to optimize. */
  private static final ThreadLocal<Set<LakeTable>> ANALYZED = ThreadLocal.withInitial(Set::of);

  /** Spark runs it just ahead of the optimizer, but also to drop a cache, so it must not fail. */
  static final class Before extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      ANALYZED.set(tables(plan));
      return plan;
    }
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof Subquery)) {
      var dropped = new HashSet<>(ANALYZED.get());
      ANALYZED.remove();
      dropped.removeAll(tables(plan));
      if (leaves(plan).noneMatch(InMemoryRelation.class::isInstance)) {
        for (LakeTable table : dropped) {
          try (TableView now = table.open().latest()) {
            table.requireUnreplaced(now);
          }
        }
      }
    }
    return plan;
  }

  private static Set<LakeTable> tables(LogicalPlan plan) {
    var tables = new HashSet<LakeTable>();
    for (LogicalPlan leaf : leaves(plan).toList()) {
      if (leaf instanceof DataSourceV2Relation read
          && read.table() instanceof LakeTable table
          && !table.isPast) {
        tables.add(table);
      }
    }
    return tables;
  }

  private static Stream<LogicalPlan> leaves(LogicalPlan plan) {
    return Stream.concat(Stream.of(plan), asJava(plan.subqueriesAll()).stream())
        .flatMap(it -> asJava(it.collectLeaves()).stream());
  }
}
