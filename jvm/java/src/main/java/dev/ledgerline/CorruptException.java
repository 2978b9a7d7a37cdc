package dev.ledgerline;

/** An object is damaged or missing. Restore it from a backup. */
public class CorruptException extends LedgerlineException {
  private static final long serialVersionUID = 1L;
  private final String key;

  CorruptException(String message, String key) {
    super(message);
    this.key = key;
  }

  /** The object. */
  public String key() {
    return key;
  }
}
