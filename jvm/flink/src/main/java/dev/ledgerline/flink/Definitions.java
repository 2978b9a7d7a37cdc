package dev.ledgerline.flink;

import dev.ledgerline.Alteration;
import dev.ledgerline.Isolation;
import dev.ledgerline.Spans;
import dev.ledgerline.TableOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.TableChange;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.types.DataType;
import org.apache.flink.util.TimeUtils;

/** A table's definition in the terms of Flink's DDL, and back. Any other option is a property. */
final class Definitions {
  private static final String PARTITION_BY = "partition-by";
  private static final String RETENTION = "retention";
  private static final String GRACE = "grace";
  private static final String ISOLATION = "isolation";

  /** A comma that is not within brackets, as that of {@code bucket(8, id)} is. */
  private static final String OUTER_COMMA = "\\s*,\\s*(?![^(]*\\))";

  private Definitions() {}

  static CatalogTable describe(Schema schema, TableOptions settings) {
    var columns = org.apache.flink.table.api.Schema.newBuilder();
    for (Field field : schema.getFields()) {
      DataType type = FlinkTypes.toFlink(field);
      columns.column(
          field.getName(), settings.key().contains(field.getName()) ? type.notNull() : type);
    }
    if (!settings.key().isEmpty()) {
      columns.primaryKey(settings.key());
    }
    var options = new HashMap<>(settings.properties());
    options.put(RETENTION, TimeUtils.formatWithHighestUnit(settings.retention()));
    options.put(GRACE, TimeUtils.formatWithHighestUnit(settings.grace()));
    options.put(ISOLATION, settings.isolation().toString());
    if (!settings.partitionBy().isEmpty()) {
      options.put(PARTITION_BY, String.join(", ", settings.partitionBy()));
    }
    return new StoredTable(columns.build(), Map.copyOf(options), options);
  }

  static Schema schema(ResolvedSchema schema) {
    if (!schema.getWatermarkSpecs().isEmpty()) {
      throw TablesOnlyCatalog.lacks("watermarks");
    }
    return new Schema(schema.getColumns().stream().map(Definitions::field).toList());
  }

  private static Field field(Column column) {
    if (!column.isPhysical()) {
      throw TablesOnlyCatalog.lacks("computed or metadata columns, such as " + column.getName());
    }
    return FlinkTypes.toArrow(column.getName(), column.getDataType().getLogicalType());
  }

  static TableOptions settings(ResolvedCatalogTable table) {
    var options = new HashMap<>(table.getOptions());
    if (options.containsKey("connector")) {
      throw TablesOnlyCatalog.lacks("tables of other connectors: use CREATE TEMPORARY TABLE");
    } else if (table.getDistribution().isPresent()) {
      throw TablesOnlyCatalog.lacks("DISTRIBUTED BY: set 'partition-by' to 'bucket(n, column)'");
    }
    var partitions = new ArrayList<>(table.getPartitionKeys());
    take(options, PARTITION_BY)
        .ifPresent(it -> partitions.addAll(List.of(it.strip().split(OUTER_COMMA))));
    return new TableOptions(
        table
            .getResolvedSchema()
            .getPrimaryKey()
            .map(UniqueConstraint::getColumns)
            .orElse(List.of()),
        partitions,
        take(options, RETENTION).map(Spans::parse).orElse(null),
        take(options, GRACE).map(Spans::parse).orElse(null),
        take(options, ISOLATION).map(Isolation::of).orElse(Isolation.WRITE_SERIALIZABLE),
        options);
  }

  private static Optional<String> take(Map<String, String> options, String name) {
    return Optional.ofNullable(options.remove(name));
  }

  static Alteration alteration(TableChange change) {
    if (change instanceof TableChange.AddColumn add && add.getPosition() == null) {
      return Alteration.addColumn(field(add.getColumn()));
    } else if (change instanceof TableChange.ModifyColumnName rename) {
      return Alteration.renameColumn(rename.getOldColumnName(), rename.getNewColumnName());
    } else if (change instanceof TableChange.DropColumn drop) {
      return Alteration.dropColumn(drop.getColumnName());
    } else if (change instanceof TableChange.ModifyPhysicalColumnType widen
        && field(widen.getOldColumn()).isNullable() == field(widen.getNewColumn()).isNullable()) {
      return Alteration.widenColumn(
          widen.getOldColumn().getName(), field(widen.getNewColumn()).getType());
    } else if (change instanceof TableChange.SetOption set) {
      return switch (set.getKey()) {
        case RETENTION -> Alteration.retention(Spans.parse(set.getValue()));
        case GRACE -> Alteration.grace(Spans.parse(set.getValue()));
        case ISOLATION -> Alteration.isolation(Isolation.of(set.getValue()));
        default -> Alteration.property(set.getKey(), set.getValue());
      };
    } else if (change instanceof TableChange.ResetOption reset) {
      return Alteration.property(reset.getKey(), null);
    }
    throw TablesOnlyCatalog.lacks("such change of a table: " + change);
  }
}
