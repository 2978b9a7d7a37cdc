package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Where;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.LiteralValue;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** The columns by whose values an overwrite replaces only the partitions that it has rows for. */
record Partitions(List<String> columns) implements Serializable {
  static final Partitions NONE = new Partitions(List.of());

  static Partitions of(LakeTable table, StructType given) {
    List<String> columns = table.settings.partitionBy();
    table.loaded.checkDynamicOverwrite();
    if (!List.of(table.rowType.fieldNames()).containsAll(columns)) {
      throw new InvalidInputException(
          "partitions by "
              + columns
              + " cannot be overwritten dynamically: give a condition, as with REPLACE WHERE");
    }
    for (String column : columns) {
      DataType wanted = table.rowType.apply(column).dataType();
      DataType type = given.getFieldIndex(column).isEmpty() ? null : given.apply(column).dataType();
      if (!wanted.equals(type)
          && !(wanted instanceof IntegralType && type instanceof IntegralType)) {
        throw new InvalidInputException(
            "a dynamic overwrite of \"%s\" must give its partition column \"%s\" as %s"
                .formatted(table, column, wanted.sql()));
      }
    }
    return new Partitions(columns);
  }

  /** The rows of all the partitions that these tasks have met. */
  Where range(LakeTable table, StructType given, WriterCommitMessage[] shares) {
    var conditions = new Conditions(table.loaded);
    return Where.or(
        Stream.of(shares)
            .flatMap(it -> ((RowWriter.Share) it).partitions.stream())
            .distinct()
            .map(
                values ->
                    conditions
                        .convert(equalities(given, values))
                        .orElseThrow(
                            () ->
                                new InvalidInputException(
                                    "the partition " + values + " cannot be named")))
            .toArray(Where[]::new));
  }

  private Predicate[] equalities(StructType given, List<Object> values) {
    var all = new Predicate[columns.size()];
    for (int at = 0; at < all.length; at++) {
      var value = new LiteralValue<>(values.get(at), given.apply(columns.get(at)).dataType());
      all[at] = new Predicate("<=>", new Expression[] {Definitions.column(columns.get(at)), value});
    }
    return all;
  }

  Collector collector(StructType row) {
    return new Collector(
        row.fields(), columns.stream().mapToInt(row::fieldIndex).toArray(), new HashSet<>());
  }

  record Collector(StructField[] fields, int[] places, Set<List<Object>> found) {
    void add(InternalRow row) {
      if (places.length > 0 || found.isEmpty()) {
        var values = new ArrayList<Object>(places.length);
        for (int at : places) {
          values.add(
              row.isNullAt(at) ? null : InternalRow.copyValue(row.get(at, fields[at].dataType())));
        }
        found.add(values);
      }
    }
  }
}
