package dev.ledgerline.flink;

import dev.ledgerline.Where;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.arrow.flatbuf.Bool;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Utf8;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.expressions.CallExpression;
import org.apache.flink.table.expressions.FieldReferenceExpression;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.expressions.ValueLiteralExpression;
import org.apache.flink.table.functions.BuiltInFunctionDefinitions;
import org.apache.flink.table.functions.FunctionDefinition;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;

/** Flink's conditions on a table's columns as the core's, where the two mean just the same. */
record Filters(Schema columns) {
  private static final Map<FunctionDefinition, Comparison> COMPARISONS =
      Map.of(
          BuiltInFunctionDefinitions.EQUALS, new Comparison(Where::equal, Where::equal),
          BuiltInFunctionDefinitions.NOT_EQUALS, new Comparison(Filters::differs, Filters::differs),
          BuiltInFunctionDefinitions.LESS_THAN, new Comparison(Where::less, Where::greater),
          BuiltInFunctionDefinitions.GREATER_THAN, new Comparison(Where::greater, Where::less),
          BuiltInFunctionDefinitions.LESS_THAN_OR_EQUAL,
              new Comparison(Where::lessOrEqual, Where::greaterOrEqual),
          BuiltInFunctionDefinitions.GREATER_THAN_OR_EQUAL,
              new Comparison(Where::greaterOrEqual, Where::lessOrEqual));

  private record Comparison(
      BiFunction<String, Object, Where> columnFirst,
      BiFunction<String, Object, Where> constantFirst) {}

  private static Where differs(String column, Object value) {
    return Where.not(Where.equal(column, value));
  }

  /** Null if it has no translation. */
  Where translate(ResolvedExpression condition) {
    if (condition instanceof FieldReferenceExpression column) {
      return Where.equal(column.getName(), true);
    }
    if (!(condition instanceof CallExpression call)) {
      return null;
    }
    FunctionDefinition function = call.getFunctionDefinition();
    List<ResolvedExpression> parts = call.getResolvedChildren();
    if (COMPARISONS.containsKey(function)) {
      return parts.get(0) instanceof ValueLiteralExpression
          ? compare(parts.get(1), parts.get(0), COMPARISONS.get(function).constantFirst)
          : compare(parts.get(0), parts.get(1), COMPARISONS.get(function).columnFirst);
    } else if (function == BuiltInFunctionDefinitions.LIKE && parts.size() == 2) {
      return compare(parts.get(0), parts.get(1), Filters::like);
    } else if (function == BuiltInFunctionDefinitions.AND) {
      return combine(parts, Where::and);
    } else if (function == BuiltInFunctionDefinitions.OR) {
      return combine(parts, Where::or);
    } else if (function == BuiltInFunctionDefinitions.NOT) {
      return combine(parts, all -> Where.not(all[0]));
    } else if (parts.size() == 1 && parts.get(0) instanceof FieldReferenceExpression column) {
      Where isNull = Where.isNull(column.getName());
      return function == BuiltInFunctionDefinitions.IS_NULL
          ? isNull
          : function == BuiltInFunctionDefinitions.IS_NOT_NULL ? Where.not(isNull) : null;
    }
    return null;
  }

  private Where combine(List<ResolvedExpression> parts, Function<Where[], Where> how) {
    Where[] all = parts.stream().map(this::translate).toArray(Where[]::new);
    return Arrays.asList(all).contains(null) ? null : how.apply(all);
  }

  private static Where like(String column, Object pattern) {
    return pattern instanceof String text && text.matches("[^%_\\\\]*%")
        ? Where.startsWith(column, text.substring(0, text.length() - 1))
        : null;
  }

  private Where compare(
      ResolvedExpression left, ResolvedExpression right, BiFunction<String, Object, Where> how) {
    if (!(left instanceof FieldReferenceExpression column
        && right instanceof ValueLiteralExpression constant)) {
      return null;
    }
    // Flink orders NaN otherwise, and compares UUIDs as text, so neither is here.
    ArrowType type = columns.findField(column.getName()).getType();
    LogicalType given = constant.getOutputDataType().getLogicalType();
    boolean isAlike =
        switch (type.getTypeID()) {
          case Int, Decimal -> given.is(LogicalTypeFamily.EXACT_NUMERIC);
          case Utf8 -> given.is(LogicalTypeFamily.CHARACTER_STRING);
          case Bool, Date, Timestamp ->
              given.is(column.getOutputDataType().getLogicalType().getTypeRoot());
          default -> false;
        };
    return isAlike
        ? constant
            .getValueAs(given.getDefaultConversion())
            .map(it -> how.apply(column.getName(), it))
            .orElse(null)
        : null;
  }
}
