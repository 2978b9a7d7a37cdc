package dev.ledgerline.flink;

import dev.ledgerline.ConflictException;
import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import dev.ledgerline.LedgerlineException;
import dev.ledgerline.NotFoundException;
import java.io.Serializable;
import java.util.List;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.util.FlinkRuntimeException;

/**
 * A table that a job makes, and that gets its name only once it has its rows. The job's target is a
 * table that is reserved under a name of its own. Each step may be repeated after a failure.
 *
 * @param replaces whether the table that has the name then is dropped
 * @param awaitsEnd whether it waits for all its rows. That of an endless query waits for its first
 */
record NewTable(String name, boolean replaces, boolean awaitsEnd) implements Serializable {
  void create(Target target) {
    try (Lake lake = target.open()) {
      try {
        target.destination().table(lake).version();
      } catch (NotFoundException missing) {
        target.destination().create(lake, List.of());
      }
    }
  }

  /** If its query has {@code read} the old table, that must still be as at this version. */
  void takeName(Target target, OwnRead read, long version) {
    String interim = target.destination().name();
    try (Lake lake = target.open()) {
      List<String> names = lake.tables();
      if (names.contains(interim)) {
        if (read != null && names.contains(name)) {
          dropAsRead(lake, read.table(), version, interim);
        } else if (replaces && names.contains(name)) {
          lake.dropTable(name);
        }
        lake.renameTable(interim, name);
      } else {
        // This fails if an earlier attempt was refused, and has dropped the new rows.
        target.destination().table(lake).version();
      }
    } catch (LedgerlineException error) {
      throw new FlinkRuntimeException(
          "the new rows are saved in \""
              + interim
              + "\", which could not be renamed to \""
              + name
              + "\"",
          error);
    }
  }

  private void dropAsRead(Lake lake, Destination old, long version, String interim) {
    String problem = "\"" + name + "\" is no longer the table that this job has read: run it again";
    try {
      if (lake.table(name).id() == old.id()) {
        old.table(lake).dropIfUnchanged(version);
        return;
      }
    } catch (ConflictException conflict) {
      problem = OwnRead.explain(conflict);
    }
    lake.dropTable(interim);
    throw new SuppressRestartsException(new FlinkRuntimeException(problem));
  }
}
