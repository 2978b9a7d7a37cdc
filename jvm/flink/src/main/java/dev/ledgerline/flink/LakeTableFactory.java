package dev.ledgerline.flink;

import dev.ledgerline.LakeOptions;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.types.logical.RowType;

/**
 * Makes the sinks of a catalog's tables. The lake's credentials stay here, out of their options.
 */
record LakeTableFactory(String uri, LakeOptions options)
    implements DynamicTableSinkFactory, DynamicTableSourceFactory {
  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    var type = (RowType) context.getPhysicalRowDataType().getLogicalType();
    boolean isKeyed = context.getPrimaryKeyIndexes().length > 0;
    return new LakeTableSink(
        this,
        context.getObjectIdentifier().getObjectName(),
        context.getCatalogTable().getOptions(),
        type,
        isKeyed);
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    throw new ValidationException(
        "this catalog can only be written to: read its tables through `ledgerline iceberg`");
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
