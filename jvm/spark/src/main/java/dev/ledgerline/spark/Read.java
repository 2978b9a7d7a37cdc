package dev.ledgerline.spark;

import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.List;

/** The rows of a table that a scan asks for, at its query's snapshot. */
record Read(LakeTable table, Query query, Where range) {
  /** A scan of a table's rows or changes. */
  interface Source {
    List<Read> reads();
  }

  TableView view() {
    return query.view(table);
  }

  /** Whether it meant the present rows of this table, through whichever catalog. */
  boolean isOf(LakeTable other) {
    return table.isPresentOf(other);
  }

  /** Whether it meant the present rows of any table in this lake. */
  boolean isIn(Address lake) {
    return table.isPresentIn(lake);
  }
}
