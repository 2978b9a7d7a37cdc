package dev.ledgerline.flink;

import static java.util.Objects.requireNonNull;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.Scan;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;

/**
 * Reads a table, exactly once: the rows of one version and then, if it follows the table, every
 * later change.
 *
 * <p>Subtasks share the work, except that one alone follows a table with a key, so that each key's
 * changes keep their order.
 */
public final class LakeSource {
  private final String uri;
  private final String table;
  private final List<Where> filters = new ArrayList<>();
  private LakeOptions options = LakeOptions.DEFAULT;
  private Start start = Start.LATEST;
  private String[] columns;
  private boolean follows;
  private boolean oldRows;
  private long accepted;
  private WatermarkStrategy<RowData> watermarks = WatermarkStrategy.noWatermarks();

  private LakeSource(String uri, String table) {
    this.uri = requireNonNull(uri, "uri");
    this.table = requireNonNull(table, "table");
  }

  /** A source of a table's latest rows, which then ends. */
  public static LakeSource from(String uri, String table) {
    return new LakeSource(uri, table);
  }

  /** How to reach the lake. The options travel in the job's graph. */
  public LakeSource options(LakeOptions options) {
    this.options = requireNonNull(options, "options");
    return this;
  }

  /** Reads only these columns, in this order. */
  public LakeSource columns(String... columns) {
    this.columns = columns.clone();
    return this;
  }

  /** Reads only the rows that meet a condition. Such a source cannot follow its table. */
  public LakeSource where(Where condition) {
    filters.add(requireNonNull(condition, "condition"));
    return this;
  }

  /** Reads the rows of this version. */
  public LakeSource at(long version) {
    start = new Start(version, null, false);
    return this;
  }

  /** Reads the rows that the table had at this time. */
  public LakeSource at(Instant time) {
    start = new Start(null, requireNonNull(time, "time"), false);
    return this;
  }

  /** Goes on with every later change, and never ends. */
  public LakeSource follow() {
    follows = true;
    return this;
  }

  /** Gives only the changes after this version, and never ends. */
  public LakeSource followAfter(long version) {
    start = new Start(version, null, true);
    return follow();
  }

  /**
   * Retracts each row that is deleted or replaced, whole. It is off because the table must be
   * searched for those rows. Turn it on to keep sums or counts, or to follow a table with no key
   * that loses rows (journal/jvm.md).
   */
  public LakeSource oldRows() {
    oldRows = true;
    return this;
  }

  /**
   * Up to this version, goes on where one of its columns is dropped or brought back, or its name
   * reused. Whatever the job keeps of that column's earlier values stays as it is.
   */
  public LakeSource acceptColumns(long version) {
    accepted = version;
    return this;
  }

  /** How the rows get their times and watermarks. By default they have none. */
  public LakeSource watermarks(WatermarkStrategy<RowData> watermarks) {
    this.watermarks = requireNonNull(watermarks, "watermarks");
    return this;
  }

  /** Adds the source to a job. It reads the table's columns now. {@link #type} gives them. */
  public DataStreamSource<RowData> read(StreamExecutionEnvironment env) {
    if (follows && !filters.isEmpty()) {
      throw new InvalidInputException(
          "a source that follows a table takes no condition: filter its stream");
    }
    // A job that is restored may be past a start that has since expired.
    try (Lake lake = Lake.open(uri, options);
        TableView view = (follows ? Start.LATEST : start).view(lake.table(table))) {
      Scan scan = columns == null ? view.scan() : view.scan().columns(columns);
      filters.forEach(it -> scan.where(it).schema());
      var whole =
          new Field(
              table, FieldType.notNullable(new ArrowType.Struct()), scan.schema().getFields());
      var target = new Target(uri, options, lake.address(), view.destination());
      boolean isScan = !follows && start.equals(Start.LATEST);
      return new Reading(
              target,
              (RowType) FlinkTypes.toFlink(whole).getLogicalType(),
              follows || isScan ? start : new Start(view.version(), null, false),
              List.copyOf(filters),
              false,
              follows,
              !view.settings().key().isEmpty(),
              oldRows,
              false,
              env.getCheckpointConfig().isCheckpointingEnabled(),
              new Demands(),
              isScan ? Scans.join(env, target) : null,
              accepted)
          .addTo(env, watermarks);
    }
  }

  /** The fields of the rows that {@link #read} gave, as {@link LakeSink#write} takes them. */
  public static RowType type(DataStream<RowData> rows) {
    return ((InternalTypeInfo<RowData>) rows.getType()).toRowType();
  }
}
