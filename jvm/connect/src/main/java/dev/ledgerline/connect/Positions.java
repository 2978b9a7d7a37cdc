package dev.ledgerline.connect;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * The topics in which a task's consumer took its positions. It keeps a position when its topic is
 * made again, and so would pass over the new topic's first records, whatever the tables hold.
 */
final class Positions {
  private final Worker worker;

  /** For each assigned partition, its topic's id, or null until that is known. */
  private final Map<TopicPartition, String> topicIds = new HashMap<>();

  Positions(Worker worker) {
    this.worker = worker;
  }

  void open(Collection<TopicPartition> partitions) {
    partitions.forEach(it -> topicIds.putIfAbsent(it, worker.topicId(it.topic())));
  }

  void close(Collection<TopicPartition> partitions) {
    partitions.forEach(topicIds::remove);
  }

  /** Fails if any topic was made again, and names them all. */
  void requireSameTopics() {
    topicIds.replaceAll((it, id) -> id == null ? worker.topicId(it.topic()) : id);
    List<String> topics =
        topicIds.keySet().stream()
            .filter(this::isMadeAgain)
            .map(TopicPartition::topic)
            .distinct()
            .sorted()
            .toList();
    if (!topics.isEmpty()) {
      throw new ConnectException(
          "each topic of %s has a new id, so it was made again. %s%s"
              .formatted(topics, Place.HOW_TO_SET, Place.FOR_NEW_TOPIC));
    }
  }

  /** What the consumer group may be told. It must get no position from a topic that is gone. */
  Map<TopicPartition, OffsetAndMetadata> forGroup(Map<TopicPartition, OffsetAndMetadata> current) {
    if (current.keySet().stream().anyMatch(this::isDeleted)) {
      // Connect would commit its last offset for a partition that alone was left out.
      return Map.of();
    }
    var passed = new HashMap<>(current);
    passed.replaceAll((it, at) -> isMadeAgain(it) ? new OffsetAndMetadata(0) : at);
    return passed;
  }

  private boolean isDeleted(TopicPartition partition) {
    return topicIds.get(partition) != null && worker.topicId(partition.topic()) == null;
  }

  private boolean isMadeAgain(TopicPartition partition) {
    String then = topicIds.get(partition);
    String now = worker.topicId(partition.topic());
    return then != null && now != null && !then.equals(now);
  }
}
