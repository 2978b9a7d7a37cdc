package dev.ledgerline.spark;

import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.TableOptions;
import dev.ledgerline.spark.RowWriter.Share;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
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

/** The table of a {@code CREATE TABLE AS} or a {@code REPLACE TABLE}, which one commit saves. */
final class PendingTable implements StagedTable, SupportsWrite {
  private final String name;
  private final Column[] columns;
  private final Function<LogicalWriteInfo, Write> withRows;
  private final Runnable withNone;
  private boolean hasRows;

  private PendingTable(
      String name,
      Column[] columns,
      Function<LogicalWriteInfo, Write> withRows,
      Runnable withNone) {
    this.name = name;
    this.columns = columns;
    this.withRows = withRows;
    this.withNone = withNone;
  }

  static PendingTable creating(Address address, String name, TableInfo table) {
    Destination to =
        address
            .lake()
            .reserveTable(name, SparkTypes.toArrow(table.schema()), Definitions.settings(table));
    return filling(address, to, table);
  }

  private static PendingTable filling(Address address, Destination to, TableInfo table) {
    var plan = new EditPlan(Operation.APPEND, null, true, false, null);
    RowWriter.Staging staging = lake -> to.stageEdits(lake, plan);
    return new PendingTable(
        to.name(),
        table.columns(),
        info ->
            new Write() {
              @Override
              public BatchWrite toBatch() {
                Usage.CREATION.check(info.options());
                return new LakeWrite(
                    new RowWriter.Factory(address, staging, info.schema()),
                    shares -> to.create(address.lake(), Share.staged(shares)));
              }
            },
        () -> {
          Columns.checkDeclared(table.schema());
          to.create(address.lake(), List.of());
        });
  }

  /**
   * Spark's way to overwrite a table is to replace it, so with the same columns and settings this
   * is an overwrite: the table keeps its key, and the jobs that follow it go on.
   */
  static PendingTable replacing(LakeTable old, TableInfo table) {
    StructType columns = CharVarcharUtils.replaceCharVarcharWithStringInSchema(table.schema());
    TableOptions asked = Definitions.settings(table);
    Supplier<PendingTable> anew =
        () -> {
          OwnOptions.requireLoaded("this write to \"" + old + "\"");
          Destination to = old.loaded.replacement(SparkTypes.toArrow(columns), asked);
          return filling(old.address, to, table);
        };
    if (!old.rowType.catalogString().equals(columns.catalogString())
        || !(asked.partitionBy().isEmpty()
            || asked.partitionBy().equals(old.settings.partitionBy()))
        || !old.properties().entrySet().containsAll(Definitions.properties(asked).entrySet())) {
      return anew.get();
    }
    return new PendingTable(
        old.name(),
        old.columns(),
        info -> LakeWriteBuilder.of(old, info).truncate().build(),
        () -> {
          // Unlike a query's, columns that are declared say whether they may be null.
          Columns.checkDeclared(table.schema());
          if (SparkTypes.toSpark(SparkTypes.toArrow(columns).getFields(), old.settings.key())
              .equals(old.rowType)) {
            old.truncateTable();
          } else {
            anew.get().commitStagedChanges();
          }
        });
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Column[] columns() {
    return columns;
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
    return new Builder(withRows.apply(info));
  }

  @Override
  public void commitStagedChanges() {
    if (!hasRows) {
      withNone.run();
    }
  }

  @Override
  public void abortStagedChanges() {}
}
