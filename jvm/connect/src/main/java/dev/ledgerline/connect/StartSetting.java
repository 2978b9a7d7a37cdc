package dev.ledgerline.connect;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Where {@code lake.start} lies in some partitions. It asks Kafka once, if it is needed. */
final class StartSetting {
  private final Consumer<?, ?> consumer;
  private final Set<TopicPartition> partitions;
  private final Optional<Instant> instant;
  private Map<TopicPartition, Long> starts;

  StartSetting(Consumer<?, ?> consumer, Set<TopicPartition> partitions, Optional<Instant> instant) {
    this.consumer = consumer;
    this.partitions = partitions;
    this.instant = instant;
  }

  long of(TopicPartition partition) {
    if (starts == null) {
      starts = instant.map(this::firstSince).orElseGet(() -> consumer.beginningOffsets(partitions));
    }
    return starts.get(partition);
  }

  private Map<TopicPartition, Long> firstSince(Instant since) {
    // The ends are asked for first, so that a record that comes between the calls lies after them.
    var first = new HashMap<>(consumer.endOffsets(partitions));
    var found =
        consumer.offsetsForTimes(
            partitions.stream().collect(Collectors.toMap(it -> it, it -> since.toEpochMilli())));
    first.replaceAll((it, end) -> found.get(it) == null ? end : found.get(it).offset());
    return first;
  }
}
