package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.util.FlinkRuntimeException;

/** Stops a sink whose plan is right only while it writes all of its table's columns. */
final class AddedColumns {
  private AddedColumns() {}

  /**
   * Fails the job for good if a column that it was planned without has a value. One that is written
   * after this call is newer than all the rows that the sink has had, so those rightly keep it.
   */
  static void refuseValues(Destination planned, Lake lake) {
    try (TableView view = planned.table(lake).latest()) {
      for (String column : view.columnsBeyond(planned)) {
        if (view.scan().where(Where.not(Where.isNull(column))).count() > 0) {
          throw new SuppressRestartsException(new FlinkRuntimeException(refusal(planned, column)));
        }
      }
    } catch (NotFoundException expected) {
      // A table that is yet to be created has no values, and the commit tells of a dropped one.
    }
  }

  private static String refusal(Destination planned, String column) {
    return Hazard.UNLISTED_COLUMNS.refusal(
        ("the column \"%s\" of \"%s\" is new or has a new field, and has values. This job's plan"
                + " cannot tell an update from a row that goes and comes back, so a key could keep"
                + " or lose those wrongly. Have the job write all the columns, and restore its last"
                + " checkpoint")
            .formatted(column, planned.name()));
  }
}
