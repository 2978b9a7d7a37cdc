package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.BloomFilterMightContain;
import org.apache.spark.sql.catalyst.expressions.DynamicPruning;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.classic.SparkSession;

/** Makes the parts of a statement that give its keys read the same rows every time. */
final class Checkpoints {
  /** Each comes after those that it reads. */
  private final List<Checkpoint> planned = new ArrayList<>();

  boolean isEmpty() {
    return planned.isEmpty();
  }

  /** A source that can be run again, or else a checkpoint of it. */
  LogicalPlan of(LogicalPlan source) {
    LogicalPlan whole = withoutRuntimeFilters(source);
    if (Reruns.isRepeatable(whole)) {
      return source;
    }
    // The optimizer copies a subquery to each place where it can filter by it.
    for (Checkpoint earlier : planned) {
      if (earlier.source.sameResult(whole)) {
        return earlier.inPlaceOf(whole);
      }
    }
    var checkpoint = new Checkpoint(SparkSession.active(), whole);
    planned.add(checkpoint);
    return checkpoint.inPlaceOf(whole);
  }

  /** The same for each subquery of an expression. */
  Expression of(Expression value) {
    return value instanceof ScalarSubquery query
        ? query.withNewPlan(of(query.plan()))
        : value.mapChildren(this::of);
  }

  void take() {
    planned.forEach(Checkpoint::take);
  }

  void discard() {
    planned.forEach(Checkpoint::discard);
  }

  /** Spark narrows one side of a join to the keys of the other, which it runs again for that. */
  static LogicalPlan withoutRuntimeFilters(LogicalPlan plan) {
    return plan.mapExpressions(Checkpoints::withoutRuntimeFilters)
        .mapChildren(Checkpoints::withoutRuntimeFilters);
  }

  private static Expression withoutRuntimeFilters(Expression value) {
    return value instanceof DynamicPruning || value instanceof BloomFilterMightContain
        ? Literal.TrueLiteral()
        : value.mapChildren(Checkpoints::withoutRuntimeFilters);
  }

  /**
   * The same join, whose sides work out the UDFs that it equates, so that a checkpoint holds their
   * results. Its rows may have further columns.
   */
  static Join withUdfsInSides(Join join) {
    for (LogicalPlan side : asJava(join.children())) {
      var calls = new ArrayList<NamedExpression>();
      Join moved = (Join) join.mapExpressions(it -> moveUdfs(it, side, calls));
      if (!calls.isEmpty()) {
        calls.addAll(asJava(side.output()));
        var wider = new Project(asScala(calls).toList(), side);
        join = (Join) moved.mapChildren(it -> it == side ? wider : it);
      }
    }
    return join;
  }

  /** Only what the join works out for every row may move, since another part may guard the rest. */
  private static Expression moveUdfs(
      Expression condition, LogicalPlan side, List<NamedExpression> calls) {
    if (condition instanceof And) {
      return condition.mapChildren(it -> moveUdfs(it, side, calls));
    } else if (!(condition instanceof EqualTo || condition instanceof EqualNullSafe)) {
      return condition;
    }
    return condition.mapChildren(
        value -> {
          if (Reruns.isBuiltIn(value) || !value.references().subsetOf(side.outputSet())) {
            return value;
          }
          Alias call = Plans.named(value, "_ledgerline_key");
          calls.add(call);
          return call.toAttribute();
        });
  }
}
