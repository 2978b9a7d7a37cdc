package dev.ledgerline.connect;

import dev.ledgerline.Move;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * How far a table has got in a partition, as two of its writer's offsets.
 *
 * @param next the offset after that of the last record; null before the first
 * @param newest the latest time of any record so far, if they have times
 */
record Place(TopicPartition partition, Long next, Long newest) {
  private static final String TIME = "/time";

  /** Where a record came from, whatever transforms have made of it. */
  static TopicPartition partitionOf(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  static Place none(TopicPartition partition) {
    return new Place(partition, null, null);
  }

  static Place of(TopicPartition partition, Map<String, Long> offsets) {
    return new Place(partition, offsets.get(partition.toString()), offsets.get(partition + TIME));
  }

  /** Whether the table has this record. It fails on a new one that only has an old one's offset. */
  boolean covers(SinkRecord record) {
    if (next == null || record.originalKafkaOffset() >= next) {
      return false;
    } else if (newest != null && record.timestamp() != null && record.timestamp() > newest) {
      throw new ConnectException(
          "the table has "
              + partition
              + " up to offset "
              + next
              + ", but the record at "
              + record.originalKafkaOffset()
              + " is newer than all of those. If the topic was made again,"
              + " or is another cluster's, set lake.writer to a new name");
    }
    return true;
  }

  Place after(SinkRecord record) {
    Long time = record.timestamp();
    boolean isNewest = time != null && time >= 0 && (newest == null || time > newest);
    return new Place(partition, record.originalKafkaOffset() + 1, isNewest ? time : newest);
  }

  Map<String, Move> movesTo(Place to) {
    return equals(to)
        ? Map.of()
        : Map.of(
            partition.toString(),
            new Move(next, to.next),
            partition + TIME,
            new Move(newest, to.newest));
  }
}
