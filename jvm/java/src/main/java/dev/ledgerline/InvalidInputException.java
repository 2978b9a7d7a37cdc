package dev.ledgerline;

/** Fix the call, the address or the credentials. */
public class InvalidInputException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  /** Makes one with this message. */
  public InvalidInputException(String message) {
    super(message);
  }
}
