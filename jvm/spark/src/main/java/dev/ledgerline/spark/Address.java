package dev.ledgerline.spark;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** How to reach a lake. Each JVM keeps one handle for it, since Spark never closes a catalog. */
record Address(String uri, LakeOptions options) implements Serializable {
  private static final Map<Address, Lake> OPEN = new ConcurrentHashMap<>();

  static Address of(String catalog, Map<String, String> settings) {
    var options = new HashMap<>(settings);
    String uri = options.remove("uri");
    if (uri == null) {
      throw new InvalidInputException("set spark.sql.catalog." + catalog + ".uri to the lake's");
    }
    return new Address(uri, LakeOptions.of(options));
  }

  Lake lake() {
    return OPEN.computeIfAbsent(this, it -> Lake.open(uri, options));
  }
}
