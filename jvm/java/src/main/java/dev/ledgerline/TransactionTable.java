package dev.ledgerline;

import java.util.List;
import java.util.Map;

/**
 * A table within a transaction. Its writes mean what {@link Table}'s do. One that fails has no
 * effect.
 */
public final class TransactionTable {
  private final TableName table;

  TransactionTable(TableName table) {
    this.table = table;
  }

  /**
   * The table with the transaction's writes so far. The transaction now depends on that version.
   */
  public TableView view() {
    return TableView.open(table, null, null);
  }

  /** Adds rows. */
  public void append(Rows rows) {
    table.write("append", rows, null);
  }

  /** Writes rows in place of those with the same keys. */
  public void upsert(Rows rows) {
    table.write("upsert", rows, null);
  }

  /** Deletes the rows with these keys. */
  public void deleteKeys(Rows keys) {
    table.write("delete_keys", keys, null);
  }

  /** Upserts rows, and deletes the keys of those in which the column {@code deleted} is true. */
  public void apply(Rows rows, String deleted) {
    table.write("apply", rows, deleted);
  }

  /**
   * Says that its staged writes were worked out from these rows of its own. If it is serializable,
   * any later change of them refuses the transaction. It must be the first use of the table.
   */
  public void dependOn(TableView view, Where range) {
    table.call("edits", "depend_on").with("view", view.handle).with("range", range).run();
  }

  /** Takes staged writes in their order. */
  public void commit(List<Staged> staged) {
    table.commit(staged);
  }

  /**
   * Moves a writer's offsets with the transaction's rows. The commit throws {@link FencedException}
   * unless each stands where its move says, so no two commits save the rows after one offset.
   */
  public void moveOffsets(String writer, Map<String, Move> moves) {
    table
        .call("write", "move_offsets")
        .with("offsets", Map.of("writer", writer, "moves", moves))
        .run();
  }

  /** A handle whose writes make the whole transaction apply exactly once. */
  public TransactionTable once(Token token) {
    return new TransactionTable(table.once(token));
  }

  /** A handle whose changes by key are refused if any of their keys has changed after a version. */
  public TransactionTable since(long version) {
    return new TransactionTable(table.since(version));
  }
}
