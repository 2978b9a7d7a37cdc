package dev.ledgerline.spark;

import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.TableOptions;
import dev.ledgerline.spark.RowWriter.Share;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The table of a {@code CREATE TABLE AS} or a {@code REPLACE TABLE}, which one commit saves. */
final class PendingTable implements StagedTable, SupportsWrite {
  private final Address address;
  private final String name;
  private final TableInfo asked;
  private final TableOptions settings;
  private final StructType columns;

  /** The table that it replaces, or null. */
  private final LakeTable old;

  /** Where the rows of a new table go, or null. */
  private final Destination reserved;

  /** The analyzed query that gives its rows, once the extension has shown that. */
  private LogicalPlan query;

  private boolean hasRows;

  private PendingTable(Address address, String name, TableInfo asked, LakeTable old) {
    this.address = address;
    this.name = name;
    this.asked = asked;
    this.old = old;
    settings = Definitions.settings(asked);
    columns = CharVarcharUtils.replaceCharVarcharWithStringInSchema(asked.schema());
    reserved =
        old == null
            ? address.lake().reserveTable(name, SparkTypes.toArrow(asked.schema()), settings)
            : null;
  }

  static PendingTable creating(Address address, String name, TableInfo table) {
    return new PendingTable(address, name, table, null);
  }

  static PendingTable replacing(LakeTable old, TableInfo table) {
    OwnOptions.requireLoaded("this write to \"" + old + "\"");
    return new PendingTable(old.address, old.name(), table, old);
  }

  void show(LogicalPlan query) {
    this.query = query;
  }

  private boolean keepsSettings() {
    return (settings.partitionBy().isEmpty()
            || settings.partitionBy().equals(old.settings.partitionBy()))
        && old.properties().entrySet().containsAll(Definitions.properties(settings).entrySet());
  }

  /**
   * Spark's way to overwrite a table is to replace it, so with the same columns and settings this
   * is an overwrite: the table keeps its key, and the jobs that follow it go on.
   */
  private boolean isOverwrite() {
    return old != null
        && old.rowType.catalogString().equals(columns.catalogString())
        && keepsSettings();
  }

  private Write write(LogicalWriteInfo info) {
    var options = new Options(info.options());
    // A dynamic overwrite keeps rows, so it keeps the table that they are in.
    boolean isDynamic = options.isDynamic().orElse(false) && old != null;
    if (isDynamic && !keepsSettings()) {
      throw new InvalidInputException(
          "a dynamic overwrite cannot change the partitions or the settings of \"" + old + "\"");
    } else if (isDynamic || isOverwrite()) {
      return LakeWriteBuilder.of(old, info).truncate().build();
    } else if (old != null) {
      LakeWriteBuilder.checkProperties(old, options);
      new UnseenColumns(old, columns).refuse(query);
    }
    return new Filling(destination(), info, new Inputs(address, old));
  }

  private Destination destination() {
    return old == null ? reserved : old.loaded.replacement(SparkTypes.toArrow(columns), settings);
  }

  /** The write of a new table's rows, or of those of a replacement. */
  private record Filling(Destination to, LogicalWriteInfo info, Inputs inputs)
      implements Write, Inputs.Owner {
    @Override
    public BatchWrite toBatch() {
      Usage.CREATION.check(info.options());
      var options = new Options(info.options());
      var plan =
          new EditPlan(
              Operation.APPEND, null, LakeWriteBuilder.checksKeys(options), options.yields(), null);
      Destination table = to;
      return new LakeWrite(
          new RowWriter.Factory(inputs.lake, lake -> table.stageEdits(lake, plan), info.schema()),
          shares -> inputs.create(to, Share.staged(shares)));
    }

    @Override
    public String toString() {
      return to.name();
    }
  }

  private void commitEmpty() {
    Columns.checkDeclared(asked.schema());
    // Unlike a query's, columns that are declared say whether they may be null.
    if (isOverwrite()
        && SparkTypes.toSpark(SparkTypes.toArrow(columns).getFields(), old.settings.key())
            .equals(old.rowType)) {
      old.truncateTable();
    } else {
      Usage.TRUNCATION.check(CaseInsensitiveStringMap.empty());
      Inputs inputs = old == null ? new Inputs(address, null) : Inputs.none(old);
      LakeWrite.settle(address, () -> inputs.create(destination(), List.of()));
    }
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Column[] columns() {
    return isOverwrite() ? old.columns() : asked.columns();
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_WRITE, TableCapability.TRUNCATE);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    record Builder(Write build) implements SupportsTruncate {
      @Override
      public WriteBuilder truncate() {
        return this;
      }
    }

    hasRows = true;
    return new Builder(write(info));
  }

  @Override
  public void commitStagedChanges() {
    if (!hasRows) {
      commitEmpty();
    }
  }

  @Override
  public void abortStagedChanges() {}
}
