package dev.ledgerline.connect;

import static dev.ledgerline.connect.Written.UNKNOWN;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;

/**
 * Finds the numbers that {@code JsonConverter} has changed. It narrows each to the type in its
 * schema. With no schema it makes a double of a fraction, and keeps the low 64 bits of an integer.
 * It also finds the values that lack their schema's type, of which the converter makes false, null
 * or another list.
 */
final class JsonNumbers {
  /** No two numbers of so many digits give the same double. */
  private static final MathContext SURE_DIGITS = new MathContext(15);

  /**
   * Stands for a number that has lost digits.
   *
   * @param rounded its value for a float column, or null if it was more than rounded
   */
  record Changed(Double rounded) {}

  private final Set<JsonNode> changedOriginals = new HashSet<>();

  /** Each value that a changed number may have become, and whether it was only rounded. */
  private final Map<Object, Boolean> suspects = new HashMap<>();

  /** The doubles that have kept all of more than 15 digits. */
  private final Map<Double, BigDecimal> intact = new HashMap<>();

  /** What the converter may have made of each value that lacks its schema's type. */
  private final Map<JsonNode, Predicate<Object>> mistyped = new HashMap<>();

  private JsonNumbers() {}

  /** The number that a double was written as, if that had no more than 15 digits. */
  static BigDecimal asWritten(double value) {
    return new BigDecimal(value, SURE_DIGITS);
  }

  /**
   * A key or a value with {@link Changed} for each number that its original has otherwise.
   *
   * @param isTransformed whether a number may have moved, so that only its value can tell it
   */
  static Object mark(Object converted, Written written, boolean isTransformed) {
    var numbers = new JsonNumbers();
    numbers.search(written);
    return numbers.suspects.isEmpty() && numbers.intact.isEmpty() && numbers.mistyped.isEmpty()
        ? converted
        : numbers.replace(converted, isTransformed ? UNKNOWN : written.payload());
  }

  private void search(Written written) {
    JsonNode node = written.payload();
    if (node.isNull() || node.isMissingNode()) {
      return;
    }
    switch (written.schema().path("type").asText()) {
      case "int8" -> compare(node, (byte) node.intValue());
      case "int16" -> compare(node, (short) node.intValue());
      case "int32" -> compare(node, node.intValue());
      case "int64" -> compare(node, node.longValue());
      case "float" -> compare(node, node.floatValue());
      case "double" -> compare(node, node.doubleValue());
      case "boolean" -> expect(node, node.isBoolean(), Boolean.FALSE::equals);
      case "string" -> expect(node, node.isTextual(), Objects::isNull);
      case "bytes" -> {
        boolean isDecimal = written.schema().path("name").asText().equals(Decimal.LOGICAL_NAME);
        expect(node, node.isTextual() || isDecimal, Objects::isNull);
      }
      case "array" -> {
        expect(node, node.isArray(), Collection.class::isInstance);
        written.parts().forEach(this::search);
      }
      case "" -> {
        if (node.isIntegralNumber()) {
          compare(node, node.longValue());
        } else if (node.isNumber()) {
          compare(node, node.doubleValue());
        } else {
          node.forEach(it -> search(new Written(UNKNOWN, it)));
        }
      }
      default -> written.parts().forEach(this::search);
    }
  }

  private void expect(JsonNode written, boolean hasType, Predicate<Object> outcome) {
    if (!hasType) {
      mistyped.merge(written, outcome, Predicate::or);
    }
  }

  private void compare(JsonNode written, Number converted) {
    if (!written.isNumber() || !Double.isFinite(converted.doubleValue())) {
      suspect(written, converted, false);
      return;
    }
    BigDecimal kept =
        converted instanceof Double near ? shortest(near) : new BigDecimal(converted.toString());
    if (kept.compareTo(written.decimalValue()) != 0) {
      suspect(written, converted, converted instanceof Double || converted instanceof Float);
    } else if (converted instanceof Double near && kept.precision() > SURE_DIGITS.getPrecision()) {
      intact.put(near, kept);
    }
  }

  private static BigDecimal shortest(double value) {
    BigDecimal found = asWritten(value);
    for (int digits = SURE_DIGITS.getPrecision() + 1; found.doubleValue() != value; digits++) {
      found = new BigDecimal(value, new MathContext(digits));
    }
    return found;
  }

  /** Notes a changed number in each type to which a transform may have cast it. */
  private void suspect(JsonNode written, Number to, boolean isRounded) {
    changedOriginals.add(written);
    var casts = new ArrayList<Object>(List.of(to.toString(), to.doubleValue(), to.floatValue()));
    if (!isRounded || to.doubleValue() == to.longValue()) {
      casts.addAll(List.of(to.longValue(), to.intValue(), to.shortValue(), to.byteValue()));
      casts.add(new Date(to.longValue()));
    }
    casts.forEach(it -> suspects.merge(it, isRounded, Boolean::logicalAnd));
  }

  private Object replace(Object value, JsonNode source) {
    for (var it : mistyped.entrySet()) {
      if ((source.isMissingNode() || source.equals(it.getKey())) && it.getValue().test(value)) {
        throw new DataException("a value lacks the type that the record's own schema gives it");
      }
    }
    if (value instanceof Struct) {
      return replace(Cells.members("a struct", value), source);
    } else if (value instanceof Map<?, ?> map) {
      var replaced = new LinkedHashMap<Object, Object>();
      for (var it : map.entrySet()) {
        JsonNode member = source.path(String.valueOf(it.getKey()));
        Object key = member.isMissingNode() ? replace(it.getKey(), UNKNOWN) : it.getKey();
        replaced.put(key, replace(it.getValue(), member));
      }
      return replaced;
    } else if (value instanceof Collection<?> items) {
      var replaced = new ArrayList<Object>();
      items.forEach(it -> replaced.add(replace(it, source.path(replaced.size()))));
      return replaced;
    }
    Boolean isRounded = suspects.get(value);
    if (isRounded != null && (source.isMissingNode() || changedOriginals.contains(source))) {
      return new Changed(isRounded && value instanceof Number it ? it.doubleValue() : null);
    }
    return intact.containsKey(value) ? intact.get(value) : value;
  }
}
