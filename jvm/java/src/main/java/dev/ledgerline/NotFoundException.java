package dev.ledgerline;

/** There is no such lake, table, version, column or pin. */
public class NotFoundException extends LedgerlineException {
  private static final long serialVersionUID = 1L;

  NotFoundException(String message) {
    super(message);
  }
}
