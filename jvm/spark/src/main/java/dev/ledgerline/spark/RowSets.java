package dev.ledgerline.spark;

import dev.ledgerline.Changes;
import dev.ledgerline.ExpiredException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Scan;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.spark.sql.util.ArrowUtils;

/**
 * Compares some rows of two versions of a table by their ids. A row that is written gets a new id.
 */
final class RowSets {
  /** The driver lists no more ids than this. */
  private static final long MOST_ROWS = 1 << 23;

  private RowSets() {}

  /** False only if both versions are known to have the very same rows in this range. */
  static boolean mayDiffer(Table table, Where range, long after, long through) {
    if (!mayHaveChanges(table, after, through)) {
      return false;
    }
    try (TableView older = table.at(after);
        TableView newer = table.at(through)) {
      Scan before = older.scan().columns(LakeTable.ROW_ID).where(range);
      Scan since = newer.scan().columns(LakeTable.ROW_ID).where(range);
      long count = before.count();
      return count != since.count()
          || count > MOST_ROWS
          || count > 0 && !Arrays.equals(ids(before), ids(since));
    } catch (ExpiredException | NotFoundException | InvalidInputException gone) {
      // A version has expired, the table was dropped or replaced, or the range has lost a column.
      return true;
    }
  }

  /** False only if no commit after the first version and up to the second has changed a row. */
  static boolean mayHaveChanges(Table table, long after, long through) {
    if (after >= through) {
      return false;
    }
    try (Changes changes = table.changes(after, through, false)) {
      return !changes.splits(Integer.MAX_VALUE).isEmpty();
    } catch (ExpiredException | NotFoundException | InvalidInputException gone) {
      return true;
    }
  }

  private static long[] ids(Scan rows) {
    var ids = LongStream.builder();
    try (var memory = ArrowUtils.rootAllocator().newChildAllocator("ids", 0, Long.MAX_VALUE);
        var reader = rows.read(memory)) {
      while (reader.loadNextBatch()) {
        var column = (BaseIntVector) reader.getVectorSchemaRoot().getVector(0);
        for (int at = 0; at < column.getValueCount(); at++) {
          ids.add(column.getValueAsLong(at));
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    return ids.build().sorted().toArray();
  }
}
