package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.connect.data.Struct;

/**
 * Finds the numbers that {@code JsonConverter} has changed. It makes a double of every fraction,
 * and keeps only the low 64 bits of an integer.
 */
final class JsonNumbers {
  private static final JsonFactory JSON = new JsonFactory();

  /** No two numbers of so many digits give the same double. */
  private static final MathContext SURE_DIGITS = new MathContext(15);

  /** Only a number with many digits or a long exponent can have changed. */
  private static final Pattern LONG_NUMBER = Pattern.compile("\\d([\\d.]{15}|[eE][-+]?\\d{3})");

  /**
   * Stands for a number that has lost digits.
   *
   * @param converted what the converter made of it
   */
  record Changed(Number converted) {}

  private JsonNumbers() {}

  /** The number that a double was written as, if that had no more than 15 digits. */
  static BigDecimal asWritten(double value) {
    return new BigDecimal(value, SURE_DIGITS);
  }

  /** A key or a value with {@link Changed} for each number that its original has otherwise. */
  static Object mark(Object converted, Object original) {
    Set<Number> changed = original instanceof byte[] bytes ? changedIn(bytes) : Set.of();
    return changed.isEmpty() ? converted : replace(converted, changed);
  }

  private static Set<Number> changedIn(byte[] original) {
    if (!LONG_NUMBER.matcher(new String(original, ISO_8859_1)).find()) {
      return Set.of();
    }
    var changed = new HashSet<Number>();
    try (JsonParser parser = JSON.createParser(original)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.VALUE_NUMBER_FLOAT) {
          BigDecimal written = parser.getDecimalValue();
          double near = written.doubleValue();
          if (Double.isInfinite(near) || asWritten(near).compareTo(written) != 0) {
            changed.add(near);
          }
        } else if (token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          changed.add(parser.getBigIntegerValue().longValue());
        }
      }
    } catch (IOException | NumberFormatException notJson) {
      return Set.of();
    }
    return changed;
  }

  /** It goes by value, since a transform may have moved a number to another field. */
  private static Object replace(Object value, Set<Number> changed) {
    if (value instanceof Struct) {
      return replace(Cells.members("a struct", value), changed);
    } else if (value instanceof Map<?, ?> map) {
      var replaced = new LinkedHashMap<Object, Object>();
      map.forEach((key, member) -> replaced.put(replace(key, changed), replace(member, changed)));
      return replaced;
    } else if (value instanceof Collection<?> items) {
      return items.stream().map(it -> replace(it, changed)).toList();
    }
    return value instanceof Number number && changed.contains(number) ? new Changed(number) : value;
  }
}
