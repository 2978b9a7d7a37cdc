package dev.ledgerline.spark;

import dev.ledgerline.Isolation;
import dev.ledgerline.Where;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Some rows of a table that have reached the driver, and the versions that others have made since.
 * The reader knows what its own commits did, so those do not outdate it.
 */
final class DriverRead {
  private static final int MOST_GAPS = 128;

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

  /** The version of the last read that it stands for. */
  private long lastSeen;

  /** A gap ends wherever the rows were read again, unless it was joined out of several. */
  private record Gap(long after, long through, boolean isJoined) {
    boolean mayChange(LakeTable table, Where rows) {
      return isJoined
          ? RowSets.mayHaveChanges(table.open(), after, through)
          : RowSets.mayDiffer(table.open(), rows, after, through);
    }
  }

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
    lastSeen = version;
  }

  /** The batch of a stream that ends at this version, which {@code foreachBatch} may be given. */
  static DriverRead ofBatch(LakeTable table, long version) {
    return new DriverRead(table, Where.and(), version, false, null, null);
  }

  /** A read of all the rows, which stands for these, which are alike. It has all their gaps. */
  static DriverRead widened(List<DriverRead> reads) {
    DriverRead oldest = reads.stream().min(Comparator.comparingLong(it -> it.version)).get();
    boolean serializable = reads.stream().anyMatch(it -> it.isSerializable);
    var wide =
        new DriverRead(
            oldest.table, Where.and(), oldest.version, serializable, oldest.thread, null);
    wide.known = reads.stream().mapToLong(DriverRead::known).max().getAsLong();
    wide.lastSeen = wide.known;
    reads.stream()
        .flatMap(it -> it.gapsThrough(wide.known).stream())
        .distinct()
        .sorted(Comparator.comparingLong(Gap::after))
        .forEach(wide::add);
    return wide;
  }

  private synchronized long known() {
    return known;
  }

  private synchronized List<Gap> gapsThrough(long through) {
    reach(through);
    return List.copyOf(gaps);
  }

  boolean isAlike(DriverRead other) {
    return thread == other.thread && table.isPresentOf(other.table);
  }

  /** Stands for the other too, which is alike, if it can. A row may live only in that version. */
  synchronized boolean absorbs(DriverRead other) {
    // An execution that still runs may turn out to be a checkpoint's, whose reads are taken back.
    if (DriverReads.running(execution) != null
        || other.version < known && other.version != lastSeen
        || other.isSerializable && !isSerializable
        || !List.of(Where.and().toString(), other.range.toString()).contains(range.toString())) {
      return false;
    }
    reach(other.version);
    lastSeen = other.version;
    return true;
  }

  synchronized void noteOwnCommit(long commit) {
    reach(commit - 1);
    known = Math.max(known, commit);
  }

  private void reach(long through) {
    if (known < through) {
      add(new Gap(known, through, false));
      known = through;
    }
  }

  private void add(Gap gap) {
    gaps.add(gap);
    if (gaps.size() > MOST_GAPS) {
      Gap first = gaps.remove(0);
      gaps.set(0, new Gap(first.after, Math.max(first.through, gaps.get(0).through), true));
    }
  }

  /** The version after which others first changed those of its rows that are also in this range. */
  synchronized OptionalLong outdatedAfter(Where touched, long through) {
    reach(through);
    gaps.removeIf(it -> !it.mayChange(table, range));
    Where both = Where.and(range, touched);
    return gaps.stream().filter(it -> it.mayChange(table, both)).mapToLong(Gap::after).findFirst();
  }
}
