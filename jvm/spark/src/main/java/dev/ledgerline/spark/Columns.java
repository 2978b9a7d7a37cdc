package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;

/** Refuses the columns in Spark's DDL that would mean something else in a lake. */
final class Columns {
  private Columns() {}

  static void checkDeclared(StructType columns) {
    Stream.of(columns.fields()).forEach(it -> checkType(it.dataType()));
  }

  static void checkChanges(StructType columns, TableChange... changes) {
    var names = new HashSet<>(List.of(columns.fieldNames()));
    for (TableChange change : changes) {
      if (change instanceof TableChange.AddColumn add) {
        if (add.defaultValue() != null) {
          throw Definitions.lacks("default values");
        }
        String[] path = add.fieldNames();
        checkType(add.dataType());
        checkPath(names, Arrays.copyOf(path, path.length - 1));
        names.add(path[0]);
      } else if (change instanceof TableChange.ColumnChange other) {
        checkPath(names, other.fieldNames());
      }
      if (change instanceof TableChange.UpdateColumnType widen) {
        checkType(widen.newDataType());
      } else if (change instanceof TableChange.DeleteColumn drop && drop.fieldNames().length == 1) {
        names.remove(drop.fieldNames()[0]);
      }
    }
  }

  private static void checkType(DataType type) {
    if (CharVarcharUtils.hasCharVarchar(type) && !SQLConf.get().charVarcharAsString()) {
      throw Definitions.lacks(
          "limit on the length of a text, as in %s: use STRING, or set %s"
              .formatted(type.sql(), SQLConf.LEGACY_CHAR_VARCHAR_AS_STRING().key()));
    }
  }

  /**
   * The core joins a path by dots. It takes the longest start that names a column, and parts the
   * rest at each dot.
   */
  private static void checkPath(Set<String> columns, String[] path) {
    for (int at = 0; at < path.length; at++) {
      boolean isColumn = columns.contains(String.join(".", Arrays.copyOf(path, at + 1)));
      boolean hasDot = path[at].contains(".");
      if (at == 0 ? hasDot && !isColumn : hasDot || isColumn) {
        throw new InvalidInputException(
            QuotingUtils.quoted(path)
                + " is ambiguous, since a column or a field has a dot in its name");
      }
    }
  }
}
