package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.ledgerline.Changes;
import dev.ledgerline.ColumnsChangedException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.ReadMaxBytes;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/** A table's rows and then its appends, or else its changes. Its offsets name commits. */
final class LakeStream implements MicroBatchStream, SupportsTriggerAvailableNow {
  private static final String ACCEPTED = "acceptColumns";
  private static final String STARTING = "startingVersion";

  /** The offset of a stream that has yet to read the rows that its table began with. */
  static final long UNREAD = -1;

  final LakeTable table;
  private final Options options;
  private final StructType columns;
  private final boolean givesChanges;
  private Triggers triggers;
  private boolean feedsKeyedTable;

  /** The last place that it has given Spark, which is known to be one of this table's. */
  private Place given;

  LakeStream(LakeTable table, Options options, StructType columns, boolean givesChanges) {
    this.table = table;
    this.options = options;
    this.columns = columns;
    this.givesChanges = givesChanges;
  }

  /** Fails if a stream asks for row ids, which a table's changes do not carry. */
  static void refuseRowIds(LogicalPlan plan) {
    if (plan instanceof StreamingRelationV2 read
        && read.table() instanceof LakeTable table
        && read.output().exists(it -> it.name().equals(LakeTable.ROW_ID))) {
      throw new InvalidInputException(
          "a stream of \"%s\" has no %s: leave that column out, or read the table in a batch query"
              .formatted(table, LakeTable.ROW_ID));
    } else if (plan.isStreaming()) {
      asJava(plan.children()).forEach(LakeStream::refuseRowIds);
    }
  }

  /** Makes it a source of the streaming query that this thread is starting. */
  LakeStream joinRun() {
    triggers = Triggers.join(this);
    feedsKeyedTable =
        Triggers.run().sink() instanceof LakeTable sink && !sink.settings.key().isEmpty();
    return this;
  }

  /** The version that the first change follows. Version 0 has no rows. */
  static Optional<Long> after(Options options) {
    return options.count(STARTING).map(first -> Math.max(0, first - 1));
  }

  @Override
  public Offset initialOffset() {
    return new Place(table.id(), after(options).orElse(givesChanges ? 0 : UNREAD), null);
  }

  @Override
  public void prepareForTriggerAvailableNow() {
    Interrupts.plainly(triggers::stopAtLatest);
  }

  @Override
  public ReadLimit getDefaultReadLimit() {
    return options
        .text("maxBytesPerTrigger")
        .map(it -> ReadLimit.maxBytes(JavaUtils.byteStringAsBytes(it)))
        .orElse(ReadLimit.allAvailable());
  }

  @Override
  public Offset latestOffset() {
    throw new UnsupportedOperationException("Spark must say where the batch starts");
  }

  @Override
  public Offset latestOffset(Offset start, ReadLimit limit) {
    return Interrupts.plainly(
        () -> {
          long end = triggers.end(this);
          if (given == null || given.version != end) {
            // Spark stores the end before it plans the batch, so a refusal must come first.
            check(start);
            given = new Place(table.id(), end, table.open().timeOf(end));
          }
          return given;
        });
  }

  /** Fails if its version is another commit's now, as after a return to a backup. */
  private void check(Offset offset) {
    if (offset != null && version(offset) != UNREAD) {
      table.open().checkPlace(version(offset), ((Place) offset).time);
    }
  }

  /** The version that its next batch follows, given the end of its last. */
  long start(Option<Offset> read) {
    return version(read.isEmpty() ? initialOffset() : deserializeOffset(read.get().json()));
  }

  /** The last version in this range that a limit allows one batch. */
  long limited(long after, long through, ReadLimit limit) {
    if (through < after) {
      throw new InvalidInputException(
          "the checkpoint has read version %d of \"%s\", which has only %d: start with a new one"
              .formatted(after, table, through));
    } else if (after != UNREAD && after < through && limit instanceof ReadMaxBytes most) {
      try (Changes changes = table.open().changes(after, through, false)) {
        return changes.limited(most.maxBytes());
      }
    }
    return through;
  }

  @Override
  public InputPartition[] planInputPartitions(Offset start, Offset end) {
    return Interrupts.plainly(
        () -> {
          if (!end.equals(given)) {
            check(end);
          }
          if (!table.settings.key().isEmpty()) {
            DriverReads.current().noteBatch(table, version(end));
          }
          return version(start) == UNREAD
              ? rowsAt(version(end))
              : between(version(start), version(end));
        });
  }

  private InputPartition[] rowsAt(long version) {
    try (TableView found = table.open().at(version);
        TableView view = found.plannedBy(table.planned, List.of(columns.fieldNames()))) {
      if (!needsSorting(view)) {
        return Part.of(view.scan().columns(columns.fieldNames()));
      }
      return Stream.of(Part.of(view.scan().columns(OldestFirst.withIds(columns).fieldNames())))
          .map(it -> new OldestFirst.WithIds((Part) it))
          .toArray(InputPartition[]::new);
    }
  }

  /** Whether a batch's rows come with their ids, for {@link OldestFirst} to sort them by. */
  boolean needsSorting(Offset start, Offset end) {
    if (version(start) != UNREAD) {
      return false;
    }
    try (TableView view = table.open().at(version(end))) {
      return needsSorting(view);
    }
  }

  private boolean needsSorting(TableView view) {
    return feedsKeyedTable && !view.scan().isInOrder();
  }

  /** Whether a batch has a table's first rows, and two of them share a key. Those have no order. */
  boolean hasDoubledKey(Offset start, Offset end) {
    if (version(start) != UNREAD) {
      return false;
    }
    try (TableView view = table.open().at(version(end))) {
      view.scan().requireUniqueKeys();
      return false;
    } catch (InvalidInputException doubled) {
      return true;
    }
  }

  InputPartition[] between(long start, long end) {
    var parts = new ArrayList<InputPartition>();
    long after = start;
    while (true) {
      try (Changes rest = changes(after, end)) {
        OptionalLong other = givesChanges ? OptionalLong.empty() : rest.firstNonAppend();
        if (other.isEmpty()) {
          parts.addAll(List.of(Part.of(rest)));
          return parts.toArray(InputPartition[]::new);
        } else if (!options.given().getBoolean("skipChangeCommits", false)) {
          throw new InvalidInputException(
              "version %d of \"%s\" may change rows: read %s.changes, or set skipChangeCommits"
                  .formatted(other.getAsLong(), table, table));
        } else if (table.open().adoptsFiles(other.getAsLong())) {
          throw new InvalidInputException(
              ("version %d of \"%s\" adopted rewritten files, and to skip it could miss their "
                      + "source's appends: read %s.changes, or start with a new checkpoint")
                  .formatted(other.getAsLong(), table, table));
        }
        try (Changes appends = changes(after, other.getAsLong() - 1)) {
          parts.addAll(List.of(Part.of(appends)));
        }
        after = other.getAsLong();
      }
    }
  }

  private Changes changes(long after, long through) {
    boolean oldRows = givesChanges && options.given().getBoolean("oldRows", true);
    try (Changes found = table.open().changes(after, through, oldRows)) {
      return found.plannedBy(table.planned, List.of(columns.fieldNames()), accepted());
    } catch (ColumnsChangedException stop) {
      throw new InvalidInputException(stop.advice(ACCEPTED));
    }
  }

  /** A read that ends has no earlier batch whose values could go. */
  private long accepted() {
    return triggers == null ? Long.MAX_VALUE : options.count(ACCEPTED).orElse(0L);
  }

  private long version(Offset offset) {
    Place place = (Place) offset;
    if (!place.table.equals(table.id())) {
      throw new InvalidInputException(
          "the checkpoint is of another table than \"" + table + "\" is now: start with a new one");
    }
    return place.version;
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return new PartReader.Factory(table.address, columns);
  }

  @Override
  public Offset deserializeOffset(String json) {
    try {
      JsonNode place = new ObjectMapper().readTree(json);
      Instant time =
          place.has("time") ? DateTimeUtils.microsToInstant(place.get("time").asLong()) : null;
      return new Place(place.path("table").asText(), place.path("version").asLong(), time);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void commit(Offset end) {}

  @Override
  public void stop() {}

  private static final class Place extends Offset {
    private final String table;
    private final long version;

    /** That of its version's commit. Null before the first batch, and from an earlier release. */
    private final Instant time;

    Place(String table, long version, Instant time) {
      this.table = table;
      this.time = time;
      this.version = version;
    }

    @Override
    public String json() {
      String commit = time == null ? "" : ",\"time\":" + DateTimeUtils.instantToMicros(time);
      return "{\"table\":\"" + table + "\",\"version\":" + version + commit + "}";
    }
  }
}
