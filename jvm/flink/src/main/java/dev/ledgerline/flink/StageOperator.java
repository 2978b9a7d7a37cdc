package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Upload;
import java.io.Serializable;
import java.util.ArrayList;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.common.TaskInfo;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.runtime.state.KeyGroupRangeAssignment;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.BoundedOneInput;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.IOUtils;

/**
 * Uploads rows, and sends on what it has staged ahead of each barrier. Its only state is the {@link
 * Retractions} that it holds across one.
 */
final class StageOperator extends AbstractStreamOperator<byte[]>
    implements OneInputStreamOperator<RowData, byte[]>, BoundedOneInput {
  private static final long serialVersionUID = 1L;
  private static final String DELETED = "_ledgerline_deleted";
  private static final int BATCH_ROWS = 8192;
  private static final long BATCH_BYTES = 8 << 20;
  private static final int MANY_RETRACTIONS = 100_000;

  private final Target target;
  private final Layout layout;
  private final RowKey key;
  private final Updates updates;
  private boolean refusesAddedColumns;

  private transient Retractions retractions;
  private transient ListState<byte[]> state;
  private transient boolean leavesColumnsOut;
  private transient Lake lake;
  private transient BufferAllocator allocator;
  private transient VectorSchemaRoot batch;
  private transient ColumnWriter wholeRows;
  private transient ColumnWriter keys;
  private transient BitVector deleted;
  private transient Upload upload;
  private transient int rows;
  private transient long bytes;

  /**
   * How updates come.
   *
   * @param mayBeDeletes whether the first half of one may be a DELETE
   * @param mayBeParted whether a barrier may come between the halves
   * @param mayKeepDeletedValues whether it leaves columns out, and could take a row that goes and
   *     comes back for an update
   * @param needAllColumns whether it leaves none out, and could go wrong if it did
   */
  record Updates(
      boolean mayBeDeletes,
      boolean mayBeParted,
      boolean mayKeepDeletedValues,
      boolean needAllColumns)
      implements Serializable {}

  StageOperator(Target target, Layout layout, RowKey key, Updates updates) {
    this.target = target;
    this.layout = layout;
    this.key = key;
    this.updates = updates;
  }

  Target target() {
    return target;
  }

  Layout layout() {
    return layout;
  }

  Updates updates() {
    return updates;
  }

  void refuseAddedColumns() {
    refusesAddedColumns = true;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    retractions = new Retractions(layout, key);
    if (!layout.isKeyed()) {
      return;
    }
    var descriptor =
        new ListStateDescriptor<>(
            "ledgerline-retractions", PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO);
    state = context.getOperatorStateStore().getUnionListState(descriptor);
    for (byte[] saved : state.get()) {
      retractions.restore(saved, this::isOwn);
    }
  }

  private boolean isOwn(int hash) {
    TaskInfo task = getRuntimeContext().getTaskInfo();
    return task.getIndexOfThisSubtask()
        == KeyGroupRangeAssignment.assignKeyToParallelOperator(
            hash, task.getMaxNumberOfParallelSubtasks(), task.getNumberOfParallelSubtasks());
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    if (layout.isKeyed()) {
      state.update(retractions.save());
    }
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
    if (!layout.isKeyed() && kind != RowKind.INSERT) {
      throw new InvalidInputException(
          "\""
              + target.destination().name()
              + "\" has no key, so it takes no row of the kind "
              + kind);
    }
    if (kind == RowKind.UPDATE_BEFORE || kind == RowKind.DELETE && updates.mayBeDeletes) {
      hold(row);
    } else {
      retractions.forget(row);
      write(row, kind == RowKind.DELETE);
    }
  }

  private void hold(RowData row) {
    retractions.hold(row);
    if (retractions.size() == MANY_RETRACTIONS && !leavesColumnsOut()) {
      retractions.releaseAll(this::delete);
    }
  }

  /** Whether a delete may lose values that no later row will give. Columns may have been added. */
  private boolean leavesColumnsOut() {
    Destination planned = target.destination();
    try {
      leavesColumnsOut =
          leavesColumnsOut
              || !layout.covers(planned.schema(lake))
              || !layout.covers(planned.table(lake).schema());
    } catch (NotFoundException expected) {
      // A table that is yet to be created has no values, and the commit tells of one that is
      // dropped.
    }
    return leavesColumnsOut;
  }

  private void delete(RowData row) {
    write(row, true);
  }

  private void write(RowData row, boolean deletes) {
    if (layout.isKeyed()) {
      deleted.setSafe(rows, deletes ? 1 : 0);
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
    if (updates.mayBeParted && retractions.size() > 0 && leavesColumnsOut()) {
      retractions.releaseOverdue(this::delete);
    } else {
      retractions.releaseAll(this::delete);
    }
    send();
  }

  @Override
  public void endInput() {
    retractions.releaseAll(this::delete);
    send();
  }

  private void send() {
    if (rows > 0) {
      handOver();
    }
    if (upload != null) {
      if (refusesAddedColumns) {
        AddedColumns.refuseValues(target.destination(), lake);
      }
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
