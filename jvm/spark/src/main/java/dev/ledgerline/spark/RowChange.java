package dev.ledgerline.spark;

import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.Where;
import dev.ledgerline.spark.RowWriter.Share;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.DeltaBatchWrite;
import org.apache.spark.sql.connector.write.DeltaWrite;
import org.apache.spark.sql.connector.write.DeltaWriteBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsDelta;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A merge, an update or a delete. It names rows by their ids, and writes no file again. */
final class RowChange implements SupportsDelta {
  private final LakeTable table;
  private final Command command;

  RowChange(LakeTable table, Command command) {
    this.table = table;
    this.command = command;
  }

  @Override
  public Command command() {
    return command;
  }

  @Override
  public NamedReference[] rowId() {
    return Stream.concat(Stream.of(LakeTable.ROW_ID), table.settings.key().stream())
        .map(Definitions::column)
        .toArray(NamedReference[]::new);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    // These are the options of the statement, which its write checks.
    return table.newScanBuilder(CaseInsensitiveStringMap.empty());
  }

  @Override
  public DeltaWriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    return new Builder(
        table, Operation.valueOf(command.name()), info, Query.using(table), new Inputs(table));
  }

  private record Builder(
      LakeTable table, Operation operation, LogicalWriteInfo info, Query query, Inputs inputs)
      implements DeltaWriteBuilder, DeltaWrite, Inputs.Owner {
    @Override
    public DeltaWrite build() {
      return this;
    }

    @Override
    public boolean claimsKeys() {
      return true;
    }

    @Override
    public DeltaBatchWrite toBatch() {
      Usage.ROW_CHANGE.check(info.options());
      // Spark drops a scan that can give no rows.
      Where read = inputs.range().orElse(Where.or());
      var options = new Options(info.options());
      var plan = new EditPlan(operation, read, true, options.yields(), options.token());
      // With a key, the commit refuses only the changes of its own keys that a copy has missed.
      if (table.settings.key().isEmpty()) {
        inputs.requireCurrent(query.view(table), plan.token());
      } else {
        inputs.requireSameColumns(query.view(table));
      }
      inputs.takeCheckpoints();
      Destination to = table.planned;
      return new LakeWrite(
          new RowWriter.Factory(
              table.address,
              lake -> to.stageEdits(lake, plan),
              info.schema(),
              info.rowIdSchema().orElseThrow(),
              Partitions.NONE),
          shares -> inputs.commit(plan, query.view(table), Share.staged(shares)));
    }

    @Override
    public String toString() {
      return table.name();
    }
  }
}
