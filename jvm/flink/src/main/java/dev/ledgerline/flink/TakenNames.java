package dev.ledgerline.flink;

import java.util.HashMap;
import java.util.UUID;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.operations.CreateTableASOperation;

/**
 * Tells the sink of a {@code CREATE TABLE IF NOT EXISTS ... AS} that its table was there already.
 * Flink has the catalog create the table and describe it, and then plans a plain insert either way.
 */
final class TakenNames {
  /** The option that marks such a table. No hint can give it. */
  static final String MARK = "sink." + UUID.randomUUID();

  private final ThreadLocal<ObjectPath> taken = new ThreadLocal<>();

  /** Notes that this thread has created no table, since the name was in use. */
  void note(ObjectPath path) {
    if (Replacements.isRunning(CreateTableASOperation.class)) {
      taken.set(path);
    }
  }

  /** The definition, with the mark if it is the first that this thread asks for after that. */
  CatalogTable mark(ObjectPath path, CatalogTable table) {
    boolean isTaken = path.equals(taken.get());
    taken.remove();
    if (!isTaken) {
      return table;
    }
    var options = new HashMap<>(table.getOptions());
    options.put(MARK, "");
    return table.copy(options);
  }
}
