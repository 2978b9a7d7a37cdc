package dev.ledgerline.spark;

import dev.ledgerline.Upload;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.arrow.ArrowWriter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.ArrowUtils;

/** Gathers Spark's rows into Arrow's batches, for an upload. */
final class RowBuffer implements AutoCloseable {
  private static final int MOST_ROWS = 32 << 10;
  private static final int MOST_BYTES = 8 << 20;
  private static final int ROWS_BETWEEN_WEIGHINGS = 16;

  private final StructType columns;
  private final Upload upload;
  private ArrowWriter writer;
  private int rows;

  RowBuffer(StructType columns, Upload upload) {
    // Only the table says what may be null.
    this.columns = columns.asNullable();
    this.upload = upload;
  }

  void add(InternalRow row) {
    if (writer == null) {
      writer =
          ArrowWriter.create(
              VectorSchemaRoot.create(SparkTypes.toArrow(columns), ArrowUtils.rootAllocator()));
    }
    writer.write(row);
    if (++rows == MOST_ROWS
        || rows % ROWS_BETWEEN_WEIGHINGS == 1 && writer.sizeInBytes() > MOST_BYTES) {
      flush();
    }
  }

  void flush() {
    if (rows > 0) {
      writer.finish();
      upload.write(writer.root());
      writer.reset();
      rows = 0;
    }
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.root().close();
    }
  }
}
