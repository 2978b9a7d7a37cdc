package dev.ledgerline.flink;

import dev.ledgerline.AlreadyExistsException;
import dev.ledgerline.Alteration;
import dev.ledgerline.Destination;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.TableChange;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.TableAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.TableNotExistException;
import org.apache.flink.table.factories.Factory;

/** A lake's tables, as those of the database {@code default}. */
public final class LakeCatalog extends TablesOnlyCatalog {
  private final String uri;
  private final LakeOptions options;
  private final Replacements replacements = new Replacements();
  private final TakenNames taken = new TakenNames();
  private Lake lake;

  /** Makes no request. */
  public LakeCatalog(String name, String uri, LakeOptions options) {
    super(name);
    this.uri = uri;
    this.options = options;
  }

  @Override
  public void open() {
    lake = lake == null ? Lake.open(uri, options) : lake;
  }

  @Override
  public void close() {
    if (lake != null) {
      lake.close();
      lake = null;
    }
  }

  @Override
  public Optional<Factory> getFactory() {
    return Optional.of(new LakeTableFactory(uri, options));
  }

  @Override
  public List<String> listTables(String database) throws DatabaseNotExistException {
    getDatabase(database);
    return lake.tables();
  }

  @Override
  public boolean tableExists(ObjectPath path) {
    return find(path).isPresent();
  }

  private Optional<Table> find(ObjectPath path) {
    try {
      return databaseExists(path.getDatabaseName())
          ? Optional.of(lake.table(path.getObjectName()))
          : Optional.empty();
    } catch (NotFoundException | InvalidInputException missing) {
      // Flink asks after any name. This fails if it is the lake that cannot be found or read.
      lake.tables();
      return Optional.empty();
    }
  }

  /** The table, or nothing if it is missing and that is to be ignored. */
  private Optional<Table> require(ObjectPath path, boolean ignoreIfMissing)
      throws TableNotExistException {
    Optional<Table> table = find(path);
    if (table.isEmpty() && !ignoreIfMissing) {
      throw new TableNotExistException(name, path);
    }
    return table;
  }

  @Override
  public CatalogBaseTable getTable(ObjectPath path) throws TableNotExistException {
    Optional<CatalogBaseTable> replacement = replacements.take(path);
    if (replacement.isPresent()) {
      return replacement.get();
    }
    Destination destination = require(path, false).orElseThrow().destination();
    return taken.mark(
        path, Definitions.describe(destination.schema(lake), destination.settings(lake)));
  }

  /** Flink's planner takes two scans of a table for one, unless their hints differ. */
  @Override
  public CatalogBaseTable getTable(ObjectPath path, long millis) {
    throw lacks(
        "FOR SYSTEM_TIME AS OF, with which Flink may read the wrong version: use"
            + " /*+ OPTIONS('scan.timestamp' = '"
            + Instant.ofEpochMilli(millis)
            + "') */");
  }

  @Override
  public void createTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfExists)
      throws TableAlreadyExistException, DatabaseNotExistException {
    getDatabase(path.getDatabaseName());
    if (!(table instanceof ResolvedCatalogTable resolved)) {
      throw lacks("views");
    } else if (Replacements.isUnderWay() && tableExists(path)) {
      replacements.put(path, resolved);
      return;
    }
    try {
      lake.createTable(
          path.getObjectName(),
          Definitions.schema(resolved.getResolvedSchema()),
          Definitions.settings(resolved));
    } catch (AlreadyExistsException error) {
      if (!ignoreIfExists) {
        throw new TableAlreadyExistException(name, path, error);
      }
      taken.note(path);
    }
  }

  @Override
  public void dropTable(ObjectPath path, boolean ignoreIfMissing) throws TableNotExistException {
    if (!Replacements.isUnderWay()) {
      require(path, ignoreIfMissing).ifPresent(table -> lake.dropTable(table.name()));
    }
  }

  @Override
  public void renameTable(ObjectPath path, String to, boolean ignoreIfMissing)
      throws TableNotExistException, TableAlreadyExistException {
    try {
      require(path, ignoreIfMissing).ifPresent(table -> lake.renameTable(table.name(), to));
    } catch (AlreadyExistsException error) {
      throw new TableAlreadyExistException(name, new ObjectPath(path.getDatabaseName(), to), error);
    }
  }

  @Override
  public void alterTable(
      ObjectPath path, CatalogBaseTable table, List<TableChange> changes, boolean ignoreIfMissing)
      throws TableNotExistException {
    List<Alteration> alterations = changes.stream().map(Definitions::alteration).toList();
    require(path, ignoreIfMissing).ifPresent(found -> found.alter(alterations));
  }

  @Override
  public void alterTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfMissing) {
    throw lacks("way to alter a table without a list of the changes");
  }
}
