package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.Destination;
import dev.ledgerline.Staged;
import dev.ledgerline.spark.RowWriter.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.CreateNamedStruct;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSet;
import org.apache.spark.sql.catalyst.expressions.KnownFloatingPointNormalized;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.optimizer.NormalizeNaNAndZero;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.classic.ExpressionUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.expressions.LiteralValue;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.LongAccumulator;
import scala.Option;

/**
 * The keys that a statement looks for in its own table, by equating the key's columns with
 * constants or with the other side of a join. It takes each value of a column with each of the
 * others, so it may list too many.
 */
final class Lookups {
  private static final int MOST_COMBINATIONS = 1 << 20;

  /** A side with more rows is listed only if its statement would otherwise be refused. */
  private static final int MOST_ROWS = 1 << 24;

  /** The SQLSTATEs of a value that an expression cannot take, and of {@code raise_error}. */
  private static final String BAD_VALUE = "22...|P0001";

  private final LakeTable table;
  private final List<String> key;

  /** The key's columns, as the statement's scans give them. */
  private final Map<ExprId, String> columns = new HashMap<>();

  private final List<Value> constants = new ArrayList<>();
  private final List<Side> sides = new ArrayList<>();

  final Checkpoints checkpoints = new Checkpoints();

  /** The statement as it must be run, so that it looks for the very keys that are listed. */
  final LogicalPlan plan;

  /** What a column of the key is equated with. */
  private record Value(String column, Expression expression) {}

  /** Some rows, and the values that each gives. */
  private record Side(LogicalPlan rows, List<Value> values) {
    boolean gives(String column) {
      return values.stream().anyMatch(it -> it.column.equals(column));
    }

    Dataset<Row> frame() {
      return org.apache.spark.sql.classic.Dataset.ofRows(
          SparkSession.active(), Checkpoints.withoutRuntimeFilters(rows));
    }
  }

  /** Takes an optimized plan, in which subqueries have become joins. */
  Lookups(LakeTable table, LogicalPlan statement) {
    this.table = table;
    key = table.settings.key();
    LogicalPlan visited = visit(statement, statement instanceof WriteDelta);
    plan = checkpoints.isEmpty() ? statement : Checkpoints.withoutRuntimeFilters(visited);
  }

  /** Gives the same step, with checkpoints for what its keys come from. */
  private LogicalPlan visit(LogicalPlan step, boolean changesRows) {
    LogicalPlan plan = step.mapChildren(child -> visit(child, changesRows));
    if (plan instanceof DataSourceV2ScanRelation relation
        && relation.scan() instanceof LakeScan scan
        && scan.reads().get(0).isOf(table)
        && (!changesRows || relation.relation().table() instanceof RowLevelOperationTable)) {
      asJava(relation.output()).stream()
          .filter(it -> key.contains(it.name()))
          .forEach(it -> columns.put(it.exprId(), it.name()));
      scan.predicates.forEach(this::visitPushed);
    } else if (plan instanceof Filter && !equated(plan).isEmpty()) {
      return visitCondition(plan);
    } else if (plan instanceof Join join && !equated(plan).isEmpty()) {
      return Plans.withColumnsOf(join, visitCondition(Checkpoints.withUdfsInSides(join)));
    }
    return plan;
  }

  private void visitPushed(Predicate predicate) {
    var parts = predicate.children();
    for (var part : parts) {
      if (part instanceof Predicate inner) {
        if (!predicate.name().equals("NOT")) {
          visitPushed(inner);
        }
      } else if (List.of("=", "<=>", "IN").contains(predicate.name())
          && parts[0] instanceof NamedReference column
          && part instanceof LiteralValue<?> it) {
        constants.add(new Value(column.fieldNames()[0], new Literal(it.value(), it.dataType())));
      }
    }
  }

  private LogicalPlan visitCondition(LogicalPlan step) {
    LogicalPlan node = step.mapExpressions(checkpoints::of);
    List<Value> values = equated(node);
    values.stream().filter(it -> it.expression.references().isEmpty()).forEach(constants::add);
    values.removeIf(it -> it.expression.references().isEmpty());
    return node instanceof Join ? node.mapChildren(side -> visitSide(side, values)) : node;
  }

  private LogicalPlan visitSide(LogicalPlan side, List<Value> values) {
    var own =
        values.stream()
            .filter(it -> it.expression.references().subsetOf(side.outputSet()))
            .toList();
    if (own.isEmpty()) {
      return side;
    }
    LogicalPlan rows = checkpoints.of(side);
    sides.add(new Side(rows, own));
    return rows;
  }

  /** What a filter's or a join's condition equates the key's columns with. */
  private List<Value> equated(LogicalPlan step) {
    var values = new ArrayList<Value>();
    asJava(step.expressions()).forEach(condition -> gather(condition, values));
    return values;
  }

  private void gather(Expression condition, List<Value> values) {
    List<Expression> parts = asJava(condition.children());
    if (condition instanceof EqualTo
        || condition instanceof EqualNullSafe
        || condition instanceof In) {
      for (Expression other : parts.subList(1, parts.size())) {
        equate(parts.get(0), other, values);
        equate(other, parts.get(0), values);
      }
    } else if (condition instanceof InSet in) {
      asJava(in.hset())
          .forEach(it -> equate(in.child(), new Literal(it, in.child().dataType()), values));
    } else if (condition instanceof And || condition instanceof Or) {
      parts.forEach(part -> gather(part, values));
    }
  }

  private void equate(Expression own, Expression other, List<Value> values) {
    if (own instanceof Attribute column && columns.containsKey(column.exprId())) {
      values.add(new Value(columns.get(column.exprId()), other));
    } else if (own instanceof Cast
        || own instanceof KnownFloatingPointNormalized
        || own instanceof NormalizeNaNAndZero) {
      equate(own.children().head(), other, values);
    } else if (own instanceof CreateNamedStruct tuple) {
      List<Expression> fields = asJava(tuple.valExprs());
      for (int at = 0; at < fields.size(); at++) {
        equate(fields.get(at), new GetStructField(other, at, Option.empty()), values);
      }
    }
  }

  /** Whether it has a value for each column of the key. */
  boolean nameKeys() {
    return !key.isEmpty()
        && combinations(sides.stream().flatMap(it -> it.values.stream()).toList()) > 0;
  }

  private List<Expression> choices(String column, List<Value> values) {
    return Stream.concat(constants.stream(), values.stream())
        .filter(it -> it.column.equals(column))
        .map(Value::expression)
        .distinct()
        .toList();
  }

  private double combinations(List<Value> values) {
    return key.stream().mapToDouble(it -> choices(it, values).size()).reduce(1, (a, b) -> a * b);
  }

  /** As {@link #stage()}, but also empty if there are too many for each statement to claim. */
  Optional<List<Staged>> stageFew() {
    try {
      return stage(true);
    } catch (RuntimeException error) {
      // A join may never have worked out the value that fails here, such as a guarded cast.
      if (error instanceof SparkThrowable it
          && String.valueOf(it.getSqlState()).matches(BAD_VALUE)) {
        return Optional.empty();
      }
      throw error;
    }
  }

  /**
   * Reads the joins' other sides again, for shares that claim the keys. Empty if it cannot list
   * them.
   */
  Optional<List<Staged>> stage() {
    return stage(false);
  }

  private Optional<List<Staged>> stage(boolean onlyFew) {
    var values =
        Stream.concat(constants.stream(), sides.stream().flatMap(it -> it.values.stream()));
    if (!values.map(Value::expression).allMatch(Reruns::isBuiltIn)) {
      return Optional.empty();
    }
    var all = new ArrayList<>(sides);
    if (combinations(List.of()) > 0) {
      all.add(new Side(new OneRowRelation(), List.of()));
    }
    var shares = new ArrayList<Staged>();
    for (Side side : all) {
      if (combinations(side.values) > MOST_COMBINATIONS) {
        return Optional.empty();
      }
      Dataset<Row> keys = keys(side);
      boolean isProduct = key.stream().anyMatch(it -> borrows(side, it));
      boolean isBounded = onlyFew || isProduct;
      Dataset<Row> listed = isBounded ? keys.limit(MOST_COMBINATIONS + 1) : keys;
      LongAccumulator count = keys.sparkSession().sparkContext().longAccumulator();
      List<Staged> first = upload(listed, count);
      if (!isBounded || count.sum() <= MOST_COMBINATIONS) {
        shares.addAll(first);
      } else if (isProduct || keys.count() > MOST_ROWS) {
        return Optional.empty();
      } else {
        shares.addAll(upload(keys, count));
      }
    }
    return Optional.of(shares);
  }

  /** Whether a join's side leaves this column to other joins. */
  private boolean borrows(Side side, String column) {
    return !side.values.isEmpty()
        && !side.gives(column)
        && sides.stream().anyMatch(it -> it.gives(column));
  }

  private Dataset<Row> keys(Side side) {
    Dataset<Row> rows = side.frame();
    var named = new ArrayList<Column>();
    for (String column : key) {
      String alias = LakeTable.ROW_ID + "_key_" + named.size();
      rows =
          borrows(side, column)
              ? rows.crossJoin(valuesOfAllSides(column).toDF(alias))
              : rows.withColumn(alias, values(side, column));
      rows = rows.where(functions.col(alias).isNotNull());
      named.add(functions.col(alias).as(column));
    }
    return rows.select(named.toArray(Column[]::new));
  }

  private Column values(Side side, String column) {
    DataType type = table.rowType.apply(column).dataType();
    Column[] choices =
        choices(column, side.values).stream()
            .map(it -> ExpressionUtils.column(it).try_cast(type))
            .toArray(Column[]::new);
    return functions.explode(functions.array(choices));
  }

  private Dataset<Row> valuesOfAllSides(String column) {
    return sides.stream()
        .filter(it -> it.gives(column))
        .map(it -> it.frame().select(values(it, column)))
        .reduce(Dataset::union)
        .orElseThrow()
        .distinct();
  }

  private static boolean isKey(InternalRow row, StructType types, List<KeyValues> possible) {
    return IntStream.range(0, possible.size())
        .allMatch(at -> possible.get(at).test(row.get(at, types.fields()[at].dataType())));
  }

  private List<Staged> upload(Dataset<Row> keys, LongAccumulator count) {
    Destination to = table.planned;
    var tasks = new RowWriter.Factory(table.address, to::stageLookups, keys.schema());
    StructType types = keys.schema();
    List<KeyValues> possible =
        key.stream().map(table.loaded.schema()::findField).map(KeyValues::of).toList();
    List<Share> shares =
        keys.queryExecution()
            .toRdd()
            .toJavaRDD()
            .filter(
                row -> {
                  count.add(1);
                  return isKey(row, types, possible);
                })
            .mapPartitions(
                rows -> {
                  try (RowWriter writer = tasks.createWriter(0, 0)) {
                    rows.forEachRemaining(writer::insert);
                    return List.of(writer.commit()).iterator();
                  }
                })
            .collect();
    return Share.staged(shares.toArray(Share[]::new));
  }
}
