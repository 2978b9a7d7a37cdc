package dev.ledgerline;

import java.util.Map;

/** One version of each of several tables. A transaction is in all of them or in none. */
public final class Snapshot implements AutoCloseable {
  private final Map<String, TableView> tables;

  Snapshot(Lake lake, Call call) {
    tables = Values.map(call.with("lake", lake.handle).run(), it -> new TableView(it, lake.handle));
  }

  /** Its tables, by name. */
  public Map<String, TableView> tables() {
    return tables;
  }

  /** One of its tables. */
  public TableView table(String name) {
    if (!tables.containsKey(name)) {
      throw new NotFoundException("this snapshot holds no table named \"" + name + "\"");
    }
    return tables.get(name);
  }

  @Override
  public void close() {
    tables.values().forEach(TableView::close);
  }
}
