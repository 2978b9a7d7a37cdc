package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Serializable;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** A part of some {@link Changes}, to be sent to a worker. It holds no address or credentials. */
public final class ChangeSplit implements Serializable {
  private static final long serialVersionUID = 1L;

  private final byte[] split;
  private final long bytes;
  private final long firstVersion;
  private final long lastVersion;

  ChangeSplit(JsonNode it) {
    split = Values.bytes(it.get("split"));
    bytes = it.get("bytes").asLong();
    firstVersion = it.get("first").asLong();
    lastVersion = it.get("last").asLong();
  }

  /** How long its new files are. */
  public long bytes() {
    return bytes;
  }

  /** Its first commit. The split before it may have more of the same append. */
  public long firstVersion() {
    return firstVersion;
  }

  /** Its last commit. The split after it may have more of the same append. */
  public long lastVersion() {
    return lastVersion;
  }

  /** Its rows, which are the same and in the same order each time. */
  public ArrowReader read(Lake lake, BufferAllocator allocator) {
    return Cursor.open(call(lake), lake.handle, allocator);
  }

  /** These of its columns, cast exactly to these types or not at all. A UUID can become text. */
  public ArrowReader read(Lake lake, BufferAllocator allocator, Schema wanted) {
    return Interchange.lend(
        call(lake), "wanted", wanted, it -> Cursor.open(it, lake.handle, allocator));
  }

  /**
   * The same, for a reader that goes by the table's key. Whatever statement made a commit, a row is
   * part of an update just if its key has rows both before and after.
   */
  public ArrowReader readByKey(Lake lake, BufferAllocator allocator, Schema wanted) {
    Call call = call(lake).with("by_key", true);
    return Interchange.lend(call, "wanted", wanted, it -> Cursor.open(it, lake.handle, allocator));
  }

  private Call call(Lake lake) {
    return new Call("changes", "open_split")
        .with("lake", lake.handle)
        .with("split", split)
        .with("by_key", false);
  }
}
