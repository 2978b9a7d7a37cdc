package dev.ledgerline.flink;

import static java.util.Objects.requireNonNullElse;

import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.catalog.StagedTable;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.abilities.SupportsPartitioning;
import org.apache.flink.table.connector.sink.abilities.SupportsStaging;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** {@link LakeSink} for SQL. */
final class LakeTableSink
    implements DynamicTableSink,
        SupportsPartitioning,
        SupportsTargetColumnWriting,
        SupportsStaging {
  private final LakeTableFactory lake;
  private final DynamicTableFactory.Context definition;
  private final String table;
  private final Map<String, String> options;
  private final RowType type;
  private final int keyColumns;
  private Set<String> columns;
  private boolean creates;
  private boolean replaces;

  /** Whether its statement was to create the table if that did not exist, and it does. */
  private boolean isTaken;

  private boolean isAtomic;

  /** The kinds of rows that its query gives, which the planner asks about before any others. */
  private ChangelogMode kinds;

  LakeTableSink(LakeTableFactory lake, DynamicTableFactory.Context definition) {
    this.lake = lake;
    this.definition = definition;
    table = definition.getObjectIdentifier().getObjectName();
    options = new HashMap<>(definition.getCatalogTable().getOptions());
    type = (RowType) definition.getPhysicalRowDataType().getLogicalType();
    keyColumns = definition.getPrimaryKeyIndexes().length;
    replaces = options.remove(Replacements.MARK) != null;
    creates = replaces;
    isTaken = options.remove(TakenNames.MARK) != null;
  }

  @Override
  public StagedTable applyStaging(StagingContext context) {
    StagingPurpose purpose = context.getStagingPurpose();
    replaces =
        purpose == StagingPurpose.REPLACE_TABLE_AS
            || purpose == StagingPurpose.CREATE_OR_REPLACE_TABLE_AS;
    isAtomic = true;
    isTaken = exists() && !replaces;
    creates = !isTaken;
    if (isTaken && purpose == StagingPurpose.CREATE_TABLE_AS) {
      throw new ValidationException("the table \"" + table + "\" already exists");
    }
    return new LeftToTheJob();
  }

  /** Fails if no table may have the name. */
  private boolean exists() {
    try (Lake opened = Lake.open(lake.uri(), lake.options())) {
      if (finds(() -> opened.view(table))) {
        throw new ValidationException("\"" + table + "\" is a view, not a table");
      }
      return finds(() -> opened.table(table));
    }
  }

  private static boolean finds(Runnable lookup) {
    try {
      lookup.run();
      return true;
    } catch (NotFoundException missing) {
      return false;
    }
  }

  /** The job makes the table itself, so that a failure to do so is the job's. */
  private record LeftToTheJob() implements StagedTable {
    @Override
    public void begin() {}

    @Override
    public void commit() {}

    @Override
    public void abort() {}
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requested) {
    kinds = requireNonNullElse(kinds, requested);
    // Flink holds even a delete that has only its key to every NOT NULL.
    long required = type.getChildren().stream().filter(it -> !it.isNullable()).count();
    return keyColumns > 0 && !requested.containsOnly(RowKind.INSERT)
        ? ChangelogMode.upsert(required == keyColumns)
        : ChangelogMode.insertOnly();
  }

  /** The columns that an INSERT does not list keep their values, as in any upsert. */
  @Override
  public boolean applyTargetColumns(int[][] paths) {
    if (Stream.of(paths).anyMatch(path -> path.length > 1)) {
      throw new ValidationException("an INSERT lists whole columns, and no field of a ROW");
    } else if (paths.length > 0) {
      columns =
          Stream.of(paths)
              .map(path -> type.getFieldNames().get(path[0]))
              .collect(Collectors.toSet());
    }
    return true;
  }

  /** The planner puts these values in the rows. */
  @Override
  public void applyStaticPartition(Map<String, String> partition) {}

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    LakeSink sink = LakeSink.into(lake.uri(), table).options(lake.options()).columns(columns);
    sink.kinds(requireNonNullElse(kinds, ChangelogMode.all()));
    if (creates) {
      sink.creating(Definitions.settings(definition.getCatalogTable().copy(options)), replaces);
    } else if (isTaken) {
      sink.onlyResuming();
    }
    options.forEach((name, value) -> set(sink, name, value));
    return (DataStreamSinkProvider)
        (provider, rows) -> {
          // An atomic job that ends makes its table last, so it has nothing to resume.
          if (isTaken && isAtomic && new Upstream(rows.getTransformation()).isBounded()) {
            return rows.sinkTo(new DiscardingSink<>());
          }
          CheckedDecimals.addTo(rows.getTransformation(), type, definition.getConfiguration());
          return sink.uids(provider::generateUid).write(rows, type);
        };
  }

  private static void set(LakeSink sink, String name, String value) {
    if (!name.startsWith("sink.")) {
      return;
    } else if (!value.matches("\\d{1,9}")) {
      throw new ValidationException("the option " + name + " must be a number, not " + value);
    }
    switch (name) {
      case "sink.parallelism" -> sink.parallelism(Integer.parseInt(value));
      case "sink.replay-from" -> sink.replayFrom(Long.parseLong(value));
      default ->
          throw new ValidationException(
              "there is no option "
                  + name
                  + ": a sink takes sink.parallelism and sink.replay-from");
    }
  }

  @Override
  public DynamicTableSink copy() {
    var copy = new LakeTableSink(lake, definition);
    copy.creates = creates;
    copy.replaces = replaces;
    copy.isTaken = isTaken;
    copy.isAtomic = isAtomic;
    copy.columns = columns;
    copy.kinds = kinds;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Ledgerline";
  }
}
