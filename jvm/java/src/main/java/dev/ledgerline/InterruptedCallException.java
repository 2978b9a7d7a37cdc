package dev.ledgerline;

/** The thread was interrupted, and nothing was saved. Its interrupt flag is still set. */
public class InterruptedCallException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  InterruptedCallException(String message) {
    super(message);
  }
}
