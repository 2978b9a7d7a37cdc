package dev.ledgerline;

/** Another commit came first. Redo the work. */
public class ConflictException extends LedgerlineException {
  private static final long serialVersionUID = 1L;
  private final String table;
  private final long version;
  private final String reason;

  ConflictException(String message, String table, long version, String reason) {
    super(message);
    this.table = table;
    this.version = version;
    this.reason = reason;
  }

  /** The table's name. */
  public String table() {
    return table;
  }

  /** The commit that won. */
  public long version() {
    return version;
  }

  /** What the two disagree on, such as {@code same_key}. */
  public String reason() {
    return reason;
  }
}
