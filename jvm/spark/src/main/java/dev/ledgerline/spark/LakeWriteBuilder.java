package dev.ledgerline.spark;

import dev.ledgerline.Destination;
import dev.ledgerline.EditPlan;
import dev.ledgerline.EditPlan.Operation;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.TableView;
import dev.ledgerline.Token;
import dev.ledgerline.Where;
import dev.ledgerline.spark.RowWriter.Share;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsDynamicOverwrite;
import org.apache.spark.sql.connector.write.SupportsOverwriteV2;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.internal.connector.SupportsStreamingUpdateAsAppend;
import org.apache.spark.sql.types.StructType;

/** An insert or an overwrite, by a job or by each batch of a stream. */
class LakeWriteBuilder implements SupportsOverwriteV2, SupportsDynamicOverwrite {
  private static final String DUPLICATES = "onDuplicateKey";
  private static final String REFUSE = "refuse";
  private static final String REPLACE = "replace";
  private static final String KEEP = "keep";

  private final LakeTable table;
  private final LogicalWriteInfo info;
  private final Options options;
  private boolean overwrites;
  private Where range;
  private Partitions dynamic;

  private LakeWriteBuilder(LakeTable table, LogicalWriteInfo info) {
    this.table = table;
    this.info = info;
    options = new Options(info.options());
  }

  static LakeWriteBuilder of(LakeTable table, LogicalWriteInfo info) {
    class Keyed extends LakeWriteBuilder implements SupportsStreamingUpdateAsAppend {
      Keyed(LakeTable table, LogicalWriteInfo info) {
        super(table, info);
      }
    }

    table.planned.check(table.address.lake(), SparkTypes.toArrow(info.schema().asNullable()));
    return table.settings.key().isEmpty()
        ? new LakeWriteBuilder(table, info)
        : new Keyed(table, info);
  }

  @Override
  public WriteBuilder truncate() {
    overwrites = true;
    return this;
  }

  @Override
  public WriteBuilder overwrite(Predicate[] predicates) {
    range =
        new Conditions(table.loaded)
            .convert(predicates)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "an overwrite must compare columns with constants, unlike "
                            + List.of(predicates)));
    return truncate();
  }

  @Override
  public WriteBuilder overwriteDynamicPartitions() {
    dynamic = Partitions.of(table);
    return truncate();
  }

  @Override
  public Write build() {
    Query query = overwrites ? Query.using(table) : Query.planning(table.address);
    return new Write() {
      @Override
      public BatchWrite toBatch() {
        return job(query, options.choice(DUPLICATES, REFUSE, REPLACE, KEEP), options::token);
      }

      @Override
      public StreamingWrite toStreaming() {
        String duplicates = options.choice(DUPLICATES, REPLACE, REFUSE, KEEP);
        return new LakeSink(table, info.queryId(), options, token -> job(query, duplicates, token));
      }

      @Override
      public String description() {
        return table.name();
      }
    };
  }

  private LakeWrite job(Query query, String duplicates, Supplier<Token> token) {
    Destination to = table.planned;
    boolean hasKey = !table.settings.key().isEmpty();
    Optional<Where> read = query.read(table);
    if (overwrites) {
      return overwriting(query, !duplicates.equals(KEEP), token);
    } else if (hasKey && duplicates.equals(REPLACE)) {
      return blind(lake -> to.stageChanges(lake, null), token);
    } else if (!duplicates.equals(REFUSE) || !hasKey && read.isEmpty()) {
      return blind(to::stage, token);
    }
    // Spark turns a merge that only inserts into an append that reads its own table.
    Operation operation = read.isPresent() ? Operation.MERGE : Operation.APPEND;
    var plan = new EditPlan(operation, read.orElse(null), true, options.yields(), null);
    return new LakeWrite(
        new RowWriter.Factory(table.address, lake -> to.stageEdits(lake, plan), info.schema()),
        shares -> {
          TableView view = read.isPresent() ? query.view(table) : table.open().latest();
          return table.commit(plan.once(token.get()), view, Share.staged(shares));
        });
  }

  private LakeWrite blind(RowWriter.Staging staging, Supplier<Token> token) {
    return new LakeWrite(
        new RowWriter.Factory(table.address, staging, info.schema()),
        shares ->
            Optional.ofNullable(token.get())
                .map(table.open()::once)
                .orElseGet(table::open)
                .commit(Share.staged(shares)));
  }

  private LakeWrite overwriting(Query query, boolean checksKeys, Supplier<Token> token) {
    Destination to = table.planned;
    TableView view = query.view(table);
    var plan = new EditPlan(Operation.OVERWRITE, range, checksKeys, false, null);
    Partitions partitions = dynamic == null ? Partitions.NONE : dynamic;
    return new LakeWrite(
        new RowWriter.Factory(
            table.address,
            lake -> to.stageEdits(lake, plan),
            info.schema(),
            new StructType(),
            partitions),
        shares -> {
          Where replaced = dynamic == null ? range : dynamic.range(table, shares);
          var whole = new EditPlan(Operation.OVERWRITE, replaced, checksKeys, false, token.get());
          return table.commit(whole, view, Share.staged(shares));
        });
  }
}
