package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import java.io.Serializable;

/**
 * Where a sink writes, or a source reads.
 *
 * @param address what the sinks of one lake have in common
 */
record Target(String uri, LakeOptions options, String address, Destination destination)
    implements Serializable {
  /** What tells its table from those of every lake. */
  record Id(String address, long table) {}

  Id id() {
    return new Id(address, destination.id());
  }

  Lake open() {
    return Lake.open(uri, options);
  }
}
