package dev.ledgerline.flink;

import dev.ledgerline.ConflictException;
import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import java.io.Serializable;
import java.util.List;

/**
 * A query's scans of the table that it writes or replaces. Its rows must undo no write that came
 * after its {@link JobSnapshot}.
 */
record OwnRead(List<Reading> scans) implements Serializable {
  /** Null if it has none. */
  static OwnRead of(Upstream query, String address, String table) {
    List<Reading> scans =
        query
            .readings()
            .filter(it -> it.scans() != null && it.target().address().equals(address))
            .filter(it -> it.target().destination().name().equals(table))
            .toList();
    return scans.isEmpty() ? null : new OwnRead(scans);
  }

  /**
   * Fails if an endless query reads the latest rows of the table that it upserts. Its commits
   * cannot be checked, since they would conflict with each other.
   */
  static void refuseInEndless(Upstream query, Target written) {
    if (query
        .readings()
        .anyMatch(it -> it.readsLatest() && it.target().id().equals(written.id()))) {
      throw new InvalidInputException(
          "this query never ends, and both reads and writes \""
              + written.destination().name()
              + "\", so it could undo others' writes. Write to another table, have every source"
              + " end, or read a 'scan.version' without following it,"
              + " which is not checked for conflicts");
    }
  }

  Destination table() {
    return scans.get(0).target().destination();
  }

  static String explain(ConflictException conflict) {
    return "This job has read a table that it writes or that is serializable,"
        + " and conflicts with a write that it missed."
        + " These rows are not saved: run their query again, with no state ("
        + conflict.getMessage()
        + ")";
  }
}
