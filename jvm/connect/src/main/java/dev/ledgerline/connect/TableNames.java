package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Finds a task's tables. When one loses its name, it allows some time for another to take it. */
final class TableNames {
  private static final Duration LONGEST_GAP = Duration.ofSeconds(30);

  private final Lake lake;
  private final Set<String> found = new HashSet<>();
  private final Map<String, Long> missedAtNanos = new HashMap<>();

  TableNames(Lake lake) {
    this.lake = lake;
  }

  Table find(String name) {
    try {
      Table table = lake.table(name);
      found.add(name);
      missedAtNanos.remove(name);
      return table;
    } catch (NotFoundException error) {
      long since = missedAtNanos.computeIfAbsent(name, it -> System.nanoTime());
      if (!found.contains(name) || System.nanoTime() - since > LONGEST_GAP.toNanos()) {
        throw error;
      }
      throw new TableBuffer.ReadAgainException("no table has the name \"" + name + "\" now", error);
    }
  }
}
