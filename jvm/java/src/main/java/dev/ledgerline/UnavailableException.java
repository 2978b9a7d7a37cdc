package dev.ledgerline;

/** Nothing was saved. Try again. */
public class UnavailableException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  UnavailableException(String message) {
    super(message);
  }
}
