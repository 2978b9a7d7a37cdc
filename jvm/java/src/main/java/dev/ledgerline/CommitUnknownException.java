package dev.ledgerline;

/** The commit may or may not be saved. Ask {@link Lake#resolve}. */
public class CommitUnknownException extends LedgerlineException {
  private static final long serialVersionUID = 1L;
  private final String commitId;

  CommitUnknownException(String message, String commitId) {
    super(message);
    this.commitId = commitId;
  }

  /** The id to resolve. */
  public String commitId() {
    return commitId;
  }
}
