package dev.ledgerline.connect;

import dev.ledgerline.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.kafka.connect.errors.DataException;

/**
 * Tells which of some changes leave out a required value that they have no old row or struct to
 * keep from. The core would refuse them all for one such change, and not say which it is.
 */
final class OldRows {
  private final Columns columns;
  private final Map<Change, List<Object>> keys = new IdentityHashMap<>();

  /** By key, the paths of the structs that are not null. The empty path is the row's own. */
  private final Map<List<Object>, Set<String>> present = new HashMap<>();

  /** Whether a change leaves out a value that must not become null. */
  static boolean areNeededBy(Change change) {
    return !change.unchanged().isEmpty() || required(change).findAny().isPresent();
  }

  private static Stream<Change.Omission> required(Change change) {
    return change.omissions().filter(it -> !it.field().isNullable());
  }

  /** Reads the rows that have these changes' keys. */
  OldRows(TableView view, Columns columns, List<Change> changes) {
    this.columns = columns;
    var wanted = new ArrayList<>(columns.key());
    columns.schema().getFields().stream()
        .filter(it -> it.getType() instanceof ArrowType.Struct)
        .forEach(it -> wanted.add(it.getName()));
    try (var allocator = new RootAllocator();
        var batch =
            Cells.batch(columns.keyFields(), changes.stream().map(Change::cells), allocator);
        ArrowReader reader = view.get(batch, wanted, allocator)) {
      for (int row = 0; row < changes.size(); row++) {
        keys.put(changes.get(row), keyOf(columns, batch, row));
      }
      read(reader);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private void read(ArrowReader reader) throws IOException {
    // A key may be in several rows. If they differ in what a change keeps, the core refuses it.
    while (reader.loadNextBatch()) {
      VectorSchemaRoot batch = reader.getVectorSchemaRoot();
      for (int row = 0; row < batch.getRowCount(); row++) {
        Set<String> paths =
            present.computeIfAbsent(keyOf(columns, batch, row), it -> new HashSet<>());
        noteSaved(batch.getFieldVectors(), row, "", paths);
      }
    }
  }

  /** The saved row that has each change's key, if there is one, as {@link #valuesOf} gives it. */
  static Map<Change, Map<String, Object>> of(
      TableView view, Columns columns, List<Change> changes) {
    var found = new IdentityHashMap<Change, Map<String, Object>>();
    if (changes.isEmpty()) {
      return found;
    }
    try (var allocator = new RootAllocator();
        var keys =
            Cells.batch(columns.keyFields(), changes.stream().map(Change::cells), allocator);
        ArrowReader reader = view.get(keys, columns.names(), allocator)) {
      var rows = new HashMap<List<Object>, Map<String, Object>>();
      while (reader.loadNextBatch()) {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        for (int row = 0; row < batch.getRowCount(); row++) {
          rows.put(keyOf(columns, batch, row), valuesOf(batch, row));
        }
      }
      for (int row = 0; row < changes.size(); row++) {
        found.put(changes.get(row), rows.get(keyOf(columns, keys, row)));
      }
      return found;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Some cells of a row, in a form that can be compared with those of a saved one. */
  static Map<String, Object> valuesOf(Columns columns, Map<String, Object> cells) {
    List<Field> fields =
        columns.schema().getFields().stream()
            .filter(it -> cells.containsKey(it.getName()))
            .toList();
    try (var allocator = new RootAllocator();
        var batch = Cells.batch(fields, Stream.of(cells), allocator)) {
      return valuesOf(batch, 0);
    }
  }

  private static Map<String, Object> valuesOf(VectorSchemaRoot batch, int row) {
    var values = new HashMap<String, Object>();
    batch.getFieldVectors().forEach(it -> values.put(it.getName(), comparable(it.getObject(row))));
    return values;
  }

  private static List<Object> keyOf(Columns columns, VectorSchemaRoot batch, int row) {
    return columns.key().stream()
        .map(it -> comparable(batch.getVector(it).getObject(row)))
        .toList();
  }

  private static Object comparable(Object value) {
    if (value instanceof List<?> items) {
      return items.stream().map(OldRows::comparable).toList();
    }
    return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
  }

  /** Notes the next change and gives it back, or throws {@link DataException} if it is bad. */
  Change follow(Change change) {
    Set<String> paths = present.computeIfAbsent(keys.get(change), it -> new HashSet<>());
    if (!change.unchanged().isEmpty() && paths.isEmpty()) {
      throw new DataException(
          "the database did not send %s, and the table has no row to keep that from. %s"
              .formatted(new TreeSet<>(change.unchanged()), Debezium.TO_SEND_ALL));
    }
    for (Change.Omission it : required(change).toList()) {
      if (!paths.contains(it.within())) {
        throw new DataException(
            "\"" + it.field().getName() + "\" cannot be null, and has no old value to keep");
      }
    }
    if (change.deletes()) {
      paths.clear();
    } else {
      noteGiven(change.cells(), "", paths);
    }
    return change;
  }

  private static void noteSaved(List<FieldVector> members, int row, String path, Set<String> into) {
    into.add(path);
    for (FieldVector it : members) {
      if (it instanceof StructVector && !it.isNull(row)) {
        noteSaved(it.getChildrenFromFields(), row, path + it.getName() + "\0", into);
      }
    }
  }

  private static void noteGiven(Map<?, ?> members, String path, Set<String> into) {
    into.add(path);
    members.forEach(
        (name, cell) -> {
          if (cell instanceof Map<?, ?> inner) {
            noteGiven(inner, path + name + "\0", into);
          } else if (cell == null) {
            into.removeIf(it -> it.startsWith(path + name + "\0"));
          }
        });
  }
}
