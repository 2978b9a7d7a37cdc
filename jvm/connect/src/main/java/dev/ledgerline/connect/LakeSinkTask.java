package dev.ledgerline.connect;

import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.UnavailableException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers records, and commits them with their offsets before Connect commits its own.
 *
 * <p>So the consumer group is never ahead of a table. What it delivers again after a failure is
 * known by the table's offsets, and skipped. A zombie's commit and its successor's both move an
 * offset from the same place, so the table refuses one of them.
 */
public final class LakeSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(LakeSinkTask.class);

  /** With so many values in hand, it asks for a commit at once. */
  private static final long MOST_VALUES = 500_000;

  /** How often a task with no records looks whether a topic was made again. */
  private static final long IDLE_MILLIS = 1000;

  private final Map<String, TableBuffer> tables = new HashMap<>();

  /**
   * The partitions of which it has dropped records, until a failed commit has them read again.
   * After a {@code RetriableException}, Connect would give those records ahead of any that it went
   * back for.
   */
  private final Set<TopicPartition> behind = new HashSet<>();

  private final Consumer<TableBuffer.Step> watcher;
  private SinkConfig config;
  private Worker worker;
  private Positions positions;
  private Group group;
  private Decoder decoder;
  private BadRecords badRecords;
  private Lake lake;
  private TableNames names;
  private Long dueNanos;
  private RuntimeException failure;

  /** The constructor that Connect calls. */
  public LakeSinkTask() {
    this(step -> {});
  }

  /** Lets a test act as another writer at each step of a save. */
  LakeSinkTask(Consumer<TableBuffer.Step> watcher) {
    this.watcher = watcher;
  }

  @Override
  public void start(Map<String, String> given) {
    config = new SinkConfig(given);
    worker = new Worker(context);
    positions = new Positions(worker);
    config.checkConsumer(worker.settings("consumer."));
    config.chooseIsolation(worker);
    decoder = config.decoder(worker);
    badRecords = new BadRecords(context.errantRecordReporter(), config.toleratesBadRecords());
    lake = config.open();
    names = new TableNames(lake);
    group = new Group(lake, worker, names, config);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    if (failure != null) {
      throw new ConnectException("a commit failed: " + failure.getMessage(), failure);
    }
    positions.requireSameTopics();
    behind.addAll(group.unread());
    group.read();
    tables.values().forEach(TableBuffer::doubtColumns);
    try {
      records.stream().filter(it -> !behind.contains(Place.partitionOf(it))).forEach(this::take);
    } catch (UnavailableException
        | CommitUnknownException
        | ConflictException
        | TableBuffer.ReadAgainException error) {
      LOG.warn("These records will be read again", error);
      records.forEach(it -> behind.add(Place.partitionOf(it)));
    }
    if (!group.save()) {
      records.forEach(it -> behind.add(Place.partitionOf(it)));
    }
    askForCommit(!records.isEmpty());
  }

  private void take(SinkRecord record) {
    String name = config.table(record.topic());
    try {
      TableBuffer buffer =
          tables.computeIfAbsent(
              name,
              it -> new TableBuffer(lake, names, group, it, config, decoder, badRecords, watcher));
      buffer.add(record, worker.topicId(record.originalTopic()));
      group.expect(buffer.table(), Place.partitionOf(record), record.originalKafkaOffset());
    } catch (NotFoundException error) {
      throw names.missed(name, error);
    }
  }

  private void commit(String name, Set<TopicPartition> partitions) {
    try {
      tables.get(name).commit(partitions);
      names.reached(name);
    } catch (NotFoundException error) {
      throw names.missed(name, error);
    }
  }

  /** Records that were only skipped count too, or the group would pass them a minute later. */
  private void askForCommit(boolean gotRecords) {
    long values = tables.values().stream().mapToLong(TableBuffer::values).sum();
    if (!gotRecords && dueNanos == null && values == 0 && behind.isEmpty()) {
      context.timeout(IDLE_MILLIS);
      return;
    }
    dueNanos = dueNanos == null ? System.nanoTime() + config.interval().toNanos() : dueNanos;
    long millis = TimeUnit.NANOSECONDS.toMillis(dueNanos - System.nanoTime());
    if (millis <= 0 || values >= MOST_VALUES) {
      context.requestCommit();
    }
    context.timeout(Math.max(millis, 1));
  }

  /** After an exception, Connect takes these partitions back to their last committed offsets. */
  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> current) {
    dueNanos = null;
    behind.addAll(group.unread());
    if (!Collections.disjoint(behind, current.keySet())) {
      forget(current.keySet());
      throw new ConnectException("records were dropped while their table was out of reach");
    }
    try {
      tables.keySet().forEach(name -> commit(name, current.keySet()));
      return group.pass(positions.forGroup(current));
    } catch (RuntimeException error) {
      forget(current.keySet());
      boolean mayPass =
          error instanceof UnavailableException
              || error instanceof CommitUnknownException
              || error instanceof ConflictException
              || error instanceof TableBuffer.ReadAgainException;
      failure = mayPass ? failure : error;
      throw error;
    }
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    positions.open(partitions);
    group.open(partitions);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    positions.close(partitions);
    group.close(partitions);
    forget(partitions);
  }

  private void forget(Collection<TopicPartition> partitions) {
    tables.values().forEach(table -> table.forget(partitions));
    tables.values().removeIf(TableBuffer::isUnused);
    partitions.forEach(behind::remove);
  }

  @Override
  public void stop() {
    if (lake != null) {
      lake.close();
    }
  }

  @Override
  public String version() {
    return LakeSinkConnector.VERSION;
  }
}
