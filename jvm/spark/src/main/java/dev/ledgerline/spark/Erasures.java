package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Refuses an overwrite that leaves out a column in which the rows that it replaces have values. No
 * plan tells a job that means to clear a column from one that is older than the column.
 *
 * @param given the columns of its rows
 * @param leftOut those of them that Spark has filled with nulls
 */
record Erasures(StructType given, Set<String> leftOut) {
  /** A null range stands for all the rows. */
  void refuse(TableView view, Where range) {
    for (StructField column : SparkTypes.toSpark(view.schema().getFields(), List.of()).fields()) {
      if (!leftOut.contains(column.name()) && has(given, column)) {
        continue;
      }
      var values = view.scan().where(Where.not(Where.isNull(column.name())));
      if ((range == null ? values : values.where(range)).count() > 0) {
        throw new InvalidInputException(
            ("this overwrite of \"%1$s\" leaves out the column \"%2$s\", or a field of it, and "
                    + "would erase its values. Give that column, or NULL AS %2$s to clear it. If "
                    + "a frame or a view is older than the column, make that again")
                .formatted(view.destination().name(), column.name()));
      }
    }
  }

  /** Whether these columns include that one, with all its fields. */
  static boolean has(StructType given, StructField wanted) {
    return Stream.of(given.fields())
        .anyMatch(it -> it.name().equals(wanted.name()) && has(it.dataType(), wanted.dataType()));
  }

  private static boolean has(DataType given, DataType wanted) {
    if (given instanceof StructType fields && wanted instanceof StructType all) {
      return Stream.of(all.fields()).allMatch(it -> has(fields, it));
    } else if (given instanceof ArrayType items && wanted instanceof ArrayType all) {
      return has(items.elementType(), all.elementType());
    } else if (given instanceof MapType map && wanted instanceof MapType all) {
      return has(map.keyType(), all.keyType()) && has(map.valueType(), all.valueType());
    }
    return true;
  }
}
