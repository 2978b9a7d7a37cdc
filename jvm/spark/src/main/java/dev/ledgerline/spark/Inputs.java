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
import dev.ledgerline.Token;
import dev.ledgerline.Where;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;

/** What a write has read in its lake, and the columns that it leaves out. */
final class Inputs {
  private final LakeTable table;
  private List<Read> reads;
  private List<Read> others;
  private Insert insert;

  /** Null unless it claims keys that it looks for in its table. */
  private Lookups lookups;

  /**
   * What the optimizer hides of an append or an overwrite: the columns that it leaves out, whether
   * it is a merge that only inserts, and whether it is a stream's batch whose rows have no order.
   */
  record Insert(Set<String> leftOut, boolean isMerge, boolean isUnordered) {
    static final Insert PLAIN = new Insert(Set.of(), false, false);
    static final Insert UNORDERED = new Insert(Set.of(), false, true);
    static final TreeNodeTag<Insert> TAG = new TreeNodeTag<>("ledgerline.insert");
  }

  /** A write, to which {@link LakeExtension} shows its inputs before it starts. */
  interface Owner {
    Inputs inputs();

    /** Whether it conflicts with others' writes of the keys that it looks for. */
    default boolean claimsKeys() {
      return false;
    }
  }

  Inputs(LakeTable table) {
    this.table = table;
  }

  void show(LogicalPlan plan, Insert insert) {
    List<Read> all = Lineage.of(plan);
    others = all.stream().filter(it -> it.isBeside(table) && !it.isOf(table)).toList();
    reads = all.stream().filter(it -> it.isOf(table)).toList();
    this.insert = insert;
  }

  /** Finds the keys that a statement looks for, and gives the plan that it must then run. */
  LogicalPlan planLookups(LogicalPlan statement) {
    var found = new Lookups(table, statement);
    lookups = found.nameKeys() ? found : null;
    return lookups == null ? statement : lookups.plan;
  }

  /** Runs the sources that may run only once, as the statement starts. */
  void takeCheckpoints() {
    if (lookups != null) {
      lookups.checkpoints.take();
    }
  }

  private void requireShown() {
    if (reads == null) {
      throw LakeExtension.missing("this write to \"" + table + "\"");
    }
  }

  Insert insert() {
    requireShown();
    return insert;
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
  Commit commit(Table to, List<Staged> shares, Long upserted) {
    List<Source> all = range().isPresent() ? sources(source(reads)) : sources();
    return table.unlessUndone(to.commit(shares, all, upserted));
  }

  /** Saves a statement's edits, which were made against this view. */
  Commit commit(EditPlan edits, TableView view, List<Staged> shares) {
    Where range = range().orElse(Where.or());
    boolean goesByKey = edits.operation() != Operation.OVERWRITE && !table.settings.key().isEmpty();
    TableView read = goesByKey ? oldest().orElse(view) : view;
    List<Source> all =
        reads.isEmpty()
            ? sources()
            : sources(new Source(read, range, Isolation.WRITE_SERIALIZABLE));
    if (lookups == null) {
      return table.commit(edits, view, shares, all);
    }
    try {
      return commitClaiming(
          (claims, sources) ->
              table.commit(
                  edits, view, Stream.concat(shares.stream(), claims.stream()).toList(), sources),
          all,
          new Source(read, range, Isolation.SERIALIZABLE));
    } finally {
      lookups.checkpoints.discard();
    }
  }

  private Commit commitClaiming(
      BiFunction<List<Staged>, List<Source>, Commit> claiming, List<Source> all, Source scanned) {
    Optional<List<Staged>> few = lookups.stageFew();
    if (few.isPresent()) {
      return claiming.apply(few.get(), all);
    }
    // Without its keys, it conflicts with any change of the rows that it scanned, in either order.
    try {
      Staged whole = table.planned.unlistedLookups(table.address.lake());
      return claiming.apply(List.of(whole), sources(scanned));
    } catch (ConflictException changed) {
      if (changed instanceof FencedException) {
        throw changed;
      }
      return claiming.apply(lookups.stage().orElseThrow(() -> changed), all);
    }
  }

  /** Fails if a name has passed to another column, between its oldest read and this version. */
  void requireSameColumns(TableView view) {
    TableView copied = oldest().orElse(view);
    var names = copied.schema().getFields().stream().map(Field::getName);
    var shared = names.filter(List.of(table.rowType.fieldNames())::contains).toList();
    view.plannedBy(copied.destination(), shared).close();
  }

  /** Its table, for upserts that must undo nothing since its oldest read. The token may be null. */
  Table sinceRead(Token token) {
    Optional<Long> read = oldest().map(TableView::version);
    if (read.isPresent() && read.get() < table.loaded.version() && !isRepeat(token)) {
      requireSameColumns(table.loaded);
    }
    return read.map(it -> table.open().since(it)).orElseGet(table::open);
  }

  /** Whether its table has saved this batch already. The token may be null. */
  boolean isRepeat(Token token) {
    return token != null
        && table.open().writerState(token.name()).sequence().orElse(-1) >= token.sequence();
  }

  /**
   * Refuses a write that takes rows away from this version, but has read other rows. Its token may
   * be null.
   */
  void requireCurrent(TableView view, Token token) {
    long read = oldest().orElse(view).version();
    if (read >= view.version() || isRepeat(token)) {
      return;
    }
    requireSameColumns(view);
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
