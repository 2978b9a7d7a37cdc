package dev.ledgerline.spark;

import dev.ledgerline.Changes;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What a write has read of its own table, and the columns that it leaves out. */
final class Inputs {
  private final LakeTable table;
  private List<Read> reads;
  private Set<String> leftOut;

  /** A write, to which {@link LakeExtension} shows its inputs before it starts. */
  interface Owner {
    Inputs inputs();
  }

  Inputs(LakeTable table) {
    this.table = table;
  }

  void show(List<Read> all, Set<String> leftOut) {
    reads = all.stream().filter(it -> it.isOf(table)).toList();
    this.leftOut = leftOut;
  }

  private void requireShown() {
    if (reads == null) {
      throw new InvalidInputException(
          ("this write to \"%s\" cannot be checked without the extension %s: "
                  + "give Spark the jar before the session starts, as with --jars")
              .formatted(table, LakeExtension.class.getName()));
    }
  }

  Set<String> leftOut() {
    requireShown();
    return leftOut;
  }

  /** The rows that its scans ask for, if it has any. */
  Optional<Where> range() {
    requireShown();
    return reads.isEmpty()
        ? Optional.empty()
        : Optional.of(Where.or(reads.stream().map(Read::range).toArray(Where[]::new)));
  }

  /** The oldest version that it has read. */
  Optional<TableView> oldest() {
    requireShown();
    return reads.stream().map(Read::view).min(Comparator.comparingLong(TableView::version));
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
