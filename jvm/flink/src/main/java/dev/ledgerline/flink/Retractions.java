package dev.ledgerline.flink;

import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.flink.core.memory.MemorySegmentFactory;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.binary.BinarySegmentUtils;
import org.apache.flink.table.runtime.typeutils.RowDataSerializer;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.util.InstantiationUtil;

/**
 * The keys whose rows were retracted, and may yet come back as the second half of an update. To
 * delete one meanwhile would lose the columns that the sink does not write.
 */
final class Retractions {
  /** How long a second half is awaited, from the barrier that has come ahead of it. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Long NO_BARRIER = Long.MIN_VALUE;

  private final Layout layout;
  private final RowKey key;
  private final RowDataSerializer serializer;
  private final List<RowData.FieldGetter> getters;

  /** For each key, the {@link System#nanoTime} of the first barrier after it. */
  private final Map<BinaryRowData, Long> held = new HashMap<>();

  /** The keys that one subtask held at a checkpoint. */
  private record Saved(RowType type, List<byte[]> keys) implements Serializable {}

  Retractions(Layout layout, RowKey key) {
    this.layout = layout;
    this.key = key;
    serializer = new RowDataSerializer(key.type());
    getters = getters(key.type());
  }

  private static List<RowData.FieldGetter> getters(RowType type) {
    Layout all = Layout.of(type, null, List.of());
    return all.getters(all.written());
  }

  int size() {
    return held.size();
  }

  void hold(RowData row) {
    held.put(serializer.toBinaryRow(key.from(row)).copy(), NO_BARRIER);
  }

  void forget(RowData row) {
    if (!held.isEmpty()) {
      held.remove(serializer.toBinaryRow(key.from(row)));
    }
  }

  /** Gives up on every key. Each is passed on as one of the stream's rows. */
  void releaseAll(Consumer<RowData> delete) {
    held.keySet().forEach(it -> delete.accept(row(it, getters)));
    held.clear();
  }

  /** At a barrier, gives up on the keys that have been awaited long enough since an earlier one. */
  void releaseOverdue(Consumer<RowData> delete) {
    Long now = System.nanoTime();
    for (var entries = held.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<BinaryRowData, Long> entry = entries.next();
      if (entry.getValue().equals(NO_BARRIER)) {
        entry.setValue(now);
      } else if (now - entry.getValue() > PATIENCE.toNanos()) {
        delete.accept(row(entry.getKey(), getters));
        entries.remove();
      }
    }
  }

  List<byte[]> save() throws IOException {
    List<byte[]> keys =
        held.keySet().stream()
            .map(it -> BinarySegmentUtils.copyToBytes(it.getSegments(), 0, it.getSizeInBytes()))
            .toList();
    return keys.isEmpty()
        ? List.of()
        : List.of(InstantiationUtil.serializeObject(new Saved(key.type(), keys)));
  }

  /** Takes up those of a subtask's saved keys whose hashes now come here. */
  void restore(byte[] state, IntPredicate isOwn) throws IOException, ClassNotFoundException {
    Saved saved = InstantiationUtil.deserializeObject(state, getClass().getClassLoader());
    List<RowData.FieldGetter> then = getters(saved.type);
    for (byte[] bytes : saved.keys) {
      var binary = new BinaryRowData(then.size());
      binary.pointTo(MemorySegmentFactory.wrap(bytes), 0, bytes.length);
      RowData row = row(binary, then);
      if (isOwn.test(key.hash(row))) {
        hold(row);
      }
    }
  }

  private RowData row(RowData values, List<RowData.FieldGetter> fields) {
    var row = new GenericRowData(layout.type().getFieldCount());
    for (int at = 0; at < fields.size(); at++) {
      Object value = fields.get(at).getFieldOrNull(values);
      row.setField(
          layout.key().get(at), value == null ? null : widened(value, key.type().getTypeAt(at)));
    }
    return row;
  }

  /** A key's column may have been widened since a savepoint. */
  private static Object widened(Object value, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case SMALLINT -> ((Number) value).shortValue();
      case INTEGER -> Math.toIntExact(((Number) value).longValue());
      case BIGINT -> ((Number) value).longValue();
      case DECIMAL ->
          DecimalData.fromBigDecimal(
              ((DecimalData) value).toBigDecimal(),
              ((DecimalType) type).getPrecision(),
              ((DecimalType) type).getScale());
      default -> value;
    };
  }
}
