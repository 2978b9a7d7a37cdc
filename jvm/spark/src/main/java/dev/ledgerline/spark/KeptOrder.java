package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.spark.Inputs.Insert;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.DirectShufflePartitionID;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Least;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MonotonicallyIncreasingID;
import org.apache.spark.sql.catalyst.expressions.ShiftRight;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.logical.BROADCAST$;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.DeduplicateWithinWatermark;
import org.apache.spark.sql.catalyst.plans.logical.EventTimeWatermark;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.HintInfo;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RebalancePartitions;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionByExpression;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionOperation;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.v2.StreamingDataSourceV2ScanRelation;
import org.apache.spark.sql.execution.streaming.sources.WriteToMicroBatchDataSource;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;

/**
 * Puts a stream's rows back in their order after a shuffle, since a table with a key takes each
 * key's last row. They are numbered ahead of the shuffle, so this holds for any source. Where they
 * have no order, it brings each key's rows together, so that the sink can refuse two that differ.
 */
final class KeptOrder extends Rule<LogicalPlan> {
  /** Steps that keep the order of rows, and can pass on a further column. */
  private static final List<Class<?>> CARRIERS =
      List.of(Project.class, Filter.class, Generate.class, EventTimeWatermark.class);

  /** The other steps whose rows follow the order of a stream's. An unknown step may not. */
  private static final Pattern FOLLOWERS =
      Pattern.compile(
          "Union|CollectMetrics|Sample|Expand|Sort|LocalLimit|WithCTE|UpdateEventTime\\w+|"
              + "Repartition(ByExpression)?|RebalancePartitions|Deduplicate(WithinWatermark)?|"
              + "DeserializeToObject|SerializeFromObject|TypedFilter|MapElements|"
              + "MapPartitions(InR\\w*)?|MapIn(Pandas|Arrow)");

  private static final String PLACE = "_ledgerline_place";

  /** The bits of a row's number that count the rows of its partition. */
  private static final int ROW_BITS = 33;

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!(plan instanceof WriteToMicroBatchDataSource write
        && write.table() instanceof LakeTable table
        && !table.settings.key().isEmpty())) {
      return plan;
    }
    List<Expression> key = columns(write.query(), table.settings.key());
    boolean hasOrder = hasOrder(write.query());
    if (hasOrder && !(upserts(write) && Branches.shareSource(write.query()))) {
      return plan.mapChildren(it -> ordered(it, key));
    } else if (key.isEmpty() || write.outputMode().equals(OutputMode.Complete())) {
      // The write itself refuses rows with no key, and an overwrite's repeated keys.
      return plan;
    }
    LogicalPlan rows =
        hasOrder && Branches.canBeNumbered(write.query())
            ? Plans.withColumnsOf(
                write.query(),
                Branches.lastOfEach(ordered(Branches.numbered(write.query()), key), key))
            : write.query();
    LogicalPlan grouped =
        plan.mapChildren(it -> Plans.sorted(shuffled(rows, key, Option.empty()), key, false));
    grouped.setTagValue(Insert.TAG, Insert.UNORDERED);
    return grouped;
  }

  private static boolean upserts(WriteToMicroBatchDataSource write) {
    return LakeWriteBuilder.streamUpserts(
        new Options(new CaseInsensitiveStringMap(asJava(write.writeOptions()))));
  }

  static InvalidInputException refusal(LakeTable table) {
    return new InvalidInputException(
        ("this batch gives one key of \"%s\" two different rows, and neither is the newer: rows "
                + "have no order behind a join of streams, an aggregate, a limit or a function "
                + "with state, between the branches of a union that read one source, or if their "
                + "table has a key twice. Give one row for each key, as by choosing one in "
                + "foreachBatch, keep each key in one branch, or give the table a longer key")
            .formatted(table));
  }

  private static boolean hasOrder(LogicalPlan plan) {
    var streams = asJava(plan.children()).stream().filter(LogicalPlan::isStreaming).toList();
    if (plan instanceof StreamingDataSourceV2ScanRelation read
        && read.stream() instanceof LakeStream stream
        && read.endOffset().isDefined()) {
      return Interrupts.plainly(
          () -> !stream.hasDoubledKey(read.startOffset().get(), read.endOffset().get()));
    }
    if (FileOrder.asksForFile(plan) && !isShuffled(plan)) {
      return false;
    }
    boolean follows =
        streams.isEmpty()
            || plan instanceof Join && streams.size() == 1
            || CARRIERS.contains(plan.getClass())
            || FOLLOWERS.matcher(plan.nodeName()).matches();
    return follows && streams.stream().allMatch(KeptOrder::hasOrder);
  }

  private static List<Expression> columns(LogicalPlan plan, List<String> names) {
    return asJava(plan.output()).stream()
        .filter(it -> names.contains(it.name()))
        .map(Expression.class::cast)
        .toList();
  }

  /** The same rows, in order wherever they agree in these columns. */
  private static LogicalPlan ordered(LogicalPlan plan, List<Expression> key) {
    if (!plan.isStreaming() || plan instanceof Sort) {
      return plan;
    } else if (!isShuffled(plan)) {
      return plan.mapChildren(it -> ordered(it, List.of()));
    }
    LogicalPlan rows = numbered(plan);
    Expression place = rows.output().last();
    Option<Object> tasks =
        plan instanceof RepartitionOperation it ? Option.apply(it.numPartitions()) : Option.empty();
    // The order of files is not that of their partitions, so only a sort of all rows gives it.
    boolean sortsAll = key.isEmpty() && !place.dataType().equals(DataTypes.LongType);
    if (!sortsAll) {
      rows = key.isEmpty() ? returned(rows, place) : shuffled(rows, key, tasks);
    }
    return Plans.withColumnsOf(plan, Plans.sorted(rows, List.of(place), sortsAll));
  }

  /**
   * Sends rows back to the partitions in which they were numbered. A sort of all rows would sample
   * them first, and so run the steps beneath it twice.
   */
  private static LogicalPlan returned(LogicalPlan rows, Expression place) {
    int tasks = SQLConf.get().numShufflePartitions();
    var partition = new ShiftRight(place, new Literal(ROW_BITS, DataTypes.IntegerType));
    var number = new Cast(partition, DataTypes.IntegerType, Option.empty());
    var task = new Least(Plans.seq(List.of(number, new Literal(tasks - 1, DataTypes.IntegerType))));
    return shuffled(rows, List.of(new DirectShufflePartitionID(task)), Option.apply(tasks));
  }

  private static LogicalPlan shuffled(LogicalPlan rows, List<Expression> by, Option<Object> tasks) {
    return new RepartitionByExpression(Plans.seq(by), rows, tasks, Option.empty());
  }

  /** Whether each of its rows comes from one row that has passed a shuffle, or is a file's. */
  private static boolean isShuffled(LogicalPlan plan) {
    if (FileOrder.isLost(plan)) {
      return true;
    }
    var streams = asJava(plan.children()).stream().filter(LogicalPlan::isStreaming).toList();
    return streams.size() == 1 && (shuffles(plan) || carries(plan) && isShuffled(streams.get(0)));
  }

  /** Whether a step with one stream can pass on a further column. */
  static boolean carries(LogicalPlan plan) {
    return CARRIERS.contains(plan.getClass())
        || plan instanceof Join
        || plan instanceof RepartitionOperation;
  }

  private static boolean shuffles(LogicalPlan plan) {
    boolean mayHaveSubqueries =
        plan instanceof Filter || plan instanceof Project || plan instanceof Join;
    // Spark makes joins of these only later.
    if (mayHaveSubqueries
        && plan.expressions().exists(SubqueryExpression::hasInOrCorrelatedExistsSubquery)) {
      return true;
    } else if (plan instanceof Join join) {
      boolean left = isBroadcast(join.hint().leftHint());
      boolean right = isBroadcast(join.hint().rightHint());
      return left == right || left == join.left().isStreaming();
    }
    // Even coalesce puts partitions together by where they lie.
    return plan instanceof RepartitionOperation
        || plan instanceof RebalancePartitions
        || plan instanceof Deduplicate
        || plan instanceof DeduplicateWithinWatermark;
  }

  private static boolean isBroadcast(Option<HintInfo> hint) {
    return hint.exists(it -> it.strategy().contains(BROADCAST$.MODULE$));
  }

  /** The same rows, each of which ends in the place that it had before its first shuffle. */
  private static LogicalPlan numbered(LogicalPlan plan) {
    if (FileOrder.isLost(plan)) {
      var order = FileOrder.of(plan);
      return new Project(
          OldestFirst.plus(plan.output(), Plans.named(order.place(), PLACE)), order.files());
    } else if (isShuffled(plan)) {
      LogicalPlan rows = numbered(plan.children().find(LogicalPlan::isStreaming).get());
      return OldestFirst.carrying(plan, rows.output().last(), it -> rows);
    }
    Alias place = Plans.named(new MonotonicallyIncreasingID(), PLACE);
    return new Project(OldestFirst.plus(plan.output(), place), ordered(plan, List.of()));
  }
}
