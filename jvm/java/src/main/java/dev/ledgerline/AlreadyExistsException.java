package dev.ledgerline;

/** The name is in use, or the staged rows are committed already. */
public class AlreadyExistsException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  AlreadyExistsException(String message) {
    super(message);
  }
}
