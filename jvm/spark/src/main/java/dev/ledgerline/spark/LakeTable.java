package dev.ledgerline.spark;

import dev.ledgerline.Commit;
import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Source;
import dev.ledgerline.Staged;
import dev.ledgerline.TableOptions;
import dev.ledgerline.TableView;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsRowLevelOperations;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TruncatableTable;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperationBuilder;
import org.apache.spark.sql.connector.write.RowLevelOperationInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A table with the columns that Spark found. Unless it is of the past, each query reads it anew.
 */
final class LakeTable
    implements SupportsRead,
        SupportsWrite,
        SupportsMetadataColumns,
        SupportsRowLevelOperations,
        TruncatableTable {
  static final String ROW_ID = "_row_id";

  final Address address;
  final TableView loaded;
  final boolean isPast;
  final Destination planned;
  final TableOptions settings;
  final StructType rowType;

  LakeTable(Address address, TableView loaded, boolean isPast) {
    this.address = address;
    this.loaded = loaded;
    this.isPast = isPast;
    planned = loaded.destination();
    settings = loaded.settings();
    rowType = SparkTypes.toSpark(loaded.schema().getFields(), settings.key());
  }

  dev.ledgerline.Table open() {
    return planned.table(address.lake());
  }

  @Override
  public String name() {
    return planned.name();
  }

  @Override
  public String id() {
    return "%016x".formatted(planned.id());
  }

  @Override
  public Column[] columns() {
    return CatalogV2Util.structTypeToV2Columns(rowType);
  }

  @Override
  public MetadataColumn[] metadataColumns() {
    record RowId(String name, DataType dataType, boolean isNullable) implements MetadataColumn {}

    return new MetadataColumn[] {new RowId(ROW_ID, DataTypes.LongType, false)};
  }

  @Override
  public Transform[] partitioning() {
    return settings.partitionBy().stream().map(Definitions::transform).toArray(Transform[]::new);
  }

  @Override
  public Map<String, String> properties() {
    return Definitions.properties(settings);
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(
        TableCapability.BATCH_READ,
        TableCapability.MICRO_BATCH_READ,
        TableCapability.BATCH_WRITE,
        TableCapability.STREAMING_WRITE,
        TableCapability.AUTOMATIC_SCHEMA_EVOLUTION,
        TableCapability.TRUNCATE,
        TableCapability.OVERWRITE_BY_FILTER,
        TableCapability.OVERWRITE_DYNAMIC);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    return new LakeScanBuilder(this, new Options(options));
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return LakeWriteBuilder.of(this, info);
  }

  @Override
  public RowLevelOperationBuilder newRowLevelOperationBuilder(RowLevelOperationInfo info) {
    requirePresent();
    return () -> new RowChange(this, info.command());
  }

  @Override
  public boolean truncateTable() {
    OwnOptions.requireLoaded("this write to \"" + this + "\"");
    requirePresent();
    Usage.TRUNCATION.check(CaseInsensitiveStringMap.empty());
    var plan = new EditPlan(Operation.OVERWRITE, null, false, false, null);
    var inputs = Inputs.none(this);
    TableView view = open().latest();
    LakeWrite.settle(address, () -> inputs.commit(plan, view, List.of()));
    return true;
  }

  boolean isPresentOf(LakeTable other) {
    return id().equals(other.id()) && isPresentIn(other.address);
  }

  boolean isPresentIn(Address lake) {
    return !isPast && address.lake().address().equals(lake.lake().address());
  }

  /**
   * Fails if that version shares no column with this one, as after a replace. A plan may rest on
   * what was known of columns that it does not read, such as that they have no nulls.
   */
  void requireUnreplaced(TableView found) {
    // A column that has only gained or lost a field lies beyond the other version one way.
    if (found.version() != loaded.version()
        && found.destination().id() == planned.id()
        && found.columnsBeyond(planned).size() == found.schema().getFields().size()
        && loaded.columnsBeyond(found.destination()).size() == rowType.size()) {
      throw new InvalidInputException(
          "\""
              + this
              + "\" has been replaced, and is not as the job was planned for: plan it again");
    }
  }

  void requirePresent() {
    if (isPast) {
      throw new InvalidInputException(
          "a view of version %d of \"%s\" cannot be written to: write to the table itself"
              .formatted(loaded.version(), this));
    }
  }

  Commit commit(EditPlan plan, TableView read, List<Staged> shares, List<Source> sources) {
    return unlessUndone(planned.commitEdits(address.lake(), plan, read, shares, sources));
  }

  /** A repeat of a batch saves nothing, so it must not succeed if the table has lost that batch. */
  Commit unlessUndone(Commit commit) {
    if (commit.replayed() && open().isUndone(commit.version())) {
      throw new InvalidInputException(
          "a restore of \"%s\" has undone this batch. To write its rows again, name a new writer"
              .formatted(this));
    }
    return commit;
  }

  /** Spark finds its cached copies of a table by this, to use them and to refresh them. */
  @Override
  public boolean equals(Object other) {
    return other instanceof LakeTable it && identity().equals(it.identity());
  }

  @Override
  public int hashCode() {
    return identity().hashCode();
  }

  private List<Object> identity() {
    return List.of(address, planned.id(), rowType, isPast ? loaded.version() : -1);
  }

  @Override
  public String toString() {
    return name();
  }
}
