package dev.ledgerline.spark;

import dev.ledgerline.Scan;
import java.util.stream.LongStream;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** Some rows of a scan that has no columns and no condition. The log knows how many there are. */
record BlankPart(int rows) implements InputPartition {
  private static final int MOST_ROWS = 32 << 20;

  static InputPartition[] of(Scan scan) {
    return LongStream.iterate(scan.count(), left -> left > 0, left -> left - MOST_ROWS)
        .mapToObj(left -> new BlankPart((int) Math.min(left, MOST_ROWS)))
        .toArray(InputPartition[]::new);
  }

  PartitionReader<ColumnarBatch> read() {
    return new PartitionReader<>() {
      private boolean isRead;

      @Override
      public boolean next() {
        boolean hasNext = !isRead;
        isRead = true;
        return hasNext;
      }

      @Override
      public ColumnarBatch get() {
        return new ColumnarBatch(new ColumnVector[0], rows);
      }

      @Override
      public void close() {}
    };
  }
}
