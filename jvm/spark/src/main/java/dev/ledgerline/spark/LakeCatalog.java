package dev.ledgerline.spark;

import dev.ledgerline.AlreadyExistsException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Namespace;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.SqlView;
import dev.ledgerline.TableView;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.NamespaceAlreadyExistsException;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.NonEmptyNamespaceException;
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.ProcedureCatalog;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.StagingTableCatalog;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalogCapability;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * A lake as a catalog of Spark's.
 *
 * <p>It takes {@code uri}, and the settings of {@link LakeOptions}.
 */
public final class LakeCatalog
    implements StagingTableCatalog, SupportsNamespaces, ProcedureCatalog {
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
  public UnboundProcedure loadProcedure(Identifier procedure) {
    if (!procedure.name().equalsIgnoreCase(ForgetReads.NAME)) {
      throw Definitions.lacks("procedure but " + ForgetReads.NAME);
    }
    return new ForgetReads(address);
  }

  @Override
  public Identifier[] listProcedures(String[] namespace) {
    return new Identifier[] {Identifier.of(namespace, ForgetReads.NAME)};
  }

  @Override
  public Identifier[] listTables(String[] namespace) throws NoSuchNamespaceException {
    return require(namespace).tables().stream()
        .map(it -> Identifier.of(namespace, it))
        .toArray(Identifier[]::new);
  }

  @Override
  public Table loadTable(Identifier table) throws NoSuchTableException {
    try {
      return stored(table);
    } catch (NoSuchTableException missing) {
      return LakeViews.show(name, table, view(table).orElseThrow(() -> missing));
    }
  }

  /** Spark would take a view for a table of its own catalog, and write there. */
  @Override
  public Table loadTable(Identifier table, Set<TableWritePrivilege> toWrite)
      throws NoSuchTableException {
    try {
      return stored(table);
    } catch (NoSuchTableException missing) {
      refuseView(table);
      throw missing;
    }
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
    TableView view = address.lake().snapshot(List.of(nameOf(table)), time).table(nameOf(table));
    return new LakeTable(address, view, true);
  }

  /** A view is there too, even if Spark cannot read it. */
  @Override
  public boolean tableExists(Identifier table) {
    try {
      return stored(table) != null;
    } catch (NoSuchTableException missing) {
      return view(table).isPresent();
    }
  }

  private Table stored(Identifier table) throws NoSuchTableException {
    String[] path = table.namespace();
    if (path.length > 1 && table.name().equals(ChangesTable.NAME)) {
      int last = path.length - 1;
      LakeTable changed;
      try {
        changed = latest(Identifier.of(Arrays.copyOf(path, last), path[last]));
      } catch (NoSuchTableException missing) {
        return latest(table);
      }
      if (hasMember(table)) {
        throw new InvalidInputException(
            ("\"%1$s\" names both the changes of \"%2$s\" and a table or a view: call the first"
                    + " default.`%2$s`.changes, and the second default.`%1$s`")
                .formatted(Names.require(table), changed));
      }
      return new ChangesTable(changed);
    }
    return latest(table);
  }

  private boolean hasMember(Identifier name) {
    return namespace(name.namespace())
        .filter(it -> it.tables().contains(name.name()) || it.views().contains(name.name()))
        .isPresent();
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
          address, address.lake().snapshot(List.of(nameOf(table))).table(nameOf(table)), false);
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
    return Names.of(table).orElseThrow(() -> new NoSuchTableException(table));
  }

  @Override
  public Table createTable(Identifier table, TableInfo info)
      throws TableAlreadyExistsException, NoSuchNamespaceException {
    String named = nameToCreate(table);
    Columns.checkDeclared(info.schema());
    try {
      var made =
          address
              .lake()
              .createTable(named, SparkTypes.toArrow(info.schema()), Definitions.settings(info));
      return new LakeTable(address, made.latest(), false);
    } catch (AlreadyExistsException taken) {
      throw new TableAlreadyExistsException(table);
    }
  }

  @Override
  public StagedTable stageCreate(Identifier table, TableInfo info)
      throws TableAlreadyExistsException, NoSuchNamespaceException {
    try {
      return PendingTable.creating(address, nameToCreate(table), info);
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
    try {
      return stageReplace(table, info);
    } catch (NoSuchTableException missing) {
      return PendingTable.creating(address, nameToCreate(table), info);
    }
  }

  @Override
  public Table alterTable(Identifier table, TableChange... changes) throws NoSuchTableException {
    refuseView(table);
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
      refuseView(table);
      return false;
    }
  }

  @Override
  public void renameTable(Identifier from, Identifier to)
      throws NoSuchTableException, TableAlreadyExistsException {
    refuseView(from);
    try {
      address.lake().renameTable(find(from).name(), newName(from, to));
    } catch (AlreadyExistsException taken) {
      throw new TableAlreadyExistsException(to);
    }
  }

  /** Spark passes the new name as it was typed. */
  private String newName(Identifier from, Identifier to) {
    String[] levels = to.namespace().length == 0 ? from.namespace() : to.namespace();
    boolean hasCatalog = to.namespace().length > 1 && levels[0].equals(name);
    return nameToSave(
        Identifier.of(Arrays.copyOfRange(levels, hasCatalog ? 1 : 0, levels.length), to.name()));
  }

  private String nameToSave(Identifier member) {
    if (!namespaceExists(member.namespace())) {
      throw noNamespace(member.namespace());
    }
    return Names.require(member);
  }

  private static InvalidInputException noNamespace(String[] levels) {
    return new InvalidInputException(
        "there is no namespace named \"" + String.join(".", levels) + "\"");
  }

  private Optional<SqlView> view(Identifier view) {
    try {
      return Names.of(view).map(address.lake()::view);
    } catch (NotFoundException missing) {
      return Optional.empty();
    }
  }

  private void refuseView(Identifier table) {
    if (view(table).isPresent()) {
      throw LakeViews.isNoTable(table);
    }
  }

  List<String> listViews(String[] namespace) {
    return namespace(namespace).orElseThrow(() -> noNamespace(namespace)).views();
  }

  void saveView(Identifier name, SqlView view, boolean replace) {
    address.lake().saveView(nameToSave(name), view, replace);
  }

  void renameView(Identifier from, List<String> to) {
    String[] levels = to.subList(0, to.size() - 1).toArray(String[]::new);
    String next = newName(from, Identifier.of(levels, to.get(levels.length)));
    address.lake().renameView(Names.require(from), next);
  }

  void dropView(Identifier view) {
    address.lake().dropView(Names.require(view));
  }

  @Override
  public String[] defaultNamespace() {
    return new String[] {Namespace.DEFAULT};
  }

  @Override
  public boolean namespaceExists(String[] namespace) {
    return Names.of(namespace).equals(Optional.of(Namespace.DEFAULT))
        || namespace(namespace).isPresent();
  }

  private Optional<Namespace> namespace(String[] levels) {
    return Names.of(levels).map(it -> address.lake().namespaces().get(it));
  }

  private Namespace require(String[] namespace) throws NoSuchNamespaceException {
    return namespace(namespace).orElseThrow(() -> new NoSuchNamespaceException(namespace));
  }

  private String nameToCreate(Identifier table) throws NoSuchNamespaceException {
    if (!namespaceExists(table.namespace())) {
      throw new NoSuchNamespaceException(table.namespace());
    }
    return Names.require(table);
  }

  @Override
  public String[][] listNamespaces() {
    return within("");
  }

  @Override
  public String[][] listNamespaces(String[] namespace) throws NoSuchNamespaceException {
    if (namespace.length == 0) {
      return listNamespaces();
    }
    require(namespace);
    return within(Names.of(namespace).orElseThrow() + ".");
  }

  private String[][] within(String prefix) {
    return address.lake().namespaces().keySet().stream()
        .filter(it -> it.startsWith(prefix) && it.indexOf('.', prefix.length()) < 0)
        .map(it -> it.split("\\."))
        .toArray(String[][]::new);
  }

  @Override
  public Map<String, String> loadNamespaceMetadata(String[] namespace)
      throws NoSuchNamespaceException {
    return require(namespace).properties();
  }

  @Override
  public void createNamespace(String[] namespace, Map<String, String> metadata)
      throws NamespaceAlreadyExistsException {
    var properties = new HashMap<>(metadata);
    // Spark adds this itself.
    properties.remove(SupportsNamespaces.PROP_OWNER);
    refuseLocation(properties);
    String joined =
        Names.of(namespace).orElseThrow(() -> Names.invalid(Arrays.toString(namespace)));
    try {
      address.lake().createNamespace(joined, properties);
    } catch (AlreadyExistsException taken) {
      throw new NamespaceAlreadyExistsException(namespace);
    }
  }

  private static void refuseLocation(Map<String, String> properties) {
    if (properties.get(SupportsNamespaces.PROP_LOCATION) != null) {
      throw Definitions.lacks("namespaces at locations of their own");
    }
  }

  @Override
  public void alterNamespace(String[] namespace, NamespaceChange... changes)
      throws NoSuchNamespaceException {
    require(namespace);
    var given = new HashMap<String, String>();
    for (NamespaceChange change : changes) {
      if (change instanceof NamespaceChange.SetProperty set) {
        given.put(set.property(), set.value());
      } else {
        given.put(((NamespaceChange.RemoveProperty) change).property(), null);
      }
    }
    refuseLocation(given);
    address.lake().configureNamespace(Names.of(namespace).orElseThrow(), given);
  }

  @Override
  public boolean dropNamespace(String[] namespace, boolean cascade)
      throws NoSuchNamespaceException, NonEmptyNamespaceException {
    require(namespace);
    try {
      address.lake().dropNamespace(Names.of(namespace).orElseThrow());
      return true;
    } catch (AlreadyExistsException full) {
      if (cascade) {
        throw Definitions.lacks("CASCADE: drop each table and view of the namespace first");
      }
      throw new NonEmptyNamespaceException(namespace);
    }
  }
}
