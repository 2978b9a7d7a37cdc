package dev.ledgerline.flink;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.abilities.SupportsPartitioning;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** {@link LakeSink} for SQL. */
final class LakeTableSink
    implements DynamicTableSink, SupportsPartitioning, SupportsTargetColumnWriting {
  private final LakeTableFactory lake;
  private final String table;
  private final Map<String, String> options;
  private final RowType type;
  private final int keyColumns;
  private Set<String> columns;

  LakeTableSink(
      LakeTableFactory lake,
      String table,
      Map<String, String> options,
      RowType type,
      int keyColumns) {
    this.lake = lake;
    this.table = table;
    this.options = options;
    this.type = type;
    this.keyColumns = keyColumns;
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requested) {
    // Flink holds even a delete that has only its key to every NOT NULL.
    long required = type.getChildren().stream().filter(it -> !it.isNullable()).count();
    return keyColumns > 0 && !requested.containsOnly(RowKind.INSERT)
        ? ChangelogMode.upsert(required == keyColumns)
        : ChangelogMode.insertOnly();
  }

  /** The columns that an INSERT does not list keep their values, as in any upsert. */
  @Override
  public boolean applyTargetColumns(int[][] paths) {
    if (paths.length > 0) {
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
    options.forEach((name, value) -> set(sink, name, value));
    return (DataStreamSinkProvider)
        (provider, rows) -> sink.uids(provider::generateUid).write(rows, type);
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
    var copy = new LakeTableSink(lake, table, options, type, keyColumns);
    copy.columns = columns;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Ledgerline";
  }
}
