package dev.ledgerline;

import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How to reach a lake. Each option is a name and a text, so connectors take the same ones.
 *
 * <ul>
 *   <li>{@code create}: whether to start a lake where there is none.
 *   <li>{@code storage.NAME}: a credential or an endpoint, such as {@code storage.aws_region}.
 *   <li>{@code via}: {@code auto}, {@code relay}, {@code inbox} or {@code direct}.
 *   <li>{@code timeout}: how many seconds a commit may take.
 *   <li>{@code hedge}: whether to send a second copy of a slow request.
 *   <li>{@code allow-imports}: the prefixes in which imported files may be read, parted by commas.
 * </ul>
 */
public final class LakeOptions implements Serializable {
  /** The environment gives the credentials, and there must be a lake already. */
  public static final LakeOptions DEFAULT = new LakeOptions(Map.of());

  private static final long serialVersionUID = 1L;
  private static final String STORAGE = "storage.";
  private final TreeMap<String, String> options;

  private LakeOptions(Map<String, String> options) {
    this.options = new TreeMap<>(Map.copyOf(options));
    given();
  }

  /** These options. It fails if one is unknown. */
  public static LakeOptions of(Map<String, String> options) {
    return new LakeOptions(options);
  }

  /** The same, and one more. */
  public LakeOptions with(String name, String value) {
    var more = new HashMap<>(options);
    more.put(name, value);
    return new LakeOptions(more);
  }

  Object given() {
    var storage = new HashMap<String, String>();
    var given = new HashMap<String, Object>(Map.of("storage_options", storage));
    options.forEach(
        (name, value) -> {
          if (name.startsWith(STORAGE)) {
            storage.put(name.substring(STORAGE.length()), value);
          } else {
            given.put(name.replace('-', '_'), parse(name, value));
          }
        });
    return given;
  }

  private static Object parse(String name, String value) {
    return switch (name) {
      case "create", "hedge" ->
          Boolean.valueOf(require(name, value, "(?i)true|false", "true or false"));
      case "via" -> value;
      case "timeout" ->
          Values.span(
              Duration.parse(
                  "PT"
                      + require(name, value, "\\d{1,9}(\\.\\d{1,9})?", "a number of seconds")
                      + "S"));
      case "allow-imports" ->
          Stream.of(value.split(",")).map(String::strip).filter(it -> !it.isEmpty()).toList();
      default ->
          throw new InvalidInputException(
              "there is no option "
                  + name
                  + ": a lake takes create, via, timeout, hedge, "
                  + "allow-imports and storage.NAME");
    };
  }

  private static String require(String name, String value, String pattern, String wanted) {
    if (!value.matches(pattern)) {
      throw new InvalidInputException(name + " must be " + wanted + ", not " + value);
    }
    return value;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LakeOptions it && options.equals(it.options);
  }

  @Override
  public int hashCode() {
    return options.hashCode();
  }

  /** Leaves out the values, which may be secrets. */
  @Override
  public String toString() {
    return "LakeOptions" + options.keySet();
  }
}
