package dev.ledgerline.spark;

import dev.ledgerline.TableView;
import dev.ledgerline.Where;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.types.StructType;

/** Some rows and columns of a table, at its query's snapshot. */
final class LakeScan implements Batch, SupportsReportStatistics, Read.Source {
  private final LakeTable table;
  private final Query query;
  private final Options options;
  private final StructType columns;
  final List<Predicate> predicates;
  private final Where range;
  private Statistics estimate;
  private InputPartition[] partitions;

  LakeScan(
      LakeTable table,
      Query query,
      Options options,
      StructType columns,
      List<Predicate> predicates,
      Where range) {
    this.table = table;
    this.query = query;
    this.options = options;
    this.columns = columns;
    this.predicates = predicates;
    this.range = range;
  }

  @Override
  public List<Read> reads() {
    return List.of(new Read(table, query, range));
  }

  private <T> T with(TableView found, Function<dev.ledgerline.Scan, T> work) {
    table.requireUnreplaced(found);
    Stream<String> tested =
        predicates.stream().flatMap(it -> Stream.of(it.references())).map(it -> it.fieldNames()[0]);
    List<String> used = Stream.concat(Stream.of(columns.fieldNames()), tested).toList();
    try (TableView view = found.plannedBy(table.planned, used)) {
      var scan = view.scan().columns(columns.fieldNames());
      return work.apply(predicates.isEmpty() ? scan : scan.where(range));
    }
  }

  @Override
  public synchronized Statistics estimateStatistics() {
    record Estimate(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    if (estimate == null) {
      long rows = with(query.preview(table), it -> it.size().rows());
      long bytes = rows * Math.max(1, columns.defaultSize());
      estimate = new Estimate(OptionalLong.of(bytes), OptionalLong.of(rows));
    }
    return estimate;
  }

  @Override
  public synchronized InputPartition[] planInputPartitions() {
    if (partitions == null) {
      boolean isCount = columns.isEmpty() && predicates.isEmpty();
      partitions = with(query.view(table), isCount ? BlankPart::of : Part::of);
    }
    return partitions;
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return new PartReader.Factory(table.address, columns);
  }

  @Override
  public StructType readSchema() {
    return columns;
  }

  @Override
  public ColumnarSupportMode columnarSupportMode() {
    return ColumnarSupportMode.SUPPORTED;
  }

  @Override
  public Batch toBatch() {
    Usage.READ.check(options.given());
    return this;
  }

  @Override
  public MicroBatchStream toMicroBatchStream(String checkpoint) {
    Usage.STREAM.check(options.given());
    return new LakeStream(table, options, columns, false).joinRun();
  }

  @Override
  public String description() {
    return table + " " + predicates;
  }

  /** Lets Spark read once what a query scans twice. */
  @Override
  public boolean equals(Object other) {
    return other instanceof LakeScan it && identity().equals(it.identity());
  }

  @Override
  public int hashCode() {
    return identity().hashCode();
  }

  private List<Object> identity() {
    return List.of(table, query, columns, predicates);
  }
}
