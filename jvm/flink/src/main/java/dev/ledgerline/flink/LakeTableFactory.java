package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;

/**
 * Makes the sources and sinks of a catalog's tables. The lake's credentials stay here, out of their
 * options.
 */
record LakeTableFactory(String uri, LakeOptions options)
    implements DynamicTableSinkFactory, DynamicTableSourceFactory {
  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    // A table that is yet to be made has no hints.
    if (context.getCatalogTable().getOrigin() instanceof StoredTable stored) {
      stored.requireHintsOf("sink.");
    }
    return new LakeTableSink(this, context);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    if (context.getCatalogTable().getOrigin() instanceof StoredTable stored) {
      stored.requireHintsOf("scan.");
    }
    try (Lake lake = Lake.open(uri, options)) {
      Destination table = lake.table(context.getObjectIdentifier().getObjectName()).destination();
      var target = new Target(uri, options, lake.address(), table);
      return new LakeTableSource(target, new Filters(table.schema(lake)), context);
    }
  }

  @Override
  public String factoryIdentifier() {
    return "ledgerline";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
