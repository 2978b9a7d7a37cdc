package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;

/** Spans of time in a table's settings, which mean the same in every engine. */
public final class Spans {
  private Spans() {}

  /** Reads one such as {@code 90d}, as the lake's SQL does. It fails if a number has no unit. */
  public static Duration parse(String text) {
    JsonNode span =
        new Call("table", "parse_span").with("text", requireNonNull(text, "text")).run();
    return Duration.ofSeconds(Values.count(span.get("secs")), span.get("nanos").asLong());
  }
}
