package dev.ledgerline.flink;

import java.util.List;
import java.util.Map;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.DefaultCatalogTable;

/** A table of a lake, which can tell its own options from the hints that Flink merges into them. */
final class StoredTable extends DefaultCatalogTable {
  private final Map<String, String> stored;

  StoredTable(Schema schema, Map<String, String> stored, Map<String, String> options) {
    super(schema, null, List.of(), options);
    this.stored = stored;
  }

  /** Fails if a hint lacks this prefix, since nothing would look at it. */
  void requireHintsOf(String prefix) {
    getOptions()
        .forEach(
            (name, value) -> {
              if (!name.startsWith(prefix) && !value.equals(stored.get(name))) {
                throw new ValidationException(
                    "the hint " + name + " would have no effect: those here begin with " + prefix);
              }
            });
  }

  @Override
  public CatalogBaseTable copy() {
    return copy(getOptions());
  }

  @Override
  public CatalogTable copy(Map<String, String> options) {
    return new StoredTable(getUnresolvedSchema(), stored, options);
  }
}
