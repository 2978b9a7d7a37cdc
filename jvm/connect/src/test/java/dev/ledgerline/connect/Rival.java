package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import dev.ledgerline.connect.TableBuffer.Step;
import java.util.List;
import java.util.Map;

/**
 * A writer that deletes row 0 at one step of a task's save, and puts it back once that is refused.
 * It runs in the task's own thread, so it wins every race that it enters.
 */
final class Rival {
  private final Lake lake;
  private final Table table;
  private final Step moment;
  private int deletesLeft;
  private boolean putsBack;
  private boolean owesRow;

  /** It writes the row, whose columns are {@code id} and {@code kg}. */
  Rival(Lake lake, Table table, Step moment) {
    this.lake = lake;
    this.table = table;
    this.moment = moment;
    write(false);
  }

  /** Has the row gone for each of the next saves, and back after each. */
  void deleteAndPutBack(int saves) {
    deletesLeft = saves;
    putsBack = true;
  }

  /** Has the row gone from the next save on. */
  void deleteForGood() {
    deletesLeft = 1;
    putsBack = false;
  }

  boolean isDone() {
    return deletesLeft == 0 && !owesRow;
  }

  void at(Step step) {
    if (step == moment && deletesLeft > 0) {
      deletesLeft--;
      write(true);
      owesRow = putsBack;
    } else if (step == Step.AFTER_REFUSAL && owesRow) {
      putBack();
    }
  }

  void putBack() {
    owesRow = false;
    write(false);
  }

  private void write(boolean deletes) {
    Columns columns = Columns.of(lake, table.destination());
    try (var transaction = lake.transaction()) {
      var change = new Change(columns, Map.of("id", 0L, "kg", 0L), deletes);
      Change.write(columns, List.of(change), transaction.join(table));
      transaction.commit();
    }
  }
}
