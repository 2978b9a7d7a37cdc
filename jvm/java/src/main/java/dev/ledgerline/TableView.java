package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** A table at one version. It never moves. Closing it frees its memory at once, and is optional. */
public final class TableView implements AutoCloseable {
  private final Handle lake;
  final Handle handle;
  private final long version;
  private final Instant timestamp;

  TableView(JsonNode opened, Handle lake) {
    this.lake = lake;
    handle = new Handle(opened.get("handle"), lake);
    version = opened.get("version").asLong();
    timestamp = Values.time(opened.get("timestamp"));
  }

  static TableView open(TableName table, Long version, Long asOf) {
    Call call = table.call("read", "view").with("version", version).with("as_of", asOf);
    return new TableView(call.run(), table.lake());
  }

  /** Its version. */
  public long version() {
    return version;
  }

  /** The time of that version. */
  public Instant timestamp() {
    return timestamp;
  }

  /** The columns of that version. */
  public Schema schema() {
    return scan().schema();
  }

  /** The key and the other settings of that version. */
  public TableOptions settings() {
    return TableOptions.of(new Call("read", "settings").with("view", handle).run());
  }

  /** Fails if the table was adopted, and its source may have had other partitions. */
  public void checkDynamicOverwrite() {
    new Call("read", "check_dynamic_overwrite").with("view", handle).run();
  }

  /**
   * Where to stage the rows that replace this version's, with other columns. {@link
   * Destination#create} saves them, unless the table has been written to since. It keeps its id,
   * its history, and any setting that is not given, but not its key or its partitions.
   */
  public Destination replacement(Schema schema, TableOptions options) {
    Call call = new Call("lake", "replacement").with("view", handle);
    return new Destination(
        Interchange.give(call.with("options", options.given()), "schema", schema));
  }

  /** Its table with the columns of this version. Makes no request. */
  public Destination destination() {
    return new Destination(new Call("read", "destination").with("view", handle).run());
  }

  /**
   * The same rows, for a job that was planned with other columns and reads those named. If this
   * version is the older, it is shown in the job's columns. If it is the newer, this fails unless
   * the named ones are unchanged. Makes no request.
   */
  public TableView plannedBy(Destination planned, List<String> columns) {
    Call call = planned.call("read", "planned_by", lake).with("columns", columns);
    return new TableView(call.with("view", handle).run(), lake);
  }

  /**
   * The names of its columns that a job was planned without, or without one of their fields. A
   * column that was only renamed or widened is not among them. Makes no request.
   */
  public List<String> columnsBeyond(Destination planned) {
    Call call = planned.call("table", "columns_beyond", lake).with("view", handle);
    return Values.list(call.run(), JsonNode::asText);
  }

  /** All its rows and columns. Makes no request. */
  public Scan scan() {
    return new Scan(lake, new Scan.Asked(handle, null, null));
  }

  /** These columns of the rows that have these keys. A key with no row gives none. */
  public ArrowReader get(VectorSchemaRoot keys, List<String> columns, BufferAllocator allocator) {
    Call call = new Call("read", "get").with("view", handle).with("columns", List.copyOf(columns));
    return Cursor.open(call, it -> Interchange.give(it, keys, null), lake, allocator);
  }

  @Override
  public void close() {
    handle.close();
  }
}
