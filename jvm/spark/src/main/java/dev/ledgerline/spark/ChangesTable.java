package dev.ledgerline.spark;

import dev.ledgerline.Where;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A table's inserts, updates and deletes, which Spark knows as {@code lake.default.t.changes}. */
record ChangesTable(LakeTable table) implements SupportsRead {
  static final String NAME = "changes";
  private static final String ENDING = "endingVersion";

  private StructType rowType() {
    return table
        .rowType
        .asNullable()
        .add("_change_type", DataTypes.StringType, false)
        .add("_commit_version", DataTypes.LongType, false)
        .add("_commit_timestamp", DataTypes.TimestampType, false);
  }

  @Override
  public String name() {
    return table.name() + "." + NAME;
  }

  @Override
  public Column[] columns() {
    return CatalogV2Util.structTypeToV2Columns(rowType());
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_READ, TableCapability.MICRO_BATCH_READ);
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    var scan = new ChangesScan(table, Query.using(table), new Options(options), rowType());
    return () -> scan;
  }

  private record ChangesScan(LakeTable table, Query query, Options options, StructType readSchema)
      implements Scan, Batch, Read.Source {
    /** Changes up to a given version are of the past. Later commits would add to any others. */
    @Override
    public List<Read> reads() {
      return options.count(ENDING).isPresent()
          ? List.of()
          : List.of(new Read(table, query, Where.and()));
    }

    @Override
    public Batch toBatch() {
      Usage.CHANGES.check(options.given());
      OwnOptions.requireLoaded("this read of changes");
      return this;
    }

    @Override
    public LakeStream toMicroBatchStream(String checkpoint) {
      Usage.CHANGE_STREAM.check(options.given());
      return stream().joinRun();
    }

    private LakeStream stream() {
      return new LakeStream(table, options, readSchema, true);
    }

    @Override
    public InputPartition[] planInputPartitions() {
      long through = options.count(ENDING).orElseGet(() -> query.view(table).version());
      return stream().between(LakeStream.after(options).orElse(0L), through);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
      return new PartReader.Factory(table.address, readSchema);
    }
  }
}
