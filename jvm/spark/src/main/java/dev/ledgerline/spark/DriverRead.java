package dev.ledgerline.spark;

import dev.ledgerline.Isolation;
import dev.ledgerline.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Some rows of a table that have reached the driver, and the versions that others have made since.
 * The reader knows what its own commits did, so those do not outdate it.
 */
final class DriverRead {
  private static final int MOST_GAPS = 16;

  final LakeTable table;
  final Where range;
  final long version;
  final boolean isSerializable;

  /** The thread whose writes it is held against, or null for those of all threads. */
  final Thread thread;

  /** The id of the execution that made it, or null. */
  final String execution;

  /** The stretches of others' commits up to {@link #known} that may have changed its rows. */
  private final List<Gap> gaps = new ArrayList<>();

  private long known;

  private record Gap(long after, long through) {}

  DriverRead(Read read, Thread thread, String execution) {
    this(
        read.table(),
        read.range(),
        read.view().version(),
        read.view().settings().isolation() == Isolation.SERIALIZABLE,
        thread,
        execution);
  }

  private DriverRead(
      LakeTable table,
      Where range,
      long version,
      boolean isSerializable,
      Thread thread,
      String execution) {
    this.table = table;
    this.range = range;
    this.version = version;
    this.isSerializable = isSerializable;
    this.thread = thread;
    this.execution = execution;
    known = version;
  }

  /** The batch of a stream that ends at this version, which {@code foreachBatch} may be given. */
  static DriverRead ofBatch(LakeTable table, long version) {
    return new DriverRead(table, Where.and(), version, false, null, null);
  }

  /** A read of all the rows at its version, which stands for any number of later ones. */
  DriverRead widened(boolean serializable) {
    return new DriverRead(table, Where.and(), version, serializable, thread, null);
  }

  boolean isAlike(DriverRead other) {
    return thread == other.thread && table.isPresentOf(other.table);
  }

  /** Whether a write that it lets pass could not be refused for the other, which is alike. */
  boolean covers(DriverRead other) {
    // An execution that still runs may turn out to be a checkpoint's, whose reads are taken back.
    return DriverReads.running(execution) == null
        && version <= other.version
        && (isSerializable || !other.isSerializable)
        && List.of(Where.and().toString(), other.range.toString()).contains(range.toString());
  }

  synchronized void noteOwnCommit(long commit) {
    reach(commit - 1);
    known = Math.max(known, commit);
  }

  private void reach(long through) {
    if (known < through) {
      gaps.add(new Gap(known, through));
      known = through;
    }
    if (gaps.size() > MOST_GAPS) {
      long after = gaps.remove(0).after;
      gaps.set(0, new Gap(after, gaps.get(0).through));
    }
  }

  /** The version after which others first changed those of its rows that are also in this range. */
  synchronized OptionalLong outdatedAfter(Where touched, long through) {
    reach(through);
    gaps.removeIf(it -> !RowSets.mayDiffer(table.open(), range, it.after, it.through));
    Where both = Where.and(range, touched);
    return gaps.stream()
        .filter(it -> RowSets.mayDiffer(table.open(), both, it.after, it.through))
        .mapToLong(Gap::after)
        .findFirst();
  }
}
