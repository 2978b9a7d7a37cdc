package dev.ledgerline;

/** A version's retention or a write's grace period is over. */
public class ExpiredException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  ExpiredException(String message) {
    super(message);
  }
}
