package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import java.io.Serializable;
import java.time.Instant;

/**
 * Where a source with no state begins: at a version, at a time, or else at the latest version.
 *
 * @param skipsRows whether it gives only the changes after that
 */
record Start(Long version, Instant time, boolean skipsRows) implements Serializable {
  static final Start LATEST = new Start(null, null, false);

  Start {
    if (version != null && version < 0) {
      throw new InvalidInputException("there is no version " + version + ": the first is 0");
    }
  }

  TableView view(Table table) {
    return version != null ? table.at(version) : time != null ? table.at(time) : table.latest();
  }
}
