package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.expressions.Expression;
import org.apache.spark.sql.connector.expressions.Literal;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.TimeType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.unsafe.types.UTF8String;

/** Spark's predicates as the core's. One that might mean something else there is left to Spark. */
final class Conditions {
  static final String UUID_TEXT = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";

  private final TableView view;

  Conditions(TableView view) {
    this.view = view;
  }

  /** The condition that all of these hold. */
  Optional<Where> convert(Predicate... predicates) {
    try {
      Where all = Where.and(each(Stream.of(predicates)));
      // A query joins its scans' conditions, which nests them one deeper.
      view.scan().where(Where.or(all)).schema();
      return Optional.of(all);
    } catch (InvalidInputException | NotFoundException unfit) {
      return Optional.empty();
    }
  }

  private Where[] each(Stream<Expression> parts) {
    return parts.map(this::where).toArray(Where[]::new);
  }

  /** The operands of a chain of one operator, which Spark nests deeper than the core allows. */
  private static Stream<Expression> operands(String operator, Expression chain) {
    return chain instanceof Predicate it && it.name().equals(operator)
        ? Stream.of(it.children()).flatMap(part -> operands(operator, part))
        : Stream.of(chain);
  }

  private Where where(Expression expression) {
    Expression[] parts = expression.children();
    String name = expression instanceof Predicate it ? it.name() : "";
    return switch (name) {
      case "ALWAYS_TRUE", "AND" -> Where.and(each(operands(name, expression)));
      case "ALWAYS_FALSE", "OR" -> Where.or(each(operands(name, expression)));
      case "NOT" -> Where.not(where(parts[0]));
      default -> comparison(name, parts);
    };
  }

  private Where comparison(String name, Expression[] parts) {
    if (!(parts.length > 0
        && parts[0] instanceof NamedReference reference
        && reference.fieldNames().length == 1
        && !reference.fieldNames()[0].equals(LakeTable.ROW_ID))) {
      throw new InvalidInputException("this is no plain column");
    }
    String column = reference.fieldNames()[0];
    boolean isUuid =
        view.schema().getFields().stream()
            .anyMatch(it -> it.getName().equals(column) && SparkTypes.isUuid(it));
    List<Object> values = Stream.of(parts).skip(1).map(it -> constant(it, isUuid)).toList();
    return switch (name) {
      case "IS_NULL" -> Where.isNull(column);
      case "IS_NOT_NULL" -> Where.not(Where.isNull(column));
      case "=", "IN" -> Where.in(column, values);
      case "<>" -> Where.not(Where.in(column, values));
      case "<=>" -> same(column, values.get(0));
      case "<" -> Where.less(column, values.get(0));
      case "<=" -> Where.lessOrEqual(column, values.get(0));
      case ">" -> Where.greater(column, values.get(0));
      case ">=" -> Where.greaterOrEqual(column, values.get(0));
      case "STARTS_WITH" -> Where.startsWith(column, text(values.get(0)));
      default -> throw new InvalidInputException("the core lacks " + name);
    };
  }

  private static Where same(String column, Object value) {
    Where isNull = Where.isNull(column);
    return value == null ? isNull : Where.and(Where.not(isNull), Where.equal(column, value));
  }

  private static String text(Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw new InvalidInputException("this is no text");
  }

  private static Object constant(Expression expression, boolean isUuid) {
    if (!(expression instanceof Literal<?> literal)) {
      throw new InvalidInputException("this is no constant");
    }
    Object value = literal.value();
    DataType type = literal.dataType();
    if (value instanceof UTF8String text) {
      // Spark compares a UUID as text, so no other spelling of it may match.
      if (!text.isValid() || isUuid && !text.toString().matches(UUID_TEXT)) {
        throw new InvalidInputException("the core would read this text otherwise");
      }
      return text.toString();
    } else if (value instanceof Decimal decimal) {
      return decimal.toJavaBigDecimal();
    } else if (value instanceof Integer days && type instanceof DateType) {
      return LocalDate.ofEpochDay(days);
    } else if (value instanceof Long micros && type instanceof TimestampType) {
      return DateTimeUtils.microsToInstant(micros);
    } else if (value instanceof Long micros && type instanceof TimestampNTZType) {
      return DateTimeUtils.microsToLocalDateTime(micros);
    } else if (value instanceof Long micros && type instanceof DayTimeIntervalType) {
      return Duration.of(micros, ChronoUnit.MICROS);
    } else if (value instanceof Long nanos && type instanceof TimeType) {
      return LocalTime.ofNanoOfDay(nanos);
    }
    return value;
  }
}
