package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Descending$;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.RowNumber;
import org.apache.spark.sql.catalyst.expressions.SortOrder$;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.DeduplicateWithinWatermark;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.StreamSourceAwareLogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.WindowGroupLimit;
import org.apache.spark.sql.connector.read.streaming.SparkDataStream;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.types.DataTypes;
import scala.jdk.javaapi.OptionConverters;

/**
 * A stream that is split and put together by a union. Each branch keeps the order of its own rows,
 * and nothing says which of two branches' rows is the newer.
 */
final class Branches {
  private static final String BRANCH = "_ledgerline_branch";

  private Branches() {}

  /** Whether two branches of a union may have rows of one source. */
  static boolean shareSource(LogicalPlan plan) {
    var seen = new HashSet<Optional<String>>();
    List<Optional<String>> sources = sources(plan).toList();
    return sources.size() > 1 && sources.stream().anyMatch(it -> it.isEmpty() || !seen.add(it));
  }

  /** What each of its streams reads, if that is known. Spark describes a source by its text. */
  private static Stream<Optional<String>> sources(LogicalPlan plan) {
    if (!plan.children().isEmpty()) {
      return streams(plan).stream().flatMap(Branches::sources);
    } else if (plan instanceof LocalRelation given && given.data().isEmpty()) {
      // It stands for a source that has nothing for this batch.
      return Stream.empty();
    }
    return Stream.of(
        source(plan).map(it -> it instanceof LakeStream own ? own.table.id() : it.toString()));
  }

  private static Optional<SparkDataStream> source(LogicalPlan leaf) {
    if (leaf instanceof StreamingDataSourceV2ScanRelation read) {
      return Optional.of(read.stream());
    }
    return leaf instanceof StreamSourceAwareLogicalPlan read
        ? OptionConverters.toJava(read.getStream())
        : Optional.empty();
  }

  private static List<LogicalPlan> streams(LogicalPlan plan) {
    return asJava(plan.children()).stream().filter(LogicalPlan::isStreaming).toList();
  }

  /** Whether the steps behind each union can pass on a further column. */
  static boolean canBeNumbered(LogicalPlan plan) {
    boolean carries =
        KeptOrder.carries(plan)
            || plan instanceof Union
            || plan instanceof CollectMetrics
            || plan instanceof Deduplicate
            || plan instanceof DeduplicateWithinWatermark;
    return isOneBranch(plan) || carries && streams(plan).stream().allMatch(Branches::canBeNumbered);
  }

  private static boolean isOneBranch(LogicalPlan plan) {
    return sources(plan).count() <= 1;
  }

  /** The same rows, each of which ends in the number of its branch. */
  static LogicalPlan numbered(LogicalPlan plan) {
    return numbered(plan, new AtomicInteger());
  }

  private static LogicalPlan numbered(LogicalPlan plan, AtomicInteger count) {
    if (isOneBranch(plan)) {
      var number = new Literal(count.getAndIncrement(), DataTypes.IntegerType);
      return new Project(OldestFirst.plus(plan.output(), Plans.named(number, BRANCH)), plan);
    } else if (plan instanceof Union) {
      return plan.mapChildren(it -> numbered(it, count));
    }
    LogicalPlan rows = numbered(streams(plan).get(0), count);
    return OldestFirst.carrying(plan, rows.output().last(), it -> rows);
  }

  /** Each branch's last row for each key, of numbered rows that are in order. */
  static LogicalPlan lastOfEach(LogicalPlan rows, List<Expression> key) {
    var group = new ArrayList<>(key);
    group.add(rows.output().last());
    Alias place = Plans.named(new MonotonicallyIncreasingID(), "_ledgerline_last");
    var newestFirst =
        SortOrder$.MODULE$.apply(place.toAttribute(), Descending$.MODULE$, Plans.seq(List.of()));
    return new WindowGroupLimit(
        Plans.seq(group),
        Plans.seq(List.of(newestFirst)),
        new RowNumber(),
        1,
        new Project(OldestFirst.plus(rows.output(), place), rows));
  }
}
