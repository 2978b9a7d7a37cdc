package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** Some rows and columns of one version. It may be read any number of times. */
public final class Scan {
  private final Handle lake;
  private final Asked asked;

  record Asked(Handle view, List<String> columns, Where condition) {}

  Scan(Handle lake, Asked asked) {
    this.lake = lake;
    this.asked = asked;
  }

  /** These columns of the same rows, in this order. */
  public Scan columns(String... names) {
    return new Scan(lake, new Asked(asked.view, List.of(names), asked.condition));
  }

  /** Those of its rows that also meet a condition. */
  public Scan where(Where condition) {
    requireNonNull(condition, "condition");
    Where both = asked.condition == null ? condition : Where.and(asked.condition, condition);
    return new Scan(lake, new Asked(asked.view, asked.columns, both));
  }

  /**
   * The schema of its batches. It makes no request, and fails if a column or a constant is wrong.
   */
  public Schema schema() {
    return Interchange.take(call("schema"), (schema, nothing) -> schema);
  }

  /** How many rows it gives. */
  public long count() {
    return call("count").run().asLong();
  }

  /** Fails if appends have put a key in two of its rows. It reads the key's columns. */
  public void requireUniqueKeys() {
    call("require_unique_keys").run();
  }

  /** Whether its rows are sure to come oldest first. Those of compacted files may not. */
  public boolean isInOrder() {
    return call("is_in_order").run().asBoolean();
  }

  /** The rows and bytes of some files, dead rows included. */
  public record Size(long rows, long bytes) {}

  /** How large the files are that may hold its rows. It reads none of them. */
  public Size size() {
    var size = call("size").run();
    return new Size(size.get("rows").asLong(), size.get("bytes").asLong());
  }

  /** Its rows, in bounded memory. Close the reader before its allocator. */
  public ArrowReader read(BufferAllocator allocator) {
    return Cursor.open(call("open"), lake, allocator);
  }

  /**
   * Cuts it into parts that read about so many bytes of files each. Together they give its rows.
   */
  public List<Split> splits(long targetBytes) {
    return cut(targetBytes, false);
  }

  /**
   * The same, but one after another they give its rows oldest first. Compacted files whose rows
   * interleave are one split, however large, which sorts them and may spill to {@code TMPDIR}.
   */
  public List<Split> splitsOldestFirst(long targetBytes) {
    return cut(targetBytes, true);
  }

  private List<Split> cut(long targetBytes, boolean isOldestFirst) {
    return Values.list(
        call("splits").with("target_bytes", targetBytes).with("oldest_first", isOldestFirst).run(),
        it -> new Split(Values.bytes(it.get("split")), it.get("bytes").asLong()));
  }

  private Call call(String name) {
    return new Call("read", name).with("scan", asked);
  }
}
