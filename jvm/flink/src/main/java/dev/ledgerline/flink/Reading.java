package dev.ledgerline.flink;

import dev.ledgerline.ChangeSplit;
import dev.ledgerline.Changes;
import dev.ledgerline.ColumnsChangedException;
import dev.ledgerline.ExpiredException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Scan;
import dev.ledgerline.Split;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.util.FlinkRuntimeException;

/**
 * What a source reads.
 *
 * @param filters conditions on the rows of the first version
 * @param isSql whether it is for Flink's planner, which applies those too, so that any may be left
 *     out
 * @param declinesOldRows whether a hint asks for the plan that has none
 * @param awaitsCheckpoint whether the job takes checkpoints
 * @param scans those whose snapshot it shares, or null unless it reads the latest rows and ends
 * @param accepted the version up to which its columns may be dropped, brought back or replaced
 */
record Reading(
    Target target,
    RowType type,
    Start start,
    List<Where> filters,
    boolean isSql,
    boolean follows,
    boolean isKeyed,
    boolean oldRows,
    boolean declinesOldRows,
    boolean awaitsCheckpoint,
    Demands demands,
    Scans scans,
    long accepted)
    implements Source<RowData, Piece, Backlog> {
  private static final long SPLIT_BYTES = 32 << 20;
  static final String AFRESH = "Clear what the job wrote and start it with no state";

  DataStreamSource<RowData> addTo(
      StreamExecutionEnvironment env, WatermarkStrategy<RowData> watermarks) {
    Submission.watch(env);
    return env.fromSource(this, watermarks, target.destination().name(), InternalTypeInfo.of(type));
  }

  @Override
  public boolean oldRows() {
    return oldRows || demands.oldRows;
  }

  /** Whether Flink's planner expects its updates with no old rows. */
  boolean isPlannedAsUpserts() {
    return isSql && follows && isKeyed && !oldRows;
  }

  /**
   * Whether a key that stays comes as an update. Flink's planner may drop the old row of one where
   * it is needed, and only a lake's sink mends that.
   */
  boolean givesUpdates() {
    return isKeyed && (!isSql || demands.wholeUpdates);
  }

  /** Whether it may give other rows than inserts. */
  boolean givesChanges() {
    return follows && (isKeyed || oldRows);
  }

  /** Whether it reads more than a version that its job names. */
  boolean readsLatest() {
    return follows || scans != null;
  }

  /** Flink keeps the order of rows only from one subtask to another. */
  boolean isReadBy(int subtask) {
    return subtask == 0 || !(givesChanges() || demands.inOrder);
  }

  String name() {
    return '"' + target.destination().name() + '"';
  }

  Table table(Lake lake) {
    return target.destination().table(lake);
  }

  /** What decides the rows and columns of a split. */
  Piece.Terms terms() {
    return terms(oldRows());
  }

  private Piece.Terms terms(boolean hasOldRows) {
    return new Piece.Terms(
        target.destination().id(), type.asSerializableString(), filters.toString(), hasOldRows);
  }

  /** Whether a piece can be read as it was cut, which may be before a sink asked for old rows. */
  boolean fits(Piece piece) {
    return piece.terms().equals(terms()) || piece.terms().equals(terms(oldRows));
  }

  List<Split> cut(Lake lake, TableView view) {
    // Whoever applies changes takes a key for unique, and so does Flink's planner.
    if (follows) {
      view.scan().requireUniqueKeys();
    }
    if (start.skipsRows()) {
      return List.of();
    }
    try (TableView planned =
        view.plannedBy(target.destination(), relied(target.destination().schema(lake)))) {
      Scan scan = planned.scan().columns(type.getFieldNames().toArray(String[]::new));
      for (Where filter : filtersFor(scan)) {
        scan = scan.where(filter);
      }
      if (isSql && !follows) {
        scan.requireUniqueKeys();
      }
      return demands.inOrder ? scan.splitsOldestFirst(SPLIT_BYTES) : scan.splits(SPLIT_BYTES);
    }
  }

  List<ChangeSplit> cut(Changes changes) {
    try (Changes planned =
        changes.plannedBy(target.destination(), type.getFieldNames(), accepted)) {
      return planned.splits(SPLIT_BYTES);
    }
  }

  /**
   * SQL's planner takes today's NOT NULL for true of a past version too, even if it is not read.
   */
  private List<String> relied(Schema planned) {
    var names = new ArrayList<>(type.getFieldNames());
    if (isSql && !start.equals(Start.LATEST)) {
      planned.getFields().stream()
          .filter(it -> !it.isNullable())
          .forEach(it -> names.add(it.getName()));
    }
    return names;
  }

  /** Those of its conditions that the table can apply. */
  List<Where> filtersFor(Scan scan) {
    var fit = new ArrayList<Where>();
    for (Where filter : filters) {
      try {
        scan.where(filter).schema();
        fit.add(filter);
      } catch (InvalidInputException unfit) {
        if (!isSql) {
          throw unfit;
        }
      }
    }
    return fit;
  }

  void requireTable(long id) {
    if (id != target.destination().id()) {
      throw refusal(
          "began with another table, which has been dropped or replaced. " + AFRESH, null);
    }
  }

  /** Says what to do about a failure that no restart would mend. */
  RuntimeException explain(Throwable error) {
    if (error instanceof ExpiredException) {
      return refusal(
          "needs a version that is no longer retained. "
              + AFRESH
              + ", to read a later one whole. To allow more time, raise the table's 'retention'",
          error);
    } else if (error instanceof NotFoundException) {
      return refusal(
          "finds its table dropped, or its version missing. "
              + AFRESH
              + ", to read a table that has taken its place",
          error);
    } else if (error instanceof ColumnsChangedException it) {
      return refusal("cannot go on: " + it.advice("'scan.accept-columns'"), null);
    } else if (error instanceof InvalidInputException) {
      return refusal("cannot go on", error);
    }
    return error instanceof RuntimeException it ? it : new FlinkRuntimeException(error);
  }

  SuppressRestartsException refusal(String problem, Throwable cause) {
    String why = cause == null ? "" : " (" + cause.getMessage() + ")";
    return new SuppressRestartsException(
        new FlinkRuntimeException("The source for " + name() + " " + problem + why, cause));
  }

  @Override
  public Boundedness getBoundedness() {
    return follows ? Boundedness.CONTINUOUS_UNBOUNDED : Boundedness.BOUNDED;
  }

  @Override
  public SourceReader<RowData, Piece> createReader(SourceReaderContext context) {
    LakeJobs.requireChecked(demands.isChecked);
    return new PieceReader(this, context);
  }

  @Override
  public SplitEnumerator<Piece, Backlog> createEnumerator(SplitEnumeratorContext<Piece> context) {
    return restoreEnumerator(
        context, new Backlog(target.destination().id(), null, null, List.of(), null));
  }

  @Override
  public SplitEnumerator<Piece, Backlog> restoreEnumerator(
      SplitEnumeratorContext<Piece> context, Backlog backlog) {
    return new Enumerator(this, context, backlog);
  }

  @Override
  public SimpleVersionedSerializer<Piece> getSplitSerializer() {
    return new StateSerializer<>();
  }

  @Override
  public SimpleVersionedSerializer<Backlog> getEnumeratorCheckpointSerializer() {
    return new StateSerializer<>();
  }
}
