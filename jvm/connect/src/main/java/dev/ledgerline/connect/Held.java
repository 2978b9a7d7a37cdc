package dev.ledgerline.connect;

import dev.ledgerline.Table;

/** A table's place in one partition. */
record Held(Table table, Place place) {
  /** The mark of the name by which records went to the table. Earlier releases stored none. */
  String mark(SinkConfig config) {
    return place
        .mark()
        .orElseGet(() -> Place.markOf(config.mayRoute() ? table.name() : to(config)));
  }

  /** Whether the partition's records go to this table, or did so until it was renamed. */
  boolean isOf(SinkConfig config) {
    return config.mayRoute() || isTarget(config) || mark(config).equals(Place.markOf(to(config)));
  }

  /** Whether another table may now get the records that this one got. */
  boolean isRenamed(SinkConfig config) {
    return config.mayRoute() ? !mark(config).equals(Place.markOf(table.name())) : !isTarget(config);
  }

  private boolean isTarget(SinkConfig config) {
    return table.name().equals(to(config));
  }

  private String to(SinkConfig config) {
    return config.table(place.partition().topic());
  }
}
