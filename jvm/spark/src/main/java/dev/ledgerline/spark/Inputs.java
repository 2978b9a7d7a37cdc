package dev.ledgerline.spark;

import dev.ledgerline.Changes;
import dev.ledgerline.Commit;
import dev.ledgerline.ConflictException;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.FencedException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Isolation;
import dev.ledgerline.Source;
import dev.ledgerline.Staged;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** What a write has read in its lake, and the columns that it leaves out. */
final class Inputs {
  private final LakeTable table;
  private LogicalPlan plan;
  private List<Read> reads;
  private List<Read> others;
  private Set<String> leftOut;

  /** A write, to which {@link LakeExtension} shows its inputs before it starts. */
  interface Owner {
    Inputs inputs();
  }

  Inputs(LakeTable table) {
    this.table = table;
  }

  void show(LogicalPlan plan, Set<String> leftOut) {
    List<Read> all = Lineage.of(plan);
    this.plan = plan;
    others = all.stream().filter(it -> it.isBeside(table) && !it.isOf(table)).toList();
    reads = all.stream().filter(it -> it.isOf(table)).toList();
    this.leftOut = leftOut;
  }

  private void requireShown() {
    if (reads == null) {
      throw LakeExtension.missing("this write to \"" + table + "\"");
    }
  }

  Set<String> leftOut() {
    requireShown();
    return leftOut;
  }

  /** The rows that its scans of its own table ask for, if it has any. */
  Optional<Where> range() {
    requireShown();
    return reads.isEmpty() ? Optional.empty() : Optional.of(rangeOf(reads));
  }

  private static Where rangeOf(List<Read> reads) {
    return Where.or(reads.stream().map(Read::range).toArray(Where[]::new));
  }

  /** The oldest version of its own table that it has read. */
  Optional<TableView> oldest() {
    requireShown();
    return oldestOf(reads);
  }

  private static Optional<TableView> oldestOf(List<Read> reads) {
    return reads.stream().map(Read::view).min(Comparator.comparingLong(TableView::version));
  }

  /** What it has read of each other table, and then these. */
  private List<Source> sources(Source... more) {
    requireShown();
    var tables = others.stream().collect(Collectors.groupingBy(it -> it.table().id())).values();
    return Stream.concat(tables.stream().map(Inputs::source), Stream.of(more)).toList();
  }

  private static Source source(List<Read> reads) {
    return new Source(oldestOf(reads).orElseThrow(), rangeOf(reads), Isolation.WRITE_SERIALIZABLE);
  }

  /** Saves appends or upserts. Only a serializable table minds that they have read it. */
  Commit commit(Table to, List<Staged> shares) {
    boolean isMinded = range().isPresent() && table.isSerializable();
    return table.unlessUndone(to.commit(shares, isMinded ? sources(source(reads)) : sources()));
  }

  /** Saves a statement's edits, which were made against this view. */
  Commit commit(EditPlan edits, TableView view, List<Staged> shares) {
    requireShown();
    if (table.isSerializable() && !reads.isEmpty()) {
      var scanned = new Source(view, rangeOf(reads), Isolation.SERIALIZABLE);
      return table.commit(edits, view, shares, sources(scanned));
    }
    var lookups = new Lookups(table, plan);
    if (edits.operation() == Operation.OVERWRITE || !lookups.nameKeys()) {
      return table.commit(edits, view, shares, sources());
    }
    // Listing the keys takes another job, which is spared if no row that it scanned has changed.
    var scanned = new Source(view, edits.range(), Isolation.SERIALIZABLE);
    try {
      return table.commit(edits, view, shares, sources(scanned));
    } catch (ConflictException changed) {
      if (changed instanceof FencedException) {
        throw changed;
      }
      List<Staged> claims = lookups.stage().orElseThrow(() -> changed);
      return table.commit(
          edits, view, Stream.concat(shares.stream(), claims.stream()).toList(), sources());
    }
  }

  /** Refuses a write that takes rows away from this version, but has read other rows. */
  void requireCurrent(TableView view) {
    long read = oldest().orElse(view).version();
    if (read >= view.version()) {
      return;
    }
    try (Changes missed = table.open().changes(read, view.version(), false)) {
      if (!missed.splits(Integer.MAX_VALUE).isEmpty()) {
        throw new InvalidInputException(
            ("this write uses a copy of version %d of \"%s\", and conflicts with the changes "
                    + "since. Read the table again, after unpersist() or REFRESH TABLE if cached")
                .formatted(read, table));
      }
    }
  }
}
