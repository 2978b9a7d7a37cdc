package dev.ledgerline.spark;

import dev.ledgerline.Where;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsPushDownV2Filters;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Takes over a query's conditions and its choice of columns. It takes no aggregate, since Spark
 * offers {@code count(DISTINCT 1)} as a count of all rows.
 */
final class LakeScanBuilder implements SupportsPushDownV2Filters, SupportsPushDownRequiredColumns {
  private final LakeTable table;
  private final Options options;
  private final Query query;
  private final Conditions conditions;
  private StructType columns;
  private Predicate[] pushed = {};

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
  public Scan build() {
    Where range = conditions.convert(pushed).orElseThrow();
    return new LakeScan(table, query, options, columns, List.of(pushed), range);
  }
}
