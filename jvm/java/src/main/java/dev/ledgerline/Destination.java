package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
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

  Destination(JsonNode it) {
    id = it.get("id").asLong();
    name = it.get("name").asText();
    bytes = Values.bytes(it.get("bytes"));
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
    return Interchange.take(call("table", "describe", lake.handle), (schema, settings) -> schema);
  }

  /** Its key and its other settings. Makes no request. */
  public TableOptions settings(Lake lake) {
    return Interchange.take(
        call("table", "describe", lake.handle), (schema, it) -> TableOptions.of(it));
  }

  /** Fails if no row of this schema would fit, so that a job can be refused before it starts. */
  public void check(Lake lake, Schema schema) {
    Interchange.give(call("table", "check", lake.handle), "schema", schema);
  }

  /** Begins to upload rows to append. */
  public Upload stage(Lake lake) {
    return new Upload(new Feed(staging(lake, false, null), lake.handle));
  }

  /** Begins to upload what {@link Table#apply} would save. {@code deleted} may be null. */
  public Upload stageChanges(Lake lake, String deleted) {
    return new Upload(new Feed(staging(lake, true, deleted), lake.handle));
  }

  /**
   * Begins to upload a worker's share of a statement, for {@link #commitEdits} or {@link #create}.
   *
   * <p>A batch that takes rows away has a column {@code _row_id}: a struct of each old row's {@code
   * _row_id} and its key's columns. Any columns beside that are the rows that take their place.
   */
  public Upload stageEdits(Lake lake, EditPlan plan) {
    return new Upload(
        new Feed(call("edits", "stage", lake.handle).with("plan", plan), lake.handle));
  }

  /** Begins a share that writes nothing, but claims the keys that its statement has looked for. */
  public Upload stageLookups(Lake lake) {
    return new Upload(new Feed(call("edits", "stage_lookups", lake.handle), lake.handle));
  }

  /** The same for a statement that cannot list those keys. It claims the range that it reads. */
  public Staged unlistedLookups(Lake lake) {
    return new Staged(Values.bytes(call("edits", "unlisted_lookups", lake.handle).run()));
  }

  /**
   * What to commit, with a token, in place of a write whose table has since been restored or has
   * given one of its names to another column. The latter takes a job that was planned again.
   *
   * @param from what the write was staged for: this destination, or that of an earlier plan
   */
  public Staged restage(Lake lake, Staged staged, Destination from) {
    Call call = call("write", "restage", lake.handle).with("from", from.bytes);
    return new Staged(Values.bytes(call.with("staged", staged.toBytes()).run()));
  }

  /** Commits all the shares of a statement that read this view. */
  public Commit commitEdits(Lake lake, EditPlan plan, TableView view, List<Staged> shares) {
    return commitEdits(lake, plan, view, shares, List.of());
  }

  /** The same for one that has read these sources, which must be different tables of its lake. */
  public Commit commitEdits(
      Lake lake, EditPlan plan, TableView view, List<Staged> shares, List<Source> sources) {
    Call call = call("edits", "commit", lake.handle).with("plan", plan).with("view", view.handle);
    return commit(call.with("sources", sources), lake, shares);
  }

  /**
   * Saves what {@link Lake#reserveTable} or {@link TableView#replacement} gave, with these rows.
   */
  public Commit create(Lake lake, List<Staged> shares) {
    return create(lake, shares, List.of());
  }

  /** The same, but a replace is also refused if a serializable one of these has changed. */
  public Commit create(Lake lake, List<Staged> shares, List<Source> sources) {
    return commit(call("edits", "create", lake.handle).with("sources", sources), lake, shares);
  }

  /** Shares may hold millions of keys, so each crosses in a call of its own, beside the others. */
  private static Commit commit(Call call, Lake lake, List<Staged> shares) {
    List<Handle> held =
        shares.parallelStream()
            .map(it -> new Call("edits", "receive").with("share", it.toBytes()))
            .map(it -> new Handle(it.with("lake", lake.handle).run(), lake.handle))
            .toList();
    try {
      return Commit.of(call.with("shares", held).run());
    } finally {
      held.forEach(Handle::close);
    }
  }

  private Call staging(Lake lake, boolean byKey, String deleted) {
    return call("write", "begin_staging", lake.handle)
        .with("by_key", byKey)
        .with("deleted", deleted);
  }

  Call call(String group, String call, Handle lake) {
    return new Call(group, call).with("to", Map.of("lake", lake, "destination", bytes));
  }
}
