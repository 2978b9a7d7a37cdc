package dev.ledgerline;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.stream.Stream;

/** Which concurrent commits refuse a write. */
public enum Isolation {
  /** Those that changed the same rows or keys. */
  WRITE_SERIALIZABLE,
  /** Also those that added or removed rows in what it read. */
  SERIALIZABLE;

  /** The one that is written so, such as {@code write-serializable}. */
  public static Isolation of(String text) {
    return Stream.of(values())
        .filter(it -> it.toString().equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "isolation must be write-serializable or serializable, not " + text));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
