package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Namespace;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.Identifier;

/** Spark's identifiers as a lake's names, in which dots join the levels. */
final class Names {
  private Names() {}

  /** Nothing if no namespace could have these levels. */
  static Optional<String> of(String[] levels) {
    if (levels.length == 0 || Stream.of(levels).anyMatch(it -> it.isEmpty() || it.contains("."))) {
      return Optional.empty();
    }
    boolean isDefault = levels.length == 1 && levels[0].equalsIgnoreCase(Namespace.DEFAULT);
    return Optional.of(isDefault ? Namespace.DEFAULT : String.join(".", levels));
  }

  /** In the default namespace, a name with dots is the lake's whole name. */
  static Optional<String> of(Identifier member) {
    String name = member.name();
    return of(member.namespace())
        .filter(it -> it.equals(Namespace.DEFAULT) || !name.contains("."))
        .map(it -> it.equals(Namespace.DEFAULT) ? name : it + "." + name);
  }

  static String require(Identifier member) {
    return of(member).orElseThrow(() -> invalid(member.toString()));
  }

  static InvalidInputException invalid(String name) {
    return new InvalidInputException(
        "no level of a lake's name may be empty or have a dot: " + name);
  }
}
