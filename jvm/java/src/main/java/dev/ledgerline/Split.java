package dev.ledgerline;

import java.io.Serializable;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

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
    return Cursor.open(call(lake), lake.handle, allocator);
  }

  /** These of its columns, cast exactly to these types or not at all. A UUID can become text. */
  public ArrowReader read(Lake lake, BufferAllocator allocator, Schema wanted) {
    return Interchange.lend(
        call(lake), "wanted", wanted, it -> Cursor.open(it, lake.handle, allocator));
  }

  private Call call(Lake lake) {
    return new Call("read", "open_split").with("lake", lake.handle).with("split", split);
  }
}
