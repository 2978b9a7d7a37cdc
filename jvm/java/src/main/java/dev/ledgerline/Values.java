package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;

/** Plain values, in the forms in which they cross to the native half and back. */
final class Values {
  private Values() {}

  static Object span(Duration span) {
    if (span != null && span.isNegative()) {
      throw new InvalidInputException("a span of time cannot be negative: " + span);
    }
    return span == null ? null : Map.of("secs", span.getSeconds(), "nanos", span.getNano());
  }

  static Duration seconds(JsonNode seconds) {
    return Duration.ofMillis(Math.round(seconds.asDouble() * 1000));
  }

  static long micros(Instant time) {
    return Math.addExact(
        Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1000);
  }

  static Instant time(JsonNode micros) {
    return Instant.EPOCH.plus(micros.asLong(), ChronoUnit.MICROS);
  }

  static byte[] bytes(JsonNode text) {
    return Base64.getDecoder().decode(text.asText());
  }

  /** Rust's counts are unsigned, and one that another program chose may not fit. */
  static long count(JsonNode number) {
    return number.bigIntegerValue().longValueExact();
  }

  static OptionalLong optional(JsonNode number) {
    return number.isNull() ? OptionalLong.empty() : OptionalLong.of(count(number));
  }

  static <T> List<T> list(JsonNode array, Function<JsonNode, T> convert) {
    var list = new ArrayList<T>();
    array.forEach(item -> list.add(convert.apply(item)));
    return Collections.unmodifiableList(list);
  }

  static <T> Map<String, T> map(JsonNode object, Function<JsonNode, T> convert) {
    var map = new TreeMap<String, T>();
    object.properties().forEach(it -> map.put(it.getKey(), convert.apply(it.getValue())));
    return Collections.unmodifiableMap(map);
  }
}
