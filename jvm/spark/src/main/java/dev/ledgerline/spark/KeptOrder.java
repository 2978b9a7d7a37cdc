package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.BROADCAST$;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.DeduplicateWithinWatermark;
import org.apache.spark.sql.catalyst.plans.logical.EventTimeWatermark;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RebalancePartitions;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionByExpression;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSource;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * Puts a stream's rows back in their order after a shuffle, since a table with a key takes each
 * key's last row. They are numbered ahead of the shuffle, so this holds for any source.
 */
final class KeptOrder extends Rule<LogicalPlan> {
  /** Steps that keep the order of rows, and can pass on a further column. */
  private static final List<Class<?>> CARRIERS =
      List.of(Project.class, Filter.class, Generate.class, EventTimeWatermark.class);

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan instanceof WriteToMicroBatchDataSource write
            && write.table() instanceof LakeTable table
            && !table.settings.key().isEmpty()
        ? plan.mapChildren(it -> ordered(it, table.settings.key()))
        : plan;
  }

  /** The same rows, in order wherever they agree in these columns. */
  private static LogicalPlan ordered(LogicalPlan plan, List<String> key) {
    if (!plan.isStreaming() || plan instanceof Sort || plan instanceof Aggregate) {
      return plan;
    } else if (!isShuffled(plan)) {
      return plan.mapChildren(it -> ordered(it, List.of()));
    }
    var place =
        new Alias(
            new MonotonicallyIncreasingID(),
            "_ledgerline_place",
            NamedExpression.newExprId(),
            seq(List.of()),
            Option.empty(),
            seq(List.of()));
    LogicalPlan rows = numbered(plan, place);
    List<Expression> columns =
        asJava(plan.output()).stream()
            .filter(it -> key.contains(it.name()))
            .map(Expression.class::cast)
            .toList();
    // Unlike a sort of all rows, this needs no sample, for which Spark would read them twice.
    if (!columns.isEmpty()) {
      Option<Object> tasks =
          plan instanceof RepartitionOperation it
              ? Option.apply(it.numPartitions())
              : Option.empty();
      rows = new RepartitionByExpression(seq(columns), rows, tasks, Option.empty());
    }
    return OldestFirst.sorted(plan, rows, place.toAttribute(), columns.isEmpty());
  }

  /** Whether each of its rows comes from one row that has passed a shuffle. */
  private static boolean isShuffled(LogicalPlan plan) {
    var streams = asJava(plan.children()).stream().filter(LogicalPlan::isStreaming).toList();
    boolean carries =
        CARRIERS.contains(plan.getClass())
            || plan instanceof Join
            || plan instanceof RepartitionOperation;
    return streams.size() == 1 && (shuffles(plan) || carries && isShuffled(streams.get(0)));
  }

  private static boolean shuffles(LogicalPlan plan) {
    boolean mayHaveSubqueries =
        plan instanceof Filter || plan instanceof Project || plan instanceof Join;
    // Spark makes joins of these only later.
    if (mayHaveSubqueries
        && plan.expressions().exists(SubqueryExpression::hasInOrCorrelatedExistsSubquery)) {
      return true;
    } else if (plan instanceof Join join) {
      var other = join.left().isStreaming() ? join.hint().rightHint() : join.hint().leftHint();
      return !other.exists(it -> it.strategy().contains(BROADCAST$.MODULE$));
    }
    return plan instanceof RepartitionOperation it && it.shuffle()
        || plan instanceof RebalancePartitions
        || plan instanceof Deduplicate
        || plan instanceof DeduplicateWithinWatermark;
  }

  /** The same rows, each of which ends in the place that it had before its first shuffle. */
  private static LogicalPlan numbered(LogicalPlan plan, Alias place) {
    return isShuffled(plan)
        ? OldestFirst.carrying(plan, place.toAttribute(), it -> numbered(it, place))
        : new Project(OldestFirst.plus(plan.output(), place), ordered(plan, List.of()));
  }

  private static <T> Seq<T> seq(List<T> items) {
    return asScala(items).toList();
  }
}
