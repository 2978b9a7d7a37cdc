package dev.ledgerline.spark;

import java.io.IOException;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.ArrowUtils;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** Hands Spark the core's batches as they are, with no copy. */
final class PartReader implements PartitionReader<ColumnarBatch> {
  private final ArrowReader reader;
  private ColumnarBatch batch;

  private PartReader(ArrowReader reader) {
    this.reader = reader;
  }

  @Override
  public boolean next() throws IOException {
    while (reader.loadNextBatch()) {
      VectorSchemaRoot rows = reader.getVectorSchemaRoot();
      if (rows.getRowCount() > 0) {
        var columns = rows.getFieldVectors().stream().map(BatchColumn::new);
        batch = new ColumnarBatch(columns.toArray(ColumnVector[]::new), rows.getRowCount());
        return true;
      }
    }
    return false;
  }

  @Override
  public ColumnarBatch get() {
    return batch;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  record Factory(Address address, StructType columns) implements PartitionReaderFactory {
    @Override
    public boolean supportColumnarReads(InputPartition part) {
      return true;
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition part) {
      if (part instanceof BlankPart blank) {
        return blank.read();
      }
      Schema wanted =
          SparkTypes.toArrow(
              part instanceof OldestFirst.WithIds ? OldestFirst.withIds(columns) : columns);
      return new PartReader(((Part) part).read(address.lake(), ArrowUtils.rootAllocator(), wanted));
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition part) {
      throw new UnsupportedOperationException("a lake is read by columns");
    }
  }
}
