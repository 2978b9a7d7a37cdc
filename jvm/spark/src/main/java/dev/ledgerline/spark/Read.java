package dev.ledgerline.spark;

import dev.ledgerline.TableView;
import dev.ledgerline.Where;

/** The rows of a table that a scan asks for, at its query's snapshot. */
record Read(LakeTable table, Query query, Where range) {
  /** A scan of a table's rows. */
  interface Source {
    Read read();
  }

  TableView view() {
    return query.view(table);
  }

  /** Whether it meant the present rows of this table, through whichever catalog. */
  boolean isOf(LakeTable other) {
    return !table.isPast
        && table.id().equals(other.id())
        && table.address.lake().address().equals(other.address.lake().address());
  }
}
