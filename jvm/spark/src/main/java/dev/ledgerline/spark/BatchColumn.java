package dev.ledgerline.spark;

import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.vectorized.ArrowColumnVector;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/** One column of one batch. It reads plain values straight from the core's buffers. */
final class BatchColumn extends ArrowColumnVector {
  private static final int DECIMAL_BYTES = 16;

  /** The addresses of its buffers. That of the validity bits is 0 if no value is null. */
  private final long validity;

  private final long offsets;
  private final long values;

  BatchColumn(FieldVector vector) {
    super(vector);
    boolean hasOffsets = vector instanceof BaseVariableWidthVector;
    validity = vector.getNullCount() == 0 ? 0 : vector.getValidityBuffer().memoryAddress();
    offsets = hasOffsets ? vector.getOffsetBufferAddress() : 0;
    values =
        hasOffsets || vector instanceof BaseFixedWidthVector ? vector.getDataBufferAddress() : 0;
  }

  @Override
  public boolean isNullAt(int row) {
    return validity != 0 && (Platform.getByte(null, validity + (row >> 3)) >> (row & 7) & 1) == 0;
  }

  @Override
  public int getInt(int row) {
    return Platform.getInt(null, values + (long) row * Integer.BYTES);
  }

  @Override
  public long getLong(int row) {
    return Platform.getLong(null, values + (long) row * Long.BYTES);
  }

  @Override
  public double getDouble(int row) {
    return Platform.getDouble(null, values + (long) row * Double.BYTES);
  }

  @Override
  public Decimal getDecimal(int row, int precision, int scale) {
    if (precision > Decimal.MAX_LONG_DIGITS() || isNullAt(row)) {
      return super.getDecimal(row, precision, scale);
    }
    return Decimal.createUnsafe(
        Platform.getLong(null, values + (long) row * DECIMAL_BYTES), precision, scale);
  }

  @Override
  public UTF8String getUTF8String(int row) {
    long at = offsets + (long) row * Integer.BYTES;
    int start = Platform.getInt(null, at);
    int end = Platform.getInt(null, at + Integer.BYTES);
    return isNullAt(row) ? null : UTF8String.fromAddress(null, values + start, end - start);
  }

  /**
   * Spark closes each batch that it has used, but the reader loads the next into the same vectors.
   */
  @Override
  public void close() {}
}
