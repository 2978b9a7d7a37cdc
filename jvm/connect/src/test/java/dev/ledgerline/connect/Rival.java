package dev.ledgerline.connect;

import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * A writer that deletes row 0 after a task has judged its records, and puts it back before the task
 * judges them again. It runs in the task's own thread, so it wins every race that it enters.
 *
 * <p>A task waits for its reports just before each save, which is when the row goes. Between a
 * refusal and its next read of old rows, a task looks at its records only if the columns have
 * changed. So a spare column is there for as long as the row is gone.
 */
final class Rival {
  private final Lake lake;
  private final Table table;
  private int deletesLeft;
  private boolean putsBack;
  private boolean owesRow;

  /** It writes the row, whose columns are {@code id} and {@code kg}. */
  Rival(Lake lake, Table table) {
    this.lake = lake;
    this.table = table;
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

  void deleteNow() {
    write(true);
  }

  boolean isDone() {
    return deletesLeft == 0 && !owesRow;
  }

  /** What the task's reporter must give for a bad record. */
  Future<Void> report() {
    return new CompletableFuture<>() {
      @Override
      public Void get() {
        beforeSave();
        return null;
      }
    };
  }

  /** A record for row 0 that leaves out {@code kg}, and so needs the old row. */
  SinkRecord partialRecord(TopicPartition from, long offset) {
    return new SinkRecord(from.topic(), from.partition(), null, 0, null, Map.of(), offset) {
      @Override
      public Object value() {
        beforeRead();
        return super.value();
      }
    };
  }

  private void beforeSave() {
    if (deletesLeft > 0) {
      deletesLeft--;
      deleteNow();
      if (putsBack) {
        table.alter(List.of(Alteration.addColumn(Field.nullable("spare", Fixtures.LONG))));
        owesRow = true;
      }
    }
  }

  private void beforeRead() {
    if (owesRow) {
      owesRow = false;
      table.alter(List.of(Alteration.dropColumn("spare")));
      write(false);
    }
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
