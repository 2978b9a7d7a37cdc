package dev.ledgerline;

/**
 * A named writer has been shut out, has saved a later batch, or has other offsets than the commit
 * expects. No retry of that commit can succeed.
 */
public class FencedException extends ConflictException {
  private static final long serialVersionUID = 1L;

  FencedException(String message, String table, long version, String reason) {
    super(message, table, version, reason);
  }
}
