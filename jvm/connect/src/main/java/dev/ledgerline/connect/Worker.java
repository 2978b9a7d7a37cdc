package dev.ledgerline.connect;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.apache.kafka.connect.transforms.Transformation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What Connect's worker knows and its API does not tell a task. It is read from private fields, so
 * a runtime other than Apache Kafka's may give none of it.
 */
final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

  private final SinkTaskContext context;
  private final Optional<Metadata> metadata;

  Worker(SinkTaskContext context) {
    this.context = context;
    metadata = read(Metadata.class, context, "consumer", "delegate", "metadata");
    if (metadata.isEmpty()) {
      LOG.warn("This worker gives no topic ids, so only timestamps tell if a topic is made again");
    }
  }

  /** The id by which the task's consumer fetches a topic, or null. It makes no request. */
  String topicId(String topic) {
    return metadata.map(it -> it.topicIds().get(topic)).map(Object::toString).orElse(null);
  }

  /** The task's consumer, which only the task's thread may use. */
  Optional<Consumer<?, ?>> consumer() {
    return read(Consumer.class, context, "consumer").map(it -> (Consumer<?, ?>) it);
  }

  /**
   * Has a consumer that has yet to poll pass over the records of aborted transactions, and tells
   * whether it will. A connector has no say in its consumer's settings.
   */
  boolean readCommitted() {
    Object settings =
        read(Object.class, context, "consumer", "delegate", "fetcher", "fetchConfig").orElse(null);
    if (settings == null) {
      return false;
    }
    try {
      Field level = settings.getClass().getDeclaredField("isolationLevel");
      level.setAccessible(true);
      level.set(settings, IsolationLevel.READ_COMMITTED);
      return true;
    } catch (ReflectiveOperationException absent) {
      return false;
    }
  }

  /** Has Connect go on from these offsets, before it next polls. */
  void seek(Map<TopicPartition, Long> offsets) {
    context.offset(offsets);
  }

  /** The worker's own settings that begin with a prefix, without it. */
  Map<String, Object> settings(String prefix) {
    return read(AbstractConfig.class, context, "sinkTask", "workerConfig")
        .map(it -> it.originalsWithPrefix(prefix))
        .orElse(Map.of());
  }

  /** The aliases of the connector's transforms that have a certain setting. */
  List<String> transformsWith(String setting) {
    List<?> stages =
        read(List.class, context, "sinkTask", "transformationChain", "transformationStages")
            .orElse(List.of());
    return stages.stream()
        .filter(
            stage ->
                read(Transformation.class, stage, "transformationPlugin", "instance")
                    .map(it -> it.config())
                    .filter(it -> it.names().contains(setting))
                    .isPresent())
        .flatMap(stage -> read(String.class, stage, "transformAlias").stream())
        .toList();
  }

  /** A record as it was before the converters. */
  static Optional<ConsumerRecord<?, ?>> original(SinkRecord record) {
    return read(ConsumerRecord.class, record, "context", "original")
        .map(it -> (ConsumerRecord<?, ?>) it);
  }

  private static <T> Optional<T> read(Class<T> type, Object start, String... path) {
    Optional<Object> found = Optional.ofNullable(start);
    for (String name : path) {
      found = found.map(it -> field(it, it.getClass(), name));
    }
    return found.filter(type::isInstance).map(type::cast);
  }

  private static Object field(Object owner, Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException absent) {
      return type.getSuperclass() == null ? null : field(owner, type.getSuperclass(), name);
    }
  }
}
