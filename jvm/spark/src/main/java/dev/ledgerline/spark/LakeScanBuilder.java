package dev.ledgerline.spark;

import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.expressions.aggregate.CountStar;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownAggregates;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Takes over a query's conditions, its choice of columns, and a count of all rows. */
final class LakeScanBuilder
    implements SupportsPushDownV2Filters,
        SupportsPushDownRequiredColumns,
        SupportsPushDownAggregates {
  private final LakeTable table;
  private final Options options;
  private final Query query;
  private final Conditions conditions;
  private StructType columns;
  private Predicate[] pushed = {};
  private boolean isCount;

  LakeScanBuilder(LakeTable table, Options options) {
    this.table = table;
    this.options = options;
    query = Query.using(table);
    conditions = new Conditions(table.loaded);
    columns = table.rowType;
  }

  @Override
  public Predicate[] pushPredicates(Predicate[] predicates) {
    var fit =
        Stream.of(predicates)
            .collect(Collectors.partitioningBy(it -> conditions.convert(it).isPresent()));
    pushed = fit.get(true).toArray(Predicate[]::new);
    return fit.get(false).toArray(Predicate[]::new);
  }

  @Override
  public Predicate[] pushedPredicates() {
    return pushed;
  }

  /** A struct is read whole, and Spark then picks its fields. */
  @Override
  public void pruneColumns(StructType required) {
    StructType all = table.rowType.add(LakeTable.ROW_ID, DataTypes.LongType, false);
    columns =
        new StructType(
            Stream.of(required.fieldNames()).map(it -> all.apply(it)).toArray(StructField[]::new));
  }

  @Override
  public boolean supportCompletePushDown(Aggregation asked) {
    return pushed.length == 0
        && asked.groupByExpressions().length == 0
        && asked.aggregateExpressions().length == 1
        && asked.aggregateExpressions()[0] instanceof CountStar;
  }

  @Override
  public boolean pushAggregation(Aggregation asked) {
    isCount = supportCompletePushDown(asked);
    return isCount;
  }

  @Override
  public Scan build() {
    Where range = conditions.convert(pushed).orElseThrow();
    if (isCount) {
      Usage.READ.check(options.given());
      return new Count(new Read(table, query, range));
    }
    return new LakeScan(table, query, options, columns, List.of(pushed), range);
  }

  /** The log knows how many rows a table has. */
  private record Count(Read read) implements LocalScan, Read.Source {
    @Override
    public StructType readSchema() {
      return new StructType().add("count", DataTypes.LongType, false);
    }

    @Override
    public InternalRow[] rows() {
      try (TableView view = read.view().plannedBy(read.table().planned, List.of())) {
        return new InternalRow[] {new GenericInternalRow(new Object[] {view.scan().count()})};
      }
    }
  }
}
