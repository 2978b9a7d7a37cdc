package dev.ledgerline;

import java.util.Map;

/** Writes to several tables that are saved together or not at all. Closing it first is an abort. */
public final class Transaction implements AutoCloseable {
  private final Lake lake;
  private final Handle handle;

  Transaction(Lake lake, Handle handle) {
    this.lake = lake;
    this.handle = handle;
  }

  /** A table within the transaction. */
  public TransactionTable table(String name) {
    Call find = new Call("lake", "table_within").with("transaction", handle).with("name", name);
    return join(new Table(lake, find.run().asLong(), name));
  }

  /** The same for a table that is open already. It keeps that handle's token. Makes no request. */
  public TransactionTable join(Table table) {
    return new TransactionTable(table.table.within(handle));
  }

  /** Saves every write or none, and ends the transaction either way. Gives each table's commit. */
  public Map<String, Commit> commit() {
    try (handle) {
      return Values.map(new Call("lake", "commit").with("transaction", handle).run(), Commit::of);
    }
  }

  @Override
  public void close() {
    handle.close();
  }
}
