package dev.ledgerline;

/**
 * A call failed. Only after {@link CommitUnknownException} or {@link IndeterminateException} may it
 * have changed anything.
 */
public class LedgerlineException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  LedgerlineException(String message) {
    super(message);
  }
}
