package dev.ledgerline.flink;

import static java.util.Objects.requireNonNull;

import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.TableOptions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.CheckpointingOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * Writes a stream to a table, exactly once. A table with a key takes changes, and any other
 * inserts.
 *
 * <p>Subtasks upload the rows, and they are committed when their checkpoint completes. All that one
 * checkpoint of a job writes to one lake is one transaction.
 */
public final class LakeSink {
  private final String uri;
  private final String table;
  private LakeOptions options = LakeOptions.DEFAULT;
  private Function<String, Optional<String>> uids = part -> Optional.empty();
  private Integer parallelism;
  private Long replayFrom;
  private Set<String> columns;
  private ChangelogMode kinds = ChangelogMode.all();
  private TableOptions settings;
  private boolean replaces;
  private boolean onlyResumes;

  private LakeSink(String uri, String table) {
    this.uri = requireNonNull(uri, "uri");
    this.table = requireNonNull(table, "table");
  }

  /** A sink for a table that exists. */
  public static LakeSink into(String uri, String table) {
    return new LakeSink(uri, table);
  }

  /** How to reach the lake. The options travel in the job's graph. */
  public LakeSink options(LakeOptions options) {
    this.options = requireNonNull(options, "options");
    return this;
  }

  /** Names its operators, so that its state is found again after the job is edited. */
  public LakeSink uid(String uid) {
    requireNonNull(uid, "uid");
    return uids(part -> Optional.of(uid + "-" + part));
  }

  LakeSink uids(Function<String, Optional<String>> uids) {
    this.uids = uids;
    return this;
  }

  /** How many subtasks upload rows. By default it is as many as make them. */
  public LakeSink parallelism(int parallelism) {
    this.parallelism = parallelism;
    return this;
  }

  /**
   * Lets the job go on from the checkpoint or savepoint with this id, though the table has got
   * further. The rows after it are then written again.
   */
  public LakeSink replayFrom(long checkpoint) {
    replayFrom = checkpoint;
    return this;
  }

  /** Has it write only these fields of its rows. */
  LakeSink columns(Set<String> columns) {
    this.columns = columns;
    return this;
  }

  /** Tells it the kinds of rows that its query gives. */
  LakeSink kinds(ChangelogMode kinds) {
    this.kinds = kinds;
    return this;
  }

  /** Has it make a {@link NewTable}, whose columns are the fields of its rows. */
  LakeSink creating(TableOptions settings, boolean replaces) {
    this.settings = settings;
    this.replaces = replaces;
    return this;
  }

  /** Has its job fail unless it goes on from the state of one that wrote to the table. */
  LakeSink onlyResuming() {
    onlyResumes = true;
    return this;
  }

  /**
   * Adds the sink to a stream's job. It reads the table's columns now, and fails if the rows do not
   * fit.
   *
   * @param type the rows' fields, which are matched with the table's columns by name
   */
  public DataStreamSink<?> write(DataStream<RowData> rows, RowType type) {
    if (!rows.getExecutionEnvironment()
        .getConfiguration()
        .get(CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH)) {
      throw new InvalidInputException(
          "the last rows of a stream are saved by its last checkpoint, so leave on "
              + CheckpointingOptions.ENABLE_CHECKPOINTS_AFTER_TASKS_FINISH.key());
    }
    Target target;
    Layout layout;
    Schema schema;
    List<Reading> premises;
    var query = new Upstream(rows.getTransformation());
    try (Lake lake = Lake.open(uri, options)) {
      Destination destination = destination(lake, type);
      layout = Layout.of(type, columns, destination.settings(lake).key());
      destination.check(lake, layout.schema());
      target = new Target(uri, options, lake.address(), destination);
      schema = destination.schema(lake);
      premises = query.isBounded() ? Premise.scans(query, target, lake) : List.of();
    }
    NewTable made = settings == null ? null : newTable(target, query);
    if (made == null && layout.isKeyed() && !query.isBounded()) {
      OwnRead.refuseInEndless(query, target);
    }
    Submission.watch(rows.getExecutionEnvironment());
    OwnRead read =
        made != null || query.isBounded() ? OwnRead.of(query, target.address(), table) : null;
    SingleOutputStreamOperator<byte[]> staged = stage(rows, target, layout, schema);
    staged
        .getTransformation()
        .setParallelism(
            parallelism == null ? rows.getParallelism() : parallelism, parallelism != null);
    // No barrier overtakes records on a pointwise edge, even if checkpoints are unaligned.
    SingleOutputStreamOperator<Void> saved =
        staged
            .rescale()
            .transform(
                "Commit " + table,
                Types.VOID,
                new CommitOperatorFactory(
                    target,
                    made,
                    read,
                    premises,
                    replayFrom,
                    onlyResumes,
                    query.isBounded(),
                    JobSinks.of(rows.getExecutionEnvironment())))
            .forceNonParallel();
    DataStreamSink<Void> end = saved.sinkTo(new DiscardingSink<>()).name(table).setParallelism(1);
    uids.apply("stage").ifPresent(staged::uid);
    uids.apply("commit").ifPresent(saved::uid);
    uids.apply("end").ifPresent(end::uid);
    return end;
  }

  private Destination destination(Lake lake, RowType type) {
    if (settings == null) {
      return lake.table(table).destination();
    }
    String interim = "flink_" + UUID.randomUUID().toString().replace("-", "");
    return lake.reserveTable(interim, Layout.of(type, null, List.of()).schema(), settings);
  }

  private NewTable newTable(Target target, Upstream upstream) {
    Stream<Target> followed = upstream.readings().filter(Reading::follows).map(Reading::target);
    if (followed.anyMatch(
        it -> it.address().equals(target.address()) && it.destination().name().equals(table))) {
      throw new InvalidInputException(
          "\""
              + table
              + "\" cannot be replaced by a query that follows it: set 'scan.follow' to 'false'");
    }
    return new NewTable(table, replaces, upstream.isBounded());
  }

  private SingleOutputStreamOperator<byte[]> stage(
      DataStream<RowData> rows, Target target, Layout layout, Schema schema) {
    var env = rows.getExecutionEnvironment();
    RowKey key = RowKey.of(layout, schema);
    // The changes of one key must reach one subtask, in their order. Batch mode would lose that
    // order by sorting the input of a keyed operator, so only the partitioning is kept.
    DataStream<RowData> input =
        layout.isKeyed()
            ? new DataStream<>(env, rows.keyBy(key::hash, Types.INT).getTransformation())
            : rows;
    var changelog = new Changelog(new Step.Planned(input.getTransformation()));
    changelog.requireAllDeletes();
    Extremes.requireRetractions(changelog.last());
    var upstream = new Upstream(input.getTransformation());
    if (layout.isKeyed()) {
      changelog.giveOldRows();
      upstream.keepUpdatesWhole();
      AppendOrder.demand(changelog.last());
      if (!layout.covers(schema)) {
        upstream.alignCheckpoints();
        changelog.keepDeletes();
      }
    }
    boolean hidesDeletes = layout.isKeyed() && upstream.mayHideDeletes(kinds);
    // Only a plan that leaves columns out is rid of these.
    boolean foldsOrParts =
        layout.isKeyed()
            && !kinds.containsOnly(RowKind.INSERT)
            && (changelog.foldsDeletes()
                || env.getCheckpointConfig().isUnalignedCheckpointsEnabled());
    var updates =
        new StageOperator.Updates(
            upstream.deletesToUpdate(),
            upstream.mayPartUpdates(env.getCheckpointConfig()),
            hidesDeletes && !layout.covers(schema),
            (hidesDeletes || foldsOrParts) && layout.covers(schema));
    return input.transform(
        "Stage " + table,
        PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO,
        new StageOperator(target, layout, key, updates));
  }
}
