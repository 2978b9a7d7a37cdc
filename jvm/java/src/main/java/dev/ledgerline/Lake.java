package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * A handle on a lake. It holds connections and caches, so keep it, and let threads share it.
 *
 * <p>Every call waits for its outcome. An interrupt ends it with {@link InterruptedCallException},
 * or with {@link CommitUnknownException} if its commit has left. After {@link #close}, the lake and
 * all that came from it throw {@link IllegalStateException}.
 */
public final class Lake implements AutoCloseable {
  final Handle handle;
  private final String address;

  private Lake(JsonNode opened) {
    handle = new Handle(opened.get("handle"), null);
    address = opened.get("address").asText();
  }

  /** Opens {@code s3://}, {@code gs://}, {@code az://}, {@code memory://} or a folder. */
  public static Lake open(String uri) {
    return open(uri, LakeOptions.DEFAULT);
  }

  /** The same, with options. It makes no request, unless it may have to start the lake. */
  public static Lake open(String uri, LakeOptions options) {
    if (!Object.class.getModule().isOpen("java.nio", BufferAllocator.class.getModule())) {
      throw new UnsupportedException(
          "Arrow needs Java to be started with --add-opens=java.base/java.nio=ALL-UNNAMED");
    }
    Interchange.load();
    return new Lake(
        new Call("lake", "open").with("uri", uri).with("options", options.given()).run());
  }

  /** The same for all handles on this lake, however its URI was spelt. It is for comparing. */
  public String address() {
    return address;
  }

  /** Creates a table with no key, whose version 0 is empty. */
  public Table createTable(String name, Schema schema) {
    return createTable(name, schema, TableOptions.DEFAULT);
  }

  /** Creates a table, whose version 0 is empty. */
  public Table createTable(String name, Schema schema, TableOptions options) {
    Call create = call("create_table").with("name", name).with("options", options.given());
    return new Table(this, Interchange.give(create, "schema", schema).asLong(), name);
  }

  /** A table that is yet to be created, for workers to stage its first rows. */
  public Destination reserveTable(String name, Schema schema, TableOptions options) {
    Call reserve = call("reserve_table").with("name", name).with("options", options.given());
    return new Destination(Interchange.give(reserve, "schema", schema));
  }

  /** The table that has this name now. The handle stays with it if it is renamed. */
  public Table table(String name) {
    return new Table(this, call("table").with("name", name).run().asLong(), name);
  }

  /** The table with this id, whatever its name is now. The name is for errors. Makes no request. */
  public Table table(long id, String name) {
    return new Table(this, id, requireNonNull(name, "name"));
  }

  /** The names of all the tables. */
  public List<String> tables() {
    return Values.list(call("tables").run(), JsonNode::asText);
  }

  /** Renames a table. Its history and its files stay as they are. */
  public void renameTable(String from, String to) {
    call("rename_table").with("from", from).with("to", to).run();
  }

  /** Drops a table. Cleanup removes its files once its retention is over. */
  public void dropTable(String name) {
    call("drop_table").with("name", name).run();
  }

  /** Every namespace, by its levels joined with dots. */
  public Map<String, Namespace> namespaces() {
    return Values.map(names("namespaces").run(), Namespace::of);
  }

  /** Declares a namespace, so that it exists while it is empty. */
  public void createNamespace(String name, Map<String, String> properties) {
    names("create_namespace").with("name", name).with("properties", properties).run();
  }

  /** Sets some of a namespace's properties. A null removes one. */
  public void configureNamespace(String name, Map<String, String> properties) {
    names("configure_namespace").with("name", name).with("given", properties).run();
  }

  /** Drops an empty namespace. Any other fails with {@link AlreadyExistsException}. */
  public void dropNamespace(String name) {
    names("drop_namespace").with("name", name).run();
  }

  /** The view that has this name now. */
  public SqlView view(String name) {
    return Interchange.take(names("view").with("name", name), SqlView::of);
  }

  /** Creates a view. If it may replace one, that keeps its history. Nothing checks the query. */
  public void saveView(String name, SqlView view, boolean replace) {
    Call save = names("save_view").with("name", name).with("view", view.given());
    Interchange.give(save.with("replace", replace), "schema", view.schema());
  }

  /** Renames a view. Those that select from it go on using the old name. */
  public void renameView(String from, String to) {
    names("rename_view").with("from", from).with("to", to).run();
  }

  /** Drops a view. It can be brought back until its retention is over. */
  public void dropView(String name) {
    names("drop_view").with("name", name).run();
  }

  /** Settles an unknown outcome: the commit if it is saved, or nothing if it never will be. */
  public Optional<Commit> resolve(String commitId) {
    return Optional.of(call("resolve").with("id", commitId).run())
        .filter(JsonNode::isObject)
        .map(Commit::of);
  }

  /** Begins a transaction that only other writes of its rows can refuse. Makes no request. */
  public Transaction transaction() {
    return transaction(Isolation.WRITE_SERIALIZABLE);
  }

  /** Begins a transaction. A table's own isolation applies if it is stricter. */
  public Transaction transaction(Isolation isolation) {
    return new Transaction(
        this, new Handle(call("begin").with("isolation", isolation).run(), handle));
  }

  /** These tables as they are now, with every transaction in all of them or in none. */
  public Snapshot snapshot(List<String> tables) {
    return new Snapshot(this, new Call("read", "snapshot").with("names", List.copyOf(tables)));
  }

  /** The tables that had these names at a time, as they were then. */
  public Snapshot snapshot(List<String> tables, Instant asOf) {
    Call call = new Call("read", "snapshot").with("names", List.copyOf(tables));
    return new Snapshot(this, call.with("as_of", Values.micros(asOf)));
  }

  /** The snapshot that a pin holds. */
  public Snapshot pinned(String pin) {
    return new Snapshot(this, new Call("read", "snapshot").with("pin", requireNonNull(pin, "pin")));
  }

  /** Waits briefly for background work, and frees the lake and all that came from it. */
  @Override
  public void close() {
    try (handle) {
      call("close").run();
    } catch (IllegalStateException | InterruptedCallException expected) {
      // It was closed before, or this thread is in a hurry. Others will finish that work.
    }
  }

  private Call names(String name) {
    return new Call("names", name).with("lake", handle);
  }

  private Call call(String name) {
    return new Call("lake", name).with("lake", handle);
  }
}
