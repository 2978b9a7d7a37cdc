package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** A table, always at its latest version. Every write makes one version. It needs no closing. */
public final class Table {
  final TableName table;

  Table(Lake lake, long id, String name) {
    this(new TableName(lake.handle, id, name, null, null, null));
  }

  private Table(TableName table) {
    this.table = table;
  }

  /** Its identity, which outlives its name. */
  public long id() {
    return table.id();
  }

  /** The name that it was opened by. */
  public String name() {
    return table.name();
  }

  /** Its latest version. */
  public long version() {
    return table.call("table", "version").run().asLong();
  }

  /** Its latest columns. */
  public Schema schema() {
    try (TableView view = latest()) {
      return view.schema();
    }
  }

  /** Its last commits, newest first. */
  public List<HistoryEntry> history(int limit) {
    return Values.list(table.call("table", "history").with("limit", limit).run(), HistoryEntry::of);
  }

  /** Whether it stands restored to a version before this one. Only retained restores count. */
  public boolean isUndone(long version) {
    return table.call("table", "is_undone").with("version", version).run().asBoolean();
  }

  /** The time of a version's commit. A job stores it beside that version, as its place. */
  public Instant timeOf(long version) {
    return Values.time(table.call("table", "time_of").with("version", version).run());
  }

  /**
   * Throws {@link ExpiredException}, saying where to go on, if a return to a backup or a repair has
   * lost the commit that a place names. Expiry and restores refuse nothing.
   *
   * @param time that of the version's commit; or null if the place was stored without it
   */
  public void checkPlace(long version, Instant time) {
    Call call = table.call("table", "check_place").with("version", version);
    call.with("time", time == null ? null : Values.micros(time)).run();
  }

  /** Whether this version took new files from an adopted source. */
  public boolean adoptsFiles(long version) {
    return table.call("table", "adopts_files").with("version", version).run().asBoolean();
  }

  /** Its latest version, to read. */
  public TableView latest() {
    return TableView.open(table, null, null);
  }

  /** One of its versions, to read. */
  public TableView at(long version) {
    return TableView.open(table, version, null);
  }

  /** The table that had its name at a time, as it was then. */
  public TableView at(Instant time) {
    return TableView.open(table, null, Values.micros(time));
  }

  /**
   * The changes after one version, up to and including another.
   *
   * @param oldRows whether to search for the rows that a change by key replaced
   */
  public Changes changes(long after, long through, boolean oldRows) {
    Call call = table.call("changes", "between").with("after", after).with("through", through);
    return new Changes(call.with("old_rows", oldRows).run(), table.lake());
  }

  /** Follows the changes after a version. {@code oldRows} is as for {@link #changes}. */
  public Subscription subscribe(long after, boolean oldRows) {
    Call call = table.call("changes", "subscribe").with("after", after);
    return new Subscription(call.with("old_rows", oldRows).run(), table.lake());
  }

  /** The same with only these columns and the key's. It stops only where one of these changes. */
  public Subscription subscribe(long after, boolean oldRows, List<String> columns) {
    Call call = table.call("changes", "subscribe").with("after", after).with("columns", columns);
    return new Subscription(call.with("old_rows", oldRows).run(), table.lake());
  }

  /** Adds rows. This reads nothing, and conflicts with no change of rows. */
  public Commit append(Rows rows) {
    return Commit.of(table.write("append", rows, null));
  }

  /** Writes rows in place of those with the same keys. No key may be given twice. */
  public Commit upsert(Rows rows) {
    return Commit.of(table.write("upsert", rows, null));
  }

  /** Deletes the rows with these keys. Columns other than the key's are ignored. */
  public Commit deleteKeys(Rows keys) {
    return Commit.of(table.write("delete_keys", keys, null));
  }

  /**
   * Upserts rows and deletes keys as one commit. A key's rows take effect in order.
   *
   * @param deleted a boolean column beside the table's, which is true in the rows that delete; or
   *     null
   */
  public Commit apply(Rows rows, String deleted) {
    return Commit.of(table.write("apply", rows, deleted));
  }

  /** The table with its latest columns, for workers to stage rows for. */
  public Destination destination() {
    return new Destination(table.call("table", "destination").run());
  }

  /** Saves staged writes in their order, as one commit. */
  public Commit commit(List<Staged> staged) {
    return Commit.of(table.commit(staged));
  }

  /**
   * The same for a job.
   *
   * @param sources what it has read, which must be different tables of this lake
   * @param upserted how many rows it upserts, if no two may share a key; or null
   */
  public Commit commit(List<Staged> staged, List<Source> sources, Long upserted) {
    Call call =
        table.call("edits", "commit_staged").with("sources", sources).with("upserted", upserted);
    return Commit.of(call.with("staged", staged.stream().map(Staged::toBytes).toList()).run());
  }

  /** A handle whose write is applied exactly once, however often it is made. */
  public Table once(Token token) {
    return new Table(table.once(token));
  }

  /** A handle whose changes by key are refused if any of their keys has changed after a version. */
  public Table since(long version) {
    return new Table(table.since(version));
  }

  /** Drops it, unless a row has come or gone after this version, or it has lost its name. */
  public void dropIfUnchanged(long version) {
    table.call("table", "drop_if_unchanged").with("version", version).run();
  }

  /** Where a named writer has got to. */
  public WriterState writerState(String writer) {
    return WriterState.of(table.call("table", "writer_state").with("writer", writer).run());
  }

  /**
   * Shuts out earlier instances of a named writer. Write with its epoch, and resume after its
   * sequence.
   */
  public WriterState claimWriter(String writer) {
    return WriterState.of(table.call("table", "claim_writer").with("writer", writer).run());
  }

  /** Forgets a writer's last batch and its offsets, so that the table can be replaced. */
  public Commit resetWriter(String writer) {
    return Commit.of(table.call("table", "reset_writer").with("writer", writer).run());
  }

  /**
   * Lets the jobs whose work a restore has undone go on, and describes each.
   *
   * @param skip whether they go on without that work; otherwise their places go back, to do it anew
   */
  public List<String> resumeJobs(boolean skip) {
    Call call = table.call("table", "resume_jobs").with("how", skip ? "skip" : "redo");
    return Values.list(call.run(), JsonNode::asText);
  }

  /** A writer's offsets, by source, as {@link TransactionTable#moveOffsets} has left them. */
  public Map<String, Long> offsets(String writer) {
    return Values.map(table.call("table", "offsets").with("writer", writer).run(), Values::count);
  }

  /** Changes its columns or settings, as one commit. No data is rewritten. */
  public Commit alter(List<Alteration> alterations) {
    var fields = new ArrayList<Field>();
    List<Object> edits = alterations.stream().map(it -> it.given(fields)).toList();
    Call alter = table.call("table", "alter").with("edits", edits);
    return Commit.of(Interchange.give(alter, "fields", new Schema(fields)));
  }
}
