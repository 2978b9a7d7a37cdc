package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.Rows;
import dev.ledgerline.TransactionTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/**
 * What one record does to a table.
 *
 * @param cells by column, as {@link Cells} gives them; one that the record leaves out is absent
 * @param unchanged the columns that it leaves out since only the old row has their values
 * @param hasOtherKey whether the record's key is not that of the row in its value
 * @param keyForm that of the record's key
 * @param event null unless the record is one of Debezium's change events
 */
record Change(
    Columns columns,
    Map<String, Object> cells,
    boolean deletes,
    Set<String> unchanged,
    boolean hasOtherKey,
    KeyForm keyForm,
    Debezium.Event event) {
  private static final String DELETED = "_ledgerline_deleted";

  /** The core's column for the paths that each row leaves out, parted by two zero bytes. */
  private static final String LEFT_OUT = "_ledgerline_left_out";

  /**
   * A column, or a field of a struct, that a record leaves out.
   *
   * @param within the names of the structs around it, each followed by a zero byte
   */
  record Omission(String within, Field field) {}

  Change(Columns columns, Map<String, Object> cells, boolean deletes) {
    this(columns, cells, deletes, Set.of(), false, KeyForm.ABSENT, null);
  }

  /** The cells of the table's key. */
  List<Object> key() {
    return columns.key().stream().map(cells::get).toList();
  }

  /** Writes changes in their order. They must have been converted for these columns. */
  static void write(Columns columns, List<Change> changes, TransactionTable table) {
    boolean isKeyed = !columns.key().isEmpty();
    var fields = new ArrayList<>(columns.schema().getFields());
    if (isKeyed) {
      fields.add(Field.nullable(DELETED, new ArrowType.Bool()));
      fields.add(Field.nullable(LEFT_OUT, new ArrowType.Utf8()));
    }
    var rows =
        isKeyed
            ? united(changes).stream().map(Change::marked)
            : changes.stream().map(Change::cells);
    try (var allocator = new RootAllocator();
        var batch = Cells.batch(fields, rows, allocator)) {
      if (isKeyed) {
        table.apply(Rows.of(batch), DELETED);
      } else {
        table.append(Rows.of(batch));
      }
    }
  }

  /**
   * The same changes, with a key's successive upserts as one. The core would write a step for each
   * partial row that a key needs, and in a wide table there may be hundreds.
   */
  private static List<Change> united(List<Change> changes) {
    var united = new ArrayList<Change>();
    var open = new LinkedHashMap<List<Object>, Change>();
    for (Change next : changes) {
      List<Object> key = next.key();
      Change last = open.put(key, next);
      if (last != null) {
        var both = last.deletes || next.deletes ? null : union(last.cells, next.cells);
        if (both == null) {
          united.add(last);
        } else {
          open.put(key, new Change(next.columns, both, false));
        }
      }
    }
    united.addAll(open.values());
    return united;
  }

  /** Null if the later gives a struct that the earlier clears, which no one row can say. */
  private static Map<String, Object> union(Map<?, ?> earlier, Map<?, ?> later) {
    var both = new HashMap<String, Object>();
    earlier.forEach((name, cell) -> both.put((String) name, cell));
    for (var it : later.entrySet()) {
      Object cell = it.getValue();
      if (cell instanceof Map<?, ?> members && earlier.containsKey(it.getKey())) {
        cell = earlier.get(it.getKey()) instanceof Map<?, ?> old ? union(old, members) : null;
        if (cell == null) {
          return null;
        }
      }
      both.put((String) it.getKey(), cell);
    }
    return both;
  }

  private Map<String, Object> marked() {
    var marked = new HashMap<>(cells);
    String leftOut =
        omissions().map(it -> it.within + it.field.getName()).collect(Collectors.joining("\0\0"));
    marked.put(LEFT_OUT, ByteBuffer.wrap(leftOut.getBytes(UTF_8)));
    marked.put(DELETED, deletes);
    return marked;
  }

  Stream<Omission> omissions() {
    var found = new ArrayList<Omission>();
    if (!deletes) {
      findOmissions(columns.schema().getFields(), cells, "", found);
    }
    return found.stream();
  }

  private static void findOmissions(
      List<Field> fields, Map<?, ?> cells, String within, List<Omission> found) {
    for (Field field : fields) {
      if (!cells.containsKey(field.getName())) {
        found.add(new Omission(within, field));
      } else if (cells.get(field.getName()) instanceof Map<?, ?> members) {
        findOmissions(field.getChildren(), members, within + field.getName() + "\0", found);
      }
    }
  }
}
