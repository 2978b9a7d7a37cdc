package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.Upload;
import java.util.ArrayList;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.IOUtils;

/** Uploads rows, and sends on what it has staged ahead of each barrier. It has no state. */
final class StageOperator extends AbstractStreamOperator<byte[]>
    implements OneInputStreamOperator<RowData, byte[]>, BoundedOneInput {
  private static final long serialVersionUID = 1L;
  private static final String DELETED = "_ledgerline_deleted";
  private static final int BATCH_ROWS = 8192;
  private static final long BATCH_BYTES = 8 << 20;

  private final Target target;
  private final Layout layout;

  private transient Lake lake;
  private transient BufferAllocator allocator;
  private transient VectorSchemaRoot batch;
  private transient ColumnWriter wholeRows;
  private transient ColumnWriter keys;
  private transient BitVector deleted;
  private transient Upload upload;
  private transient int rows;
  private transient long bytes;

  StageOperator(Target target, Layout layout) {
    this.target = target;
    this.layout = layout;
  }

  @Override
  public void open() {
    var fields = new ArrayList<>(layout.schema().getFields());
    if (layout.isKeyed()) {
      fields.add(Field.notNullable(DELETED, new ArrowType.Bool()));
    }
    lake = target.open();
    allocator = new RootAllocator();
    batch = VectorSchemaRoot.create(new Schema(fields), allocator);
    wholeRows = ColumnWriter.fields(batch.getFieldVectors(), layout, layout.written());
    keys = ColumnWriter.fields(batch.getFieldVectors(), layout, layout.key());
    deleted = (BitVector) batch.getVector(DELETED);
  }

  @Override
  public void processElement(StreamRecord<RowData> element) {
    RowData row = element.getValue();
    RowKind kind = row.getRowKind();
    // An update may change the key, so its old row is deleted. Its new one comes later, and wins.
    boolean deletes = kind == RowKind.DELETE || kind == RowKind.UPDATE_BEFORE;
    if (layout.isKeyed()) {
      deleted.setSafe(rows, deletes ? 1 : 0);
    } else if (kind != RowKind.INSERT) {
      throw new InvalidInputException(
          "\""
              + target.destination().name()
              + "\" has no key, so it takes no row of the kind "
              + kind);
    }
    bytes += (deletes ? keys : wholeRows).set(rows++, row);
    if (rows == BATCH_ROWS || bytes >= BATCH_BYTES) {
      handOver();
    }
  }

  private void handOver() {
    if (upload == null) {
      Destination destination = target.destination();
      upload = layout.isKeyed() ? destination.stageChanges(lake, DELETED) : destination.stage(lake);
    }
    batch.setRowCount(rows);
    upload.write(batch);
    batch.getFieldVectors().forEach(FieldVector::reset);
    rows = 0;
    bytes = 0;
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpoint) {
    endInput();
  }

  @Override
  public void endInput() {
    if (rows > 0) {
      handOver();
    }
    if (upload != null) {
      output.collect(new StreamRecord<>(upload.finish().toBytes()));
      upload = null;
    }
  }

  @Override
  public void close() throws Exception {
    IOUtils.closeAll(upload, lake, batch, allocator);
    super.close();
  }
}
