package dev.ledgerline.connect;

import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.Table;
import dev.ledgerline.Transaction;
import dev.ledgerline.TransactionTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The records that a task has for one table, and where the table stands in their partitions. */
final class TableBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(TableBuffer.class);

  private final Lake lake;
  private final Table table;
  private final String writer;
  private final Map<TopicPartition, Lane> lanes = new HashMap<>();
  private Columns columns;
  private boolean areColumnsFresh = true;

  /** One partition's records. */
  private static final class Lane {
    final List<Change> changes = new ArrayList<>();
    Place saved;
    Place reached;
    boolean hasSkipped;

    Lane(Place saved) {
      this.saved = saved;
      reached = saved;
    }
  }

  TableBuffer(Lake lake, String name, String writer) {
    this.lake = lake;
    this.writer = writer;
    table = lake.table(name);
    columns = Columns.of(lake, table);
  }

  /** Lets the next record that does not fit have the table's columns read again. */
  void doubtColumns() {
    areColumnsFresh = false;
  }

  /** Takes a record, unless the table has it. It throws {@link DataException} for a bad one. */
  void add(SinkRecord record) {
    TopicPartition partition = Place.partitionOf(record);
    Lane lane =
        lanes.computeIfAbsent(partition, it -> new Lane(Place.of(it, table.offsets(writer))));
    if (!lane.reached.covers(record)) {
      lane.changes.add(convert(record));
      lane.reached = lane.reached.after(record);
    } else if (!lane.hasSkipped) {
      lane.hasSkipped = true;
      LOG.info(
          "{} has {} up to offset {}, so the records from {} are skipped",
          table.name(),
          partition,
          lane.reached.next(),
          record.originalKafkaOffset());
    }
  }

  private Change convert(SinkRecord record) {
    try {
      return columns.convert(record);
    } catch (DataException error) {
      if (areColumnsFresh) {
        throw error;
      }
      columns = Columns.of(lake, table);
      areColumnsFresh = true;
      return columns.convert(record);
    }
  }

  /** About how many values it holds. */
  long values() {
    return lanes.values().stream().mapToLong(it -> it.changes.size()).sum()
        * columns.schema().getFields().size();
  }

  /** Saves the records of some partitions with their offsets. After a failure, forget them. */
  void commit(Set<TopicPartition> partitions) {
    List<Lane> due =
        partitions.stream()
            .map(lanes::get)
            .filter(it -> it != null && !it.changes.isEmpty())
            .toList();
    if (due.isEmpty()) {
      return;
    }
    var moves = new HashMap<String, Move>();
    due.forEach(lane -> moves.putAll(lane.saved.movesTo(lane.reached)));
    try (Transaction transaction = lake.transaction()) {
      TransactionTable joined = transaction.join(table);
      Change.write(due.stream().flatMap(it -> it.changes.stream()).toList(), joined);
      joined.moveOffsets(writer, moves);
      transaction.commit();
    }
    for (Lane lane : due) {
      lane.changes.clear();
      lane.saved = lane.reached;
    }
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(lanes::remove);
  }

  boolean isUnused() {
    return lanes.isEmpty();
  }
}
