package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.OptionalLong;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * What the commits in a range of versions did, in their order and in the columns of the last.
 * Closing it frees its memory at once, and is optional.
 *
 * <p>Three more columns follow: {@code _change_type}, {@code _commit_version} and {@code
 * _commit_timestamp}. The type is {@code insert}, {@code delete}, {@code update_preimage} or {@code
 * update_postimage}. Without old rows, a change by key gives an {@code upsert} for each row that it
 * writes, and for each key that it deletes a {@code delete} that is null but for the key.
 */
public final class Changes implements AutoCloseable {
  private final Handle lake;
  private final Handle handle;
  private final long after;
  private final long through;
  private final List<String> changedColumns;

  Changes(JsonNode opened, Handle lake) {
    this.lake = lake;
    handle = new Handle(opened.get("handle"), lake);
    after = opened.get("after").asLong();
    through = opened.get("through").asLong();
    changedColumns = Values.list(opened.get("changed"), JsonNode::asText);
  }

  /** The version that it follows. */
  public long after() {
    return after;
  }

  /** The last version that it covers. */
  public long through() {
    return through;
  }

  /**
   * The columns that it drops or brings back, or whose names it reuses. Its rows do not say what
   * became of their values: read those at its last version.
   */
  public List<String> changedColumns() {
    return changedColumns;
  }

  /** The schema of its batches. Makes no request. */
  public Schema schema() {
    return Interchange.take(call("schema"), (schema, nothing) -> schema);
  }

  /** The same changes for a job, as with {@link TableView#plannedBy}. */
  public Changes plannedBy(Destination planned, List<String> columns) {
    return plannedBy(planned, columns, 0);
  }

  /**
   * The same. Both throw {@link ColumnsChangedException} if one of those columns is {@link
   * #changedColumns changed}, but this one only by a version after the accepted one.
   */
  public Changes plannedBy(Destination planned, List<String> columns, long accepted) {
    Call call = planned.call("changes", "planned_by", lake).with("columns", columns);
    return new Changes(call.with("changes", handle).with("accepted", accepted).run(), lake);
  }

  /** Its rows. Close the reader before its allocator. */
  public ArrowReader read(BufferAllocator allocator) {
    return Cursor.open(call("open"), lake, allocator);
  }

  /**
   * Cuts it into parts of about so many bytes of new files. One after another they give its rows in
   * its order. A commit that takes rows away is never cut.
   */
  public List<ChangeSplit> splits(long targetBytes) {
    return Values.list(call("splits").with("target_bytes", targetBytes).run(), ChangeSplit::new);
  }

  /** Fails if its commits leave a key in two rows, or take away just one of a key's two rows. */
  public void requireUniqueKeys() {
    call("require_unique_keys").run();
  }

  /** The first of its versions that may delete or update a row. */
  public OptionalLong firstNonAppend() {
    return Values.optional(call("first_non_append").run());
  }

  /**
   * The last version up to which its new files take about so many bytes. That takes in at least one
   * commit with rows, if there is one.
   */
  public long limited(long mostBytes) {
    return call("limited").with("most_bytes", mostBytes).run().asLong();
  }

  @Override
  public void close() {
    handle.close();
  }

  private Call call(String name) {
    return new Call("changes", name).with("changes", handle);
  }
}
