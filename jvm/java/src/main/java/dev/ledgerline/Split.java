package dev.ledgerline;

import java.io.Serializable;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;

/** A part of a scan, to be sent to a worker. It holds no address or credentials. */
public final class Split implements Serializable {
  private static final long serialVersionUID = 1L;
  private final byte[] split;
  private final long bytes;

  Split(byte[] split, long bytes) {
    this.split = split;
    this.bytes = bytes;
  }

  /** About how much of the table's files it reads. */
  public long bytes() {
    return bytes;
  }

  /** Its rows, which are the same and in the same order each time. It reads no log. */
  public ArrowReader read(Lake lake, BufferAllocator allocator) {
    Call open = new Call("read", "open_split").with("lake", lake.handle).with("split", split);
    return Cursor.open(open, lake.handle, allocator);
  }
}
