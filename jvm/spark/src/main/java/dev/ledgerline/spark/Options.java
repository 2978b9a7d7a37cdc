package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Token;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The options of a read or a write. SQL has no place for some, so the session may give those. */
record Options(CaseInsensitiveStringMap given) {
  static final String IN_SESSION = "spark.ledgerline.";

  Optional<String> text(String name) {
    return Optional.ofNullable(given.get(name));
  }

  Optional<Long> count(String name) {
    if (text(name).filter(it -> !it.matches("\\d{1,18}")).isPresent()) {
      throw new InvalidInputException(name + " must be a whole number, not " + given.get(name));
    }
    return text(name).map(Long::valueOf);
  }

  /** One of some words, of which the first is the default. */
  String choice(String name, String... words) {
    String chosen =
        text(name).orElseGet(() -> SQLConf.get().getConfString(IN_SESSION + name, words[0]));
    if (!List.of(words).contains(chosen)) {
      throw new InvalidInputException(
          name + " must be one of " + List.of(words) + ", not " + chosen);
    }
    return chosen;
  }

  /** The names of the options by which Spark itself loads a table of the past. */
  static Stream<String> timeTravel() {
    return Stream.of(SQLConf.TIME_TRAVEL_VERSION_KEY(), SQLConf.TIME_TRAVEL_TIMESTAMP_KEY())
        .map(it -> SQLConf.get().getConf(it));
  }

  /** Whether an overwrite is to replace only the partitions that it has rows for, if it says. */
  Optional<Boolean> isDynamic() {
    return text("partitionOverwriteMode")
        .map(
            mode ->
                switch (mode.toLowerCase(Locale.ROOT)) {
                  case "dynamic" -> true;
                  case "static" -> false;
                  default ->
                      throw new InvalidInputException(
                          "partitionOverwriteMode must be static or dynamic, not " + mode);
                });
  }

  boolean yields() {
    return choice("onConflict", "refuse", "yield").equals("yield");
  }

  /** Null unless the write names its writer. */
  Token token() {
    if (text("writer").isPresent() != count("sequence").isPresent()) {
      throw new InvalidInputException("give the options writer and sequence together");
    }
    return text("writer").map(it -> new Token(it, 0, count("sequence").orElseThrow())).orElse(null);
  }
}
