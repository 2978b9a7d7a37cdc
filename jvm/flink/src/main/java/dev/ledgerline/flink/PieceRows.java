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
import org.apache.arrow.vector.UInt8Vector;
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
  private static final String VERSION = "_commit_version";

  private final Reading reading;
  private final boolean areChanges;
  private final ArrowReader batches;
  private long toSkip;

  /**
   * One of the rows that a piece counts.
   *
   * @param row null if Flink is not to be given it
   * @param version that of its commit, if it is a change
   */
  record Entry(RowData row, long version) {
    boolean retracts() {
      return row != null
          && (row.getRowKind() == RowKind.DELETE || row.getRowKind() == RowKind.UPDATE_BEFORE);
    }
  }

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
    Serializable split = reading.fits(piece) ? piece.split() : recut(piece, lake);
    if (split instanceof ChangeSplit changes) {
      fields.add(Field.notNullable(CHANGE_TYPE, new ArrowType.Utf8()));
      fields.add(Field.notNullable(VERSION, new ArrowType.Int(64, false)));
      batches = changes.readByKey(lake, allocator, new Schema(fields));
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
  List<Entry> next() throws IOException {
    var rows = new ArrayList<Entry>();
    while (rows.isEmpty() && batches.loadNextBatch()) {
      VectorSchemaRoot batch = batches.getVectorSchemaRoot();
      ColumnReader reader = ColumnReader.fields(batch.getFieldVectors(), reading.type());
      var types = areChanges ? (VarCharVector) batch.getVector(CHANGE_TYPE) : null;
      var versions = areChanges ? (UInt8Vector) batch.getVector(VERSION) : null;
      int skipped = (int) Math.min(toSkip, batch.getRowCount());
      toSkip -= skipped;
      for (int at = skipped; at < batch.getRowCount(); at++) {
        var row = (RowData) reader.get(at);
        if (areChanges) {
          row.setRowKind(kind(new String(types.get(at), StandardCharsets.UTF_8)));
        }
        boolean isWanted = reading.oldRows() || row.getRowKind() != RowKind.UPDATE_BEFORE;
        rows.add(new Entry(isWanted ? row : null, areChanges ? versions.get(at) : 0));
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
      case "delete" -> RowKind.DELETE;
      // Flink takes the halves of an update to have the same key.
      case "update_preimage" -> reading.givesUpdates() ? RowKind.UPDATE_BEFORE : RowKind.DELETE;
      case "update_postimage" -> reading.givesUpdates() ? RowKind.UPDATE_AFTER : RowKind.INSERT;
      case "upsert" -> RowKind.UPDATE_AFTER;
      default -> throw new IllegalArgumentException(change);
    };
  }

  @Override
  public void close() throws IOException {
    batches.close();
  }
}
