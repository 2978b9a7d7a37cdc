package dev.ledgerline.spark;

import dev.ledgerline.Changes;
import dev.ledgerline.Commit;
import dev.ledgerline.ConflictException;
import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.ExpiredException;
import dev.ledgerline.FencedException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Isolation;
import dev.ledgerline.Source;
import dev.ledgerline.Staged;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Token;
import dev.ledgerline.Where;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;

/** What a write has read in its lake, and the columns that it leaves out. */
final class Inputs {
  final Address lake;

  /** Null if the write creates it. */
  private final LakeTable table;

  private final DriverReads driver = DriverReads.current();
  private List<Read> reads;
  private List<Read> others;
  private Insert insert;
  private boolean onlyAppends;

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
    this(table.address, table);
  }

  /** The table is null if the write creates it. */
  Inputs(Address lake, LakeTable table) {
    this.lake = lake;
    this.table = table;
  }

  /** Those of a statement that has no query. */
  static Inputs none(LakeTable table) {
    var inputs = new Inputs(table);
    inputs.show(new OneRowRelation(), Insert.PLAIN);
    return inputs;
  }

  void show(LogicalPlan plan, Insert insert) {
    List<Read> all = Lineage.of(plan);
    reads = all.stream().filter(it -> table != null && it.isOf(table)).toList();
    others = all.stream().filter(it -> it.isIn(lake) && !reads.contains(it)).toList();
    this.insert = insert;
    onlyAppends = plan instanceof AppendData && !insert.isMerge();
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

  /** One source for each table, out of its reads of other tables and these. */
  private List<Source> sources(List<Source> premises, Source... own) {
    requireShown();
    return Stream.of(others.stream().map(Inputs::source), premises.stream(), Stream.of(own))
        .flatMap(it -> it)
        .collect(Collectors.groupingBy(it -> it.view().destination().id()))
        .values()
        .stream()
        .map(Inputs::joined)
        .toList();
  }

  private static Source source(Read read) {
    return new Source(read.view(), read.range(), Isolation.WRITE_SERIALIZABLE);
  }

  private static Source joined(List<Source> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    boolean isStrict = parts.stream().anyMatch(it -> it.isolation() == Isolation.SERIALIZABLE);
    return new Source(
        parts.stream().map(Source::view).min(Comparator.comparingLong(TableView::version)).get(),
        Where.or(parts.stream().map(Source::range).toArray(Where[]::new)),
        isStrict ? Isolation.SERIALIZABLE : Isolation.WRITE_SERIALIZABLE);
  }

  /** Runs a check that the repeat of a batch need not pass. The token may be null. */
  private <T> T unlessRepeat(Token token, Supplier<T> check, T otherwise) {
    try {
      return check.get();
    } catch (InvalidInputException refusal) {
      if (isRepeat(token)) {
        return otherwise;
      }
      throw refusal;
    }
  }

  /** Refuses a write of this range, in which others have changed what the driver has read. */
  private void requireDriverCurrent(TableView view, Where touched, Token token) {
    if (driver.outdatedAfter(table, touched, view.version()).isPresent() && !isRepeat(token)) {
      throw DriverReads.refusal(table);
    }
  }

  /** Saves a write. If the driver's reads are outdated, its conflict says how to start afresh. */
  private Commit save(OptionalLong outdated, Supplier<Commit> commit) {
    try {
      return driver.noteOwn(table, commit.get());
    } catch (ConflictException | ExpiredException refusal) {
      if (outdated.isEmpty() || refusal instanceof FencedException) {
        throw refusal;
      }
      InvalidInputException explained = DriverReads.refusal(table);
      explained.addSuppressed(refusal);
      throw explained;
    }
  }

  /** Saves the table that it creates, or the one that replaces the version that Spark loaded. */
  Commit create(Destination to, List<Staged> shares) {
    if (table == null && reads == null) {
      // Without the extension a new table can still be made.
      return to.create(lake.lake(), shares);
    }
    if (table != null) {
      requireCurrent(table.loaded, null);
      requireDriverCurrent(table.loaded, Where.and(), null);
      List<Source> sources = sources(driver.premises(lake, table.loaded));
      return driver.noteOwn(table, to.create(lake.lake(), shares, sources));
    }
    // Nobody can have read a new table, so its sources need only be looked at.
    for (Source source : sources(driver.premises(lake, null))) {
      Table read = source.view().destination().table(lake.lake());
      try (TableView now = read.latest()) {
        if (now.settings().isolation() == Isolation.SERIALIZABLE
            && RowSets.mayDiffer(read, source.range(), source.view().version(), now.version())) {
          throw new InvalidInputException(
              "this write conflicts with changes of the serializable table \"%s\" since its read"
                  .formatted(read.name()));
        }
      }
    }
    return to.create(lake.lake(), shares);
  }

  /** Saves appends. Only a serializable table minds that they have read it. */
  Commit append(List<Staged> shares, Token token) {
    return save(OptionalLong.empty(), () -> commit(table.open(), shares, null, token));
  }

  /**
   * Saves upserts, which must undo nothing since its oldest read.
   *
   * @param rows how many they are, if no two may share a key; or null
   */
  Commit upsert(List<Staged> shares, Long rows, Token token) {
    Optional<Long> read = oldest().map(TableView::version);
    if (read.isPresent() && read.get() < table.loaded.version() && !isRepeat(token)) {
      requireSameColumns(table.loaded);
    }
    var since = new ArrayList<>(read.stream().toList());
    OptionalLong outdated = OptionalLong.empty();
    if (driver.hasRead(table)) {
      long latest = table.open().version();
      outdated = driver.outdatedAfter(table, Where.and(), latest);
      since.add(outdated.orElse(latest));
    }
    Table to = since.stream().min(Long::compare).map(table.open()::since).orElseGet(table::open);
    return save(outdated, () -> commit(to, shares, rows, token));
  }

  private Commit commit(Table to, List<Staged> shares, Long upserted, Token token) {
    requireShown();
    List<Source> premises = unlessRepeat(token, () -> driver.premises(lake, null), List.of());
    List<Source> all = sources(premises, reads.stream().map(Inputs::source).toArray(Source[]::new));
    return table.unlessUndone((token == null ? to : to.once(token)).commit(shares, all, upserted));
  }

  /** Saves a statement's edits, which were made against this view. */
  Commit commit(EditPlan edits, TableView view, List<Staged> shares) {
    Where range = range().orElse(Where.or());
    boolean goesByKey = edits.operation() != Operation.OVERWRITE && !table.settings.key().isEmpty();
    Where touched = edits.range() == null ? Where.and() : edits.range();
    boolean undoesNothing = edits.operation() == Operation.APPEND || onlyAppends;
    if (!goesByKey && !undoesNothing) {
      requireDriverCurrent(view, touched, edits.token());
    }
    OptionalLong outdated =
        goesByKey && !undoesNothing && !(driver.hasRead(table) && isRepeat(edits.token()))
            ? driver.outdatedAfter(table, touched, view.version())
            : OptionalLong.empty();
    return save(
        outdated,
        () -> {
          TableView read = goesByKey ? oldest().orElse(view) : view;
          if (outdated.orElse(Long.MAX_VALUE) < read.version()) {
            read = table.open().at(outdated.getAsLong());
          }
          return commit(edits, view, shares, new Source(read, range, Isolation.WRITE_SERIALIZABLE));
        });
  }

  private Commit commit(EditPlan edits, TableView view, List<Staged> shares, Source own) {
    List<Source> premises =
        unlessRepeat(edits.token(), () -> driver.premises(lake, view), List.of());
    boolean hasRead = !reads.isEmpty() || own.view().version() < view.version();
    List<Source> all = hasRead ? sources(premises, own) : sources(premises);
    if (lookups == null) {
      return table.commit(edits, view, shares, all);
    }
    try {
      return commitClaiming(
          (claims, sources) ->
              table.commit(
                  edits, view, Stream.concat(shares.stream(), claims.stream()).toList(), sources),
          all,
          sources(premises, new Source(own.view(), own.range(), Isolation.SERIALIZABLE)));
    } finally {
      lookups.checkpoints.discard();
    }
  }

  private Commit commitClaiming(
      BiFunction<List<Staged>, List<Source>, Commit> claiming,
      List<Source> all,
      List<Source> scanned) {
    Optional<List<Staged>> few = lookups.stageFew();
    if (few.isPresent()) {
      return claiming.apply(few.get(), all);
    }
    // Without its keys, it conflicts with any change of the rows that it scanned, in either order.
    try {
      Staged whole = table.planned.unlistedLookups(table.address.lake());
      return claiming.apply(List.of(whole), scanned);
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
