package dev.ledgerline;

import java.util.List;

/**
 * A subscription has come to a version at which some columns' values go or come. Rebuild what you
 * keep of those columns from that version, and {@link Subscription#accept} it to go on.
 */
public final class ColumnsChangedException extends LedgerlineException {
  private static final long serialVersionUID = 1L;
  private final String table;
  private final long version;
  private final String[] columns;

  ColumnsChangedException(String message, String table, long version, List<String> columns) {
    super(message);
    this.table = table;
    this.version = version;
    this.columns = columns.toArray(String[]::new);
  }

  /** The table's name. */
  public String table() {
    return table;
  }

  /** The version, which has not been given yet. */
  public long version() {
    return version;
  }

  /** The columns' names, or the paths of fields within them. */
  public List<String> columns() {
    return List.of(columns);
  }

  /** What to tell the user of a job whose connector takes the accepted version in this option. */
  public String advice(String option) {
    return ("the column \"%s\" of \"%s\" is not as the job was planned for: version %d drops it, "
            + "brings it back or reuses its name. Leave it out and plan it again, or start the job "
            + "anew from that version. If the job keeps nothing of its values, set %s to %d")
        .formatted(columns[0], table, version, option, version);
  }
}
