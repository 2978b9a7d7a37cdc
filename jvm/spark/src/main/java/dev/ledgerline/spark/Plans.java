package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.SortOrder$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import scala.Option;
import scala.collection.immutable.Seq;

/** Builds parts of Spark's plans, whose default arguments Java cannot use. */
final class Plans {
  private Plans() {}

  static Alias named(Expression value, String name) {
    return new Alias(
        value, name, NamedExpression.newExprId(), seq(List.of()), Option.empty(), seq(List.of()));
  }

  /** Those of some rows' columns that another plan has. */
  static LogicalPlan withColumnsOf(LogicalPlan plan, LogicalPlan rows) {
    return new Project(seq(List.<NamedExpression>copyOf(asJava(plan.output()))), rows);
  }

  /** All the rows in order, or else those of each task. */
  static LogicalPlan sorted(LogicalPlan rows, List<Expression> by, boolean all) {
    List<SortOrder> order =
        by.stream()
            .map(it -> SortOrder$.MODULE$.apply(it, Ascending$.MODULE$, seq(List.of())))
            .toList();
    return new Sort(seq(order), all, rows, Option.empty());
  }

  static <T> Seq<T> seq(List<T> items) {
    return asScala(items).toList();
  }
}
