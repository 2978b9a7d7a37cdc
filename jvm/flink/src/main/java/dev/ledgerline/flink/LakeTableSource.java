package dev.ledgerline.flink;

import dev.ledgerline.Where;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.api.internal.TableEnvironmentImpl;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.Projection;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.connector.source.abilities.SupportsFilterPushDown;
import org.apache.flink.table.connector.source.abilities.SupportsProjectionPushDown;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.expressions.ResolvedExpression;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.operations.Operation;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** {@link LakeSource} for SQL. */
final class LakeTableSource
    implements ScanTableSource, SupportsProjectionPushDown, SupportsFilterPushDown {
  private static final ConfigOption<Boolean> FOLLOW =
      ConfigOptions.key("scan.follow").booleanType().noDefaultValue();
  private static final ConfigOption<Long> VERSION =
      ConfigOptions.key("scan.version").longType().noDefaultValue();
  private static final ConfigOption<String> TIMESTAMP =
      ConfigOptions.key("scan.timestamp").stringType().noDefaultValue();
  private static final ConfigOption<Long> AFTER =
      ConfigOptions.key("scan.after-version").longType().noDefaultValue();
  private static final ConfigOption<Boolean> OLD_ROWS =
      ConfigOptions.key("scan.old-rows").booleanType().noDefaultValue();
  private static final ConfigOption<Long> ACCEPTED =
      ConfigOptions.key("scan.accept-columns").longType().defaultValue(0L);
  private static final List<String> OPTIONS =
      Stream.of(
              FOLLOW, VERSION, TIMESTAMP, AFTER, OLD_ROWS, ACCEPTED, FactoryUtil.SOURCE_PARALLELISM)
          .map(ConfigOption::key)
          .toList();

  private final Target target;
  private final Filters translator;
  private final DynamicTableFactory.Context table;
  private final Configuration options;
  private final Start start;
  private final boolean follows;
  private final boolean isKeyed;
  private final boolean oldRows;
  private final List<Where> filters = new ArrayList<>();
  private DataType type;

  LakeTableSource(Target target, Filters translator, DynamicTableFactory.Context table) {
    this.target = target;
    this.translator = translator;
    this.table = table;
    type = table.getPhysicalRowDataType();
    isKeyed = table.getPrimaryKeyIndexes().length > 0;
    options = Configuration.fromMap(table.getCatalogTable().getOptions());
    for (String name : options.keySet()) {
      if (name.startsWith("scan.") && !OPTIONS.contains(name)) {
        throw new ValidationException("there is no option " + name + ": a source takes " + OPTIONS);
      }
    }
    start = start(options);
    boolean isBatch =
        table.getConfiguration().get(ExecutionOptions.RUNTIME_MODE) == RuntimeExecutionMode.BATCH;
    follows =
        options
            .getOptional(FOLLOW)
            .orElse(start.skipsRows() || !isBatch && start.equals(Start.LATEST));
    if (follows ? isBatch : start.skipsRows()) {
      throw new ValidationException(
          "a read with scan.after-version or scan.follow never ends, and needs streaming mode");
    }
    // Flink takes a stream of upserts to begin from nothing, and drops the deletes of other keys.
    boolean needsOldRows = isKeyed && start.skipsRows();
    oldRows = options.getOptional(OLD_ROWS).orElse(needsOldRows);
    if (needsOldRows && !oldRows) {
      throw new ValidationException(
          "scan.after-version needs scan.old-rows if the table has a key");
    }
  }

  private static Start start(Configuration options) {
    if (Stream.of(VERSION, TIMESTAMP, AFTER).filter(options::contains).count() > 1) {
      throw new ValidationException(
          "give just one of scan.version, scan.timestamp and scan.after-version");
    }
    Long version = options.getOptional(VERSION).orElse(options.get(AFTER));
    try {
      Instant time = options.getOptional(TIMESTAMP).map(Instant::parse).orElse(null);
      return new Start(version, time, options.contains(AFTER));
    } catch (DateTimeParseException error) {
      throw new ValidationException("scan.timestamp must be like 2027-01-08T12:00:00Z", error);
    }
  }

  @Override
  public ChangelogMode getChangelogMode() {
    if (follows && oldRows || isSelectedWithOldRows()) {
      return ChangelogMode.all();
    }
    return follows && isKeyed ? ChangelogMode.upsert(true) : ChangelogMode.insertOnly();
  }

  /**
   * Whether a plain SELECT is being planned, which gets old rows by default so that its MIN, MAX
   * and Top-N retract. For other jobs that would change the graph that their savepoints fit. Only
   * the stack tells a source what it is planned for.
   */
  private boolean isSelectedWithOldRows() {
    return follows
        && isKeyed
        && !oldRows
        && !options.contains(OLD_ROWS)
        && StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(LakeTableSource::plansSelect);
  }

  /** Of the callers of the planner, only that for a SELECT takes a single operation. */
  private static boolean plansSelect(Stream<StackWalker.StackFrame> calls) {
    return calls
        .dropWhile(
            it ->
                it.getDeclaringClass() != TableEnvironmentImpl.class
                    || !it.getMethodName().equals("translate"))
        .skip(1)
        .limit(1)
        .anyMatch(it -> it.getMethodType().parameterList().equals(List.of(Operation.class)));
  }

  private boolean isChangelog() {
    return !getChangelogMode().containsOnly(RowKind.INSERT);
  }

  @Override
  public boolean supportsNestedProjection() {
    return false;
  }

  @Override
  public void applyProjection(int[][] fields, DataType produced) {
    type = Projection.of(fields).project(table.getPhysicalRowDataType());
  }

  /** They skip files and rows of the first version. Changes are filtered by Flink alone. */
  @Override
  public Result applyFilters(List<ResolvedExpression> conditions) {
    var accepted = new ArrayList<ResolvedExpression>();
    for (ResolvedExpression condition : conditions) {
      Where filter = translator.translate(condition);
      if (filter != null) {
        accepted.add(condition);
        filters.add(filter);
      }
    }
    return Result.of(accepted, conditions);
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return new DataStreamScanProvider() {
      @Override
      public DataStream<RowData> produceDataStream(
          ProviderContext provider, StreamExecutionEnvironment env) {
        var demands = new Demands();
        demands.wholeUpdates = isSelectedWithOldRows();
        var reading =
            new Reading(
                target,
                (RowType) type.getLogicalType(),
                start,
                List.copyOf(filters),
                true,
                follows,
                isKeyed,
                oldRows || isSelectedWithOldRows(),
                !oldRows && options.contains(OLD_ROWS),
                env.getCheckpointConfig().isCheckpointingEnabled(),
                demands,
                follows || !start.equals(Start.LATEST) ? null : Scans.join(env, target),
                options.get(ACCEPTED));
        DataStreamSource<RowData> rows = reading.addTo(env, WatermarkStrategy.noWatermarks());
        provider.generateUid("source").ifPresent(rows::uid);
        Integer parallelism = options.get(FactoryUtil.SOURCE_PARALLELISM);
        if (parallelism == null || !isChangelog()) {
          return rows;
        }
        DataStream<RowData> ordered = rows.setParallelism(parallelism).global();
        ordered.getTransformation().setParallelism(env.getParallelism(), false);
        return ordered;
      }

      @Override
      public boolean isBounded() {
        return !follows;
      }

      /**
       * Told of it, Flink would shuffle changes by the places that the key had before projection.
       */
      @Override
      public Optional<Integer> getParallelism() {
        return isChangelog()
            ? Optional.empty()
            : options.getOptional(FactoryUtil.SOURCE_PARALLELISM);
      }
    };
  }

  @Override
  public DynamicTableSource copy() {
    var copy = new LakeTableSource(target, translator, table);
    copy.type = type;
    copy.filters.addAll(filters);
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Ledgerline";
  }
}
