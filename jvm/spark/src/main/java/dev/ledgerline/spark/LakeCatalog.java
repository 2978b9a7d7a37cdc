package dev.ledgerline.spark;

import dev.ledgerline.AlreadyExistsException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.TableView;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.StagingTableCatalog;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalogCapability;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A lake as a catalog of Spark's, with one namespace: {@code default}.
 *
 * <p>It takes {@code uri}, and the settings of {@link LakeOptions}.
 */
public final class LakeCatalog implements StagingTableCatalog, SupportsNamespaces {
  private static final String NAMESPACE = "default";

  private String name;
  private Address address;

  @Override
  public void initialize(String name, CaseInsensitiveStringMap options) {
    this.name = name;
    address = Address.of(name, options);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Set<TableCatalogCapability> capabilities() {
    return Set.of(TableCatalogCapability.SUPPORT_TABLE_CONSTRAINT);
  }

  @Override
  public Identifier[] listTables(String[] namespace) throws NoSuchNamespaceException {
    require(namespace);
    return address.lake().tables().stream()
        .map(it -> Identifier.of(namespace, it))
        .toArray(Identifier[]::new);
  }

  @Override
  public Table loadTable(Identifier table) throws NoSuchTableException {
    String[] path = table.namespace();
    if (path.length == 2 && table.name().equals(ChangesTable.NAME)) {
      return new ChangesTable(latest(Identifier.of(new String[] {path[0]}, path[1])));
    }
    return latest(table);
  }

  /** The version may be a number, or the name of a pin. */
  @Override
  public Table loadTable(Identifier table, String version) throws NoSuchTableException {
    TableView view =
        version.matches("\\d{1,18}")
            ? numbered(table, version)
            : address.lake().pinned(version).table(nameOf(table));
    return new LakeTable(address, view, true);
  }

  @Override
  public Table loadTable(Identifier table, long micros) throws NoSuchTableException {
    Instant time = DateTimeUtils.microsToInstant(micros);
    TableView view = address.lake().snapshot(List.of(nameOf(table)), time).table(table.name());
    return new LakeTable(address, view, true);
  }

  /** Spark passes a number and a name alike as text, so one that could be either is refused. */
  private TableView numbered(Identifier table, String digits) throws NoSuchTableException {
    long version = Long.parseLong(digits);
    TableView pinned;
    try {
      pinned = address.lake().pinned(digits).table(nameOf(table));
    } catch (NotFoundException none) {
      return find(table).at(version);
    }
    if (pinned.version() != version) {
      throw new InvalidInputException(
          "%s is both a version and a pin of version %d: use TIMESTAMP AS OF, or another pin"
              .formatted(digits, pinned.version()));
    }
    return pinned;
  }

  private LakeTable latest(Identifier table) throws NoSuchTableException {
    try {
      return new LakeTable(
          address, address.lake().snapshot(List.of(nameOf(table))).table(table.name()), false);
    } catch (NotFoundException missing) {
      throw noSuch(table);
    }
  }

  private dev.ledgerline.Table find(Identifier table) throws NoSuchTableException {
    try {
      return address.lake().table(nameOf(table));
    } catch (NotFoundException missing) {
      throw noSuch(table);
    }
  }

  private NoSuchTableException noSuch(Identifier table) {
    // This fails if it is the lake that is missing.
    address.lake().tables();
    return new NoSuchTableException(table);
  }

  private String nameOf(Identifier table) throws NoSuchTableException {
    if (!namespaceExists(table.namespace())) {
      throw new NoSuchTableException(table);
    }
    return table.name();
  }

  @Override
  public Table createTable(Identifier table, TableInfo info)
      throws TableAlreadyExistsException, NoSuchNamespaceException {
    require(table.namespace());
    Columns.checkDeclared(info.schema());
    try {
      var made =
          address
              .lake()
              .createTable(
                  table.name(), SparkTypes.toArrow(info.schema()), Definitions.settings(info));
      return new LakeTable(address, made.latest(), false);
    } catch (AlreadyExistsException taken) {
      throw new TableAlreadyExistsException(table);
    }
  }

  @Override
  public StagedTable stageCreate(Identifier table, TableInfo info)
      throws TableAlreadyExistsException, NoSuchNamespaceException {
    require(table.namespace());
    try {
      return PendingTable.creating(address, table.name(), info);
    } catch (AlreadyExistsException taken) {
      throw new TableAlreadyExistsException(table);
    }
  }

  @Override
  public StagedTable stageReplace(Identifier table, TableInfo info) throws NoSuchTableException {
    return PendingTable.replacing(latest(table), info);
  }

  @Override
  public StagedTable stageCreateOrReplace(Identifier table, TableInfo info)
      throws NoSuchNamespaceException {
    require(table.namespace());
    try {
      return stageReplace(table, info);
    } catch (NoSuchTableException missing) {
      return PendingTable.creating(address, table.name(), info);
    }
  }

  @Override
  public Table alterTable(Identifier table, TableChange... changes) throws NoSuchTableException {
    if (changes.length > 0) {
      LakeTable old = latest(table);
      Columns.checkChanges(old.rowType, changes);
      old.open().alter(Stream.of(changes).map(Definitions::alteration).toList());
    }
    return latest(table);
  }

  @Override
  public boolean dropTable(Identifier table) {
    try {
      address.lake().dropTable(nameOf(table));
      return true;
    } catch (NoSuchTableException | NotFoundException missing) {
      return false;
    }
  }

  @Override
  public void renameTable(Identifier from, Identifier to)
      throws NoSuchTableException, TableAlreadyExistsException {
    // Spark passes the new name as it was typed.
    if (!List.of("", NAMESPACE, name + "." + NAMESPACE)
        .contains(String.join(".", to.namespace()))) {
      throw Definitions.lacks("namespace but " + NAMESPACE);
    }
    try {
      address.lake().renameTable(find(from).name(), to.name());
    } catch (AlreadyExistsException taken) {
      throw new TableAlreadyExistsException(to);
    }
  }

  @Override
  public String[] defaultNamespace() {
    return new String[] {NAMESPACE};
  }

  @Override
  public boolean namespaceExists(String[] namespace) {
    return namespace.length == 1 && namespace[0].equalsIgnoreCase(NAMESPACE);
  }

  private void require(String[] namespace) throws NoSuchNamespaceException {
    if (!namespaceExists(namespace)) {
      throw new NoSuchNamespaceException(namespace);
    }
  }

  @Override
  public String[][] listNamespaces() {
    return new String[][] {defaultNamespace()};
  }

  @Override
  public String[][] listNamespaces(String[] namespace) throws NoSuchNamespaceException {
    if (namespace.length == 0) {
      return listNamespaces();
    }
    require(namespace);
    return new String[0][];
  }

  @Override
  public Map<String, String> loadNamespaceMetadata(String[] namespace)
      throws NoSuchNamespaceException {
    require(namespace);
    return Map.of();
  }

  @Override
  public void createNamespace(String[] namespace, Map<String, String> metadata) {
    throw Definitions.lacks("namespace but " + NAMESPACE);
  }

  @Override
  public void alterNamespace(String[] namespace, NamespaceChange... changes) {
    throw Definitions.lacks("settings for its namespace");
  }

  @Override
  public boolean dropNamespace(String[] namespace, boolean cascade) {
    throw Definitions.lacks("way to drop its namespace");
  }
}
