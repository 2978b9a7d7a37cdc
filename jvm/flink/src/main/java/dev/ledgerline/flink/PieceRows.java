package dev.ledgerline.flink;

import dev.ledgerline.ChangeSplit;
import dev.ledgerline.Changes;
import dev.ledgerline.Lake;
import dev.ledgerline.Split;
import java.io.IOException;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;

/** The rows of a piece that have yet to be given, as Flink's. It is for one thread. */
final class PieceRows implements AutoCloseable {
  private static final String CHANGE_TYPE = "_change_type";

  private final Reading reading;
  private final boolean areChanges;
  private final ArrowReader batches;
  private long toSkip;

  PieceRows(Reading reading, Piece piece, Lake lake, BufferAllocator allocator) {
    this.reading = reading;
    areChanges = piece.split() instanceof ChangeSplit;
    toSkip = piece.given();
    var fields = new ArrayList<Field>();
    // A deleted key is null in every other column.
    reading
        .type()
        .getFields()
        .forEach(it -> fields.add(FlinkTypes.toArrow(it.getName(), it.getType().copy(true))));
    Serializable split = piece.terms().equals(reading.terms()) ? piece.split() : recut(piece, lake);
    if (split instanceof ChangeSplit changes) {
      fields.add(Field.notNullable(CHANGE_TYPE, new ArrowType.Utf8()));
      batches = changes.read(lake, allocator, new Schema(fields));
    } else {
      batches = ((Split) split).read(lake, allocator, new Schema(fields));
    }
  }

  /** The same rows, for a job that has been edited. */
  private ChangeSplit recut(Piece piece, Lake lake) {
    reading.requireTable(piece.terms().table());
    if (!areChanges || piece.terms().oldRows() != reading.terms().oldRows()) {
      throw reading.refusal(
          "was stopped amid rows that it read with other columns, filters or options."
              + " Restore the job as it was and let it catch up, or start it with no state",
          null);
    }
    try (Changes changes =
        reading.table(lake).changes(piece.after(), piece.through(), reading.oldRows())) {
      return reading.cut(changes).get(piece.index());
    }
  }

  /** Some more rows, or none at its end. */
  List<RowData> next() throws IOException {
    var rows = new ArrayList<RowData>();
    while (rows.isEmpty() && batches.loadNextBatch()) {
      VectorSchemaRoot batch = batches.getVectorSchemaRoot();
      ColumnReader reader = ColumnReader.fields(batch.getFieldVectors(), reading.type());
      var types = areChanges ? (VarCharVector) batch.getVector(CHANGE_TYPE) : null;
      int skipped = (int) Math.min(toSkip, batch.getRowCount());
      toSkip -= skipped;
      for (int at = skipped; at < batch.getRowCount(); at++) {
        var row = (RowData) reader.get(at);
        if (areChanges) {
          row.setRowKind(kind(new String(types.get(at), StandardCharsets.UTF_8)));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private RowKind kind(String change) {
    if (change.equals("insert")) {
      return RowKind.INSERT;
    } else if (!reading.isKeyed() && !reading.oldRows()) {
      throw reading.refusal(
          "gives only inserts, since its table has no key, but rows have been deleted or updated."
              + " To retract them, set 'scan.old-rows' to 'true', or call oldRows(),"
              + " and start the job with no state",
          null);
    }
    return switch (change) {
      // An update may change the key, and Flink drops an UPDATE_BEFORE as if none could.
      case "delete", "update_preimage" -> RowKind.DELETE;
      case "update_postimage" -> RowKind.INSERT;
      case "upsert" -> RowKind.UPDATE_AFTER;
      default -> throw new IllegalArgumentException(change);
    };
  }

  @Override
  public void close() throws IOException {
    batches.close();
  }
}
