package dev.ledgerline.connect;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the consumer group where a task starts a partition that the group lacks. Connect commits
 * nothing until it has passed a record, so with {@code auto.offset.reset=latest}, a task that
 * stopped before that would start again further on.
 */
final class Starts {
  private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

  private final Optional<Consumer<?, ?>> consumer;
  private final Map<TopicPartition, OffsetAndMetadata> unsaved = new HashMap<>();

  Starts(Worker worker, SinkConfig config) {
    consumer = worker.consumer().filter(it -> config.startsByTime(worker.consumerSettings()));
  }

  void open(Collection<TopicPartition> partitions) {
    consumer.ifPresent(
        own -> partitions.forEach(it -> unsaved.put(it, new OffsetAndMetadata(own.position(it)))));
    save();
  }

  void close(Collection<TopicPartition> partitions) {
    partitions.forEach(unsaved::remove);
  }

  /** Tells whether the group now has an offset for each partition. */
  boolean save() {
    if (unsaved.isEmpty()) {
      return true;
    }
    Consumer<?, ?> own = consumer.orElseThrow();
    try {
      var held = own.committed(Set.copyOf(unsaved.keySet()));
      unsaved.keySet().removeIf(it -> held.get(it) != null);
      own.commitSync(Map.copyOf(unsaved));
      unsaved.clear();
    } catch (WakeupException meantForConnect) {
      own.wakeup();
    } catch (RetriableException | RebalanceInProgressException | CommitFailedException error) {
      LOG.warn("The group has yet to be told where {} start", unsaved.keySet(), error);
    }
    return unsaved.isEmpty();
  }
}
