package dev.ledgerline;

/** The lake needs a later release, or the bucket lacks put-if-absent. */
public class UnsupportedException extends InvalidInputException {
  private static final long serialVersionUID = 1L;

  UnsupportedException(String message) {
    super(message);
  }
}
