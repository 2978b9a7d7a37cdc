package dev.ledgerline;

import java.io.Serializable;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * A table with the columns that it had when a job was planned, to be sent to the job's workers.
 *
 * <p>The names in its rows go on meaning those columns. A value follows its column through a
 * rename, and the commit is refused if a name has passed to another column. It holds no address or
 * credentials, so each call takes a handle on its lake.
 */
public final class Destination implements Serializable {
  private static final long serialVersionUID = 1L;
  private final long id;
  private final String name;
  private final byte[] bytes;

  Destination(long id, String name, byte[] bytes) {
    this.id = id;
    this.name = name;
    this.bytes = bytes;
  }

  /** The id of its table. */
  public long id() {
    return id;
  }

  /** The name that its table was opened by. */
  public String name() {
    return name;
  }

  /** Its table. Makes no request. */
  public Table table(Lake lake) {
    return new Table(lake, id, name);
  }

  /** Its columns. Makes no request. */
  public Schema schema(Lake lake) {
    return Interchange.take(call("table", "describe", lake), (schema, settings) -> schema);
  }

  /** Its key and its other settings. Makes no request. */
  public TableOptions settings(Lake lake) {
    return Interchange.take(call("table", "describe", lake), (schema, it) -> TableOptions.of(it));
  }

  /** Fails if no row of this schema would fit, so that a job can be refused before it starts. */
  public void check(Lake lake, Schema schema) {
    Interchange.give(call("table", "check", lake), "schema", schema);
  }

  /** Begins to upload rows to append. */
  public Upload stage(Lake lake) {
    return new Upload(new Feed(staging(lake, false, null), lake.handle));
  }

  /** Begins to upload what {@link Table#apply} would save. {@code deleted} may be null. */
  public Upload stageChanges(Lake lake, String deleted) {
    return new Upload(new Feed(staging(lake, true, deleted), lake.handle));
  }

  private Call staging(Lake lake, boolean byKey, String deleted) {
    return call("write", "begin_staging", lake).with("by_key", byKey).with("deleted", deleted);
  }

  private Call call(String group, String call, Lake lake) {
    return new Call(group, call).with("lake", lake.handle).with("destination", bytes);
  }
}
