package dev.ledgerline.flink;

import java.util.List;
import java.util.Map;
import org.apache.flink.table.catalog.Catalog;
import org.apache.flink.table.catalog.CatalogDatabase;
import org.apache.flink.table.catalog.CatalogDatabaseImpl;
import org.apache.flink.table.catalog.CatalogFunction;
import org.apache.flink.table.catalog.CatalogPartition;
import org.apache.flink.table.catalog.CatalogPartitionSpec;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.FunctionNotExistException;
import org.apache.flink.table.catalog.stats.CatalogColumnStatistics;
import org.apache.flink.table.catalog.stats.CatalogTableStatistics;
import org.apache.flink.table.expressions.Expression;

/** The answers of a catalog that has one database, and nothing in it but tables. */
abstract class TablesOnlyCatalog implements Catalog {
  private static final String DATABASE = "default";
  final String name;

  TablesOnlyCatalog(String name) {
    this.name = name;
  }

  static UnsupportedOperationException lacks(String what) {
    return new UnsupportedOperationException("a lake has no " + what);
  }

  @Override
  public String getDefaultDatabase() {
    return DATABASE;
  }

  @Override
  public List<String> listDatabases() {
    return List.of(DATABASE);
  }

  @Override
  public boolean databaseExists(String database) {
    return DATABASE.equals(database);
  }

  @Override
  public CatalogDatabase getDatabase(String database) throws DatabaseNotExistException {
    if (!databaseExists(database)) {
      throw new DatabaseNotExistException(name, database);
    }
    return new CatalogDatabaseImpl(Map.of(), null);
  }

  @Override
  public void createDatabase(String database, CatalogDatabase details, boolean ignore) {
    if (!ignore || !databaseExists(database)) {
      throw lacks("database but `default`");
    }
  }

  @Override
  public void dropDatabase(String database, boolean ignore, boolean cascade) {
    throw lacks("database to drop");
  }

  @Override
  public void alterDatabase(String database, CatalogDatabase details, boolean ignore) {
    throw lacks("database to alter");
  }

  @Override
  public List<String> listViews(String database) {
    return List.of();
  }

  @Override
  public List<CatalogPartitionSpec> listPartitions(ObjectPath path) {
    throw lacks("list of partitions");
  }

  @Override
  public List<CatalogPartitionSpec> listPartitions(
      ObjectPath path, CatalogPartitionSpec partition) {
    throw lacks("list of partitions");
  }

  @Override
  public List<CatalogPartitionSpec> listPartitionsByFilter(
      ObjectPath path, List<Expression> filters) {
    throw lacks("list of partitions");
  }

  @Override
  public CatalogPartition getPartition(ObjectPath path, CatalogPartitionSpec partition) {
    throw lacks("list of partitions");
  }

  @Override
  public boolean partitionExists(ObjectPath path, CatalogPartitionSpec partition) {
    throw lacks("list of partitions");
  }

  @Override
  public void createPartition(
      ObjectPath path, CatalogPartitionSpec partition, CatalogPartition details, boolean ignore) {
    throw lacks("list of partitions");
  }

  @Override
  public void dropPartition(ObjectPath path, CatalogPartitionSpec partition, boolean ignore) {
    throw lacks("list of partitions");
  }

  @Override
  public void alterPartition(
      ObjectPath path, CatalogPartitionSpec partition, CatalogPartition details, boolean ignore) {
    throw lacks("list of partitions");
  }

  @Override
  public List<String> listFunctions(String database) {
    return List.of();
  }

  @Override
  public CatalogFunction getFunction(ObjectPath path) throws FunctionNotExistException {
    throw new FunctionNotExistException(name, path);
  }

  @Override
  public boolean functionExists(ObjectPath path) {
    return false;
  }

  @Override
  public void createFunction(ObjectPath path, CatalogFunction function, boolean ignore) {
    throw lacks("functions: use CREATE TEMPORARY FUNCTION");
  }

  @Override
  public void alterFunction(ObjectPath path, CatalogFunction function, boolean ignore) {
    throw lacks("functions");
  }

  @Override
  public void dropFunction(ObjectPath path, boolean ignore) {
    throw lacks("functions");
  }

  @Override
  public CatalogTableStatistics getTableStatistics(ObjectPath path) {
    return CatalogTableStatistics.UNKNOWN;
  }

  @Override
  public void alterTableStatistics(
      ObjectPath path, CatalogTableStatistics statistics, boolean ignore) {
    throw lacks("statistics to set");
  }

  @Override
  public CatalogColumnStatistics getTableColumnStatistics(ObjectPath path) {
    return CatalogColumnStatistics.UNKNOWN;
  }

  @Override
  public void alterTableColumnStatistics(
      ObjectPath path, CatalogColumnStatistics statistics, boolean ignore) {
    throw lacks("statistics to set");
  }

  @Override
  public CatalogTableStatistics getPartitionStatistics(
      ObjectPath path, CatalogPartitionSpec partition) {
    return CatalogTableStatistics.UNKNOWN;
  }

  @Override
  public void alterPartitionStatistics(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogTableStatistics statistics,
      boolean ignore) {
    throw lacks("statistics to set");
  }

  @Override
  public CatalogColumnStatistics getPartitionColumnStatistics(
      ObjectPath path, CatalogPartitionSpec partition) {
    return CatalogColumnStatistics.UNKNOWN;
  }

  @Override
  public void alterPartitionColumnStatistics(
      ObjectPath path,
      CatalogPartitionSpec partition,
      CatalogColumnStatistics statistics,
      boolean ignore) {
    throw lacks("statistics to set");
  }
}
