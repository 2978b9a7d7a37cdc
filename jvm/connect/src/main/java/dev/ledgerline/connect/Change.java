package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.Rows;
import dev.ledgerline.TransactionTable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * What one record does to a table.
 *
 * @param cells by column, as {@link Cells} gives them; one that the record leaves out is absent
 */
record Change(Columns columns, Map<String, Object> cells, boolean deletes) {
  private static final String DELETED = "_ledgerline_deleted";

  /**
   * The core's column for the names of those that each row leaves out, parted by two zero bytes.
   */
  private static final String LEFT_OUT = "_ledgerline_left_out";

  /** Writes changes in their order, each by the columns that it was converted for. */
  static void write(List<Change> changes, TransactionTable table) {
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      Columns columns = changes.get(from).columns;
      while (to < changes.size() && changes.get(to).columns.equals(columns)) {
        to++;
      }
      writeAlike(columns, changes.subList(from, to), table);
    }
  }

  private static void writeAlike(Columns columns, List<Change> changes, TransactionTable table) {
    boolean isKeyed = !columns.key().isEmpty();
    var fields = new ArrayList<>(columns.schema().getFields());
    if (isKeyed) {
      fields.addAll(
          List.of(
              Field.nullable(DELETED, new ArrowType.Bool()),
              Field.nullable(LEFT_OUT, new ArrowType.Utf8())));
    }
    try (var allocator = new RootAllocator();
        var batch = VectorSchemaRoot.create(new Schema(fields), allocator)) {
      int row = 0;
      for (Change change : isKeyed ? lastOfEachKey(changes) : changes) {
        Cells.writeMembers(
            batch.getFieldVectors(), row++, isKeyed ? change.marked() : change.cells);
      }
      batch.setRowCount(row);
      if (isKeyed) {
        table.apply(Rows.of(batch), DELETED);
      } else {
        table.append(Rows.of(batch));
      }
    }
  }

  private Map<String, Object> marked() {
    var marked = new HashMap<>(cells);
    String leftOut =
        names().filter(it -> !cells.containsKey(it)).collect(Collectors.joining("\0\0"));
    marked.put(LEFT_OUT, ByteBuffer.wrap(leftOut.getBytes(UTF_8)));
    marked.put(DELETED, deletes);
    return marked;
  }

  private Stream<String> names() {
    return columns.schema().getFields().stream().map(Field::getName);
  }

  /**
   * The core would drop a key's earlier rows, and with them the values that its last leaves out.
   */
  private static Collection<Change> lastOfEachKey(List<Change> changes) {
    var last = new LinkedHashMap<List<Object>, Change>();
    changes.forEach(
        it -> last.merge(it.columns.key().stream().map(it.cells::get).toList(), it, Change::then));
    return last.values();
  }

  private Change then(Change later) {
    if (later.deletes) {
      return later;
    }
    var both = new HashMap<>(cells);
    if (deletes) {
      names().forEach(name -> both.put(name, null));
    }
    both.putAll(later.cells);
    return new Change(columns, both, false);
  }
}
