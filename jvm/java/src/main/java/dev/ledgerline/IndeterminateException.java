package dev.ledgerline;

/** The call may have taken effect, and there is no id to resolve. Look at the lake. */
public class IndeterminateException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  IndeterminateException(String message) {
    super(message);
  }
}
