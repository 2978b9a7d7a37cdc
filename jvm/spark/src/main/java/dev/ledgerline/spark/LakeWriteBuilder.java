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
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** An insert or an overwrite, by a job or by each batch of a stream. */
class LakeWriteBuilder implements SupportsOverwriteV2, SupportsDynamicOverwrite {
  private static final String DUPLICATES = "onDuplicateKey";
  private static final String REFUSE = "refuse";
  private static final String REPLACE = "replace";
  private static final String KEEP = "keep";

  private final LakeTable table;
  private final LogicalWriteInfo info;
  private final Options options;
  private final Inputs inputs;
  private boolean overwrites;
  private boolean isStream;
  private Where range;
  private Partitions dynamic;

  private LakeWriteBuilder(LakeTable table, LogicalWriteInfo info) {
    this.table = table;
    this.info = info;
    options = new Options(info.options());
    inputs = new Inputs(table);
  }

  static LakeWriteBuilder of(LakeTable table, LogicalWriteInfo info) {
    class Keyed extends LakeWriteBuilder implements SupportsStreamingUpdateAsAppend {
      Keyed(LakeTable table, LogicalWriteInfo info) {
        super(table, info);
      }
    }

    table.requirePresent();
    table.planned.check(table.address.lake(), SparkTypes.toArrow(info.schema().asNullable()));
    return table.settings.key().isEmpty()
        ? new LakeWriteBuilder(table, info)
        : new Keyed(table, info);
  }

  /** Whether a job with these options refuses to give a key a second row. */
  static boolean checksKeys(Options options) {
    return !options.choice(DUPLICATES, REFUSE, REPLACE, KEEP).equals(KEEP);
  }

  /** Whether a stream with these options gives each key its last row. */
  static boolean streamUpserts(Options options) {
    return options.choice(DUPLICATES, REPLACE, REFUSE, KEEP).equals(REPLACE);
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
    dynamic = Partitions.of(table, info.schema());
    return truncate();
  }

  @Override
  public Write build() {
    if (overwrites) {
      options.isDynamic().ifPresent(this::applyMode);
      if (dynamic == null) {
        checkProperties(table, options);
      }
    }
    return new Planned(overwrites ? Query.using(table) : null);
  }

  /** Spark's own tables go by such a property, and keep the partitions that this would replace. */
  static void checkProperties(LakeTable table, Options options) {
    var properties = new Options(new CaseInsensitiveStringMap(table.settings.properties()));
    if (options.isDynamic().isEmpty() && properties.isDynamic().orElse(false)) {
      throw new InvalidInputException(
          "an overwrite cannot honour the table's property partitionOverwriteMode: "
              + "give the write that option");
    }
  }

  private void applyMode(boolean isDynamic) {
    if (isDynamic ? range != null : dynamic != null) {
      throw new InvalidInputException(
          "the option partitionOverwriteMode contradicts this overwrite: "
              + "leave it out, and set spark.sql.sources.partitionOverwriteMode");
    } else if (isDynamic) {
      overwriteDynamicPartitions();
    }
  }

  private final class Planned implements Write, Inputs.Owner {
    /** Null unless it overwrites. */
    private final Query query;

    Planned(Query query) {
      this.query = query;
    }

    @Override
    public Inputs inputs() {
      return inputs;
    }

    @Override
    public boolean claimsKeys() {
      return !overwrites && duplicates().equals(REFUSE);
    }

    private String duplicates() {
      String asked = options.choice(DUPLICATES, REFUSE, REPLACE, KEEP);
      return inputs.insert().isMerge() ? REFUSE : asked;
    }

    @Override
    public BatchWrite toBatch() {
      Usage.WRITE.check(info.options());
      LakeWrite job = job(query, duplicates(), options::token);
      inputs.takeCheckpoints();
      return job;
    }

    @Override
    public StreamingWrite toStreaming() {
      Usage.SINK.check(info.options());
      isStream = true;
      String duplicates = options.choice(DUPLICATES, REPLACE, REFUSE, KEEP);
      if (overwrites || !table.settings.key().isEmpty() && duplicates.equals(REPLACE)) {
        Triggers.refuseToFollow(table);
      }
      return new LakeSink(
          table, info.queryId(), options, inputs, token -> job(query, duplicates, token));
    }

    @Override
    public String description() {
      return table.name();
    }
  }

  private LakeWrite job(Query query, String duplicates, Supplier<Token> token) {
    Destination to = table.planned;
    boolean hasKey = !table.settings.key().isEmpty();
    if (overwrites) {
      return overwriting(query, !duplicates.equals(KEEP), token);
    } else if (hasKey && duplicates.equals(REPLACE)) {
      return upserting(token);
    } else if (duplicates.equals(KEEP) || !hasKey && inputs.range().isEmpty()) {
      return new LakeWrite(
          tasks(to::stage), shares -> inputs.append(Share.staged(shares), token.get()));
    }
    // Spark turns a merge that only inserts into an append that reads its own table.
    Optional<Where> read = inputs.range();
    Operation operation = read.isPresent() ? Operation.MERGE : Operation.APPEND;
    var plan = new EditPlan(operation, read.orElse(null), true, options.yields(), null);
    return new LakeWrite(
        tasks(lake -> to.stageEdits(lake, plan)),
        shares -> {
          TableView view = inputs.oldest().orElseGet(() -> table.open().latest());
          return inputs.commit(plan.once(token.get()), view, Share.staged(shares));
        });
  }

  private LakeWrite upserting(Supplier<Token> token) {
    Destination to = table.planned;
    var tasks = tasks(lake -> to.stageChanges(lake, null)).without(inputs.insert().leftOut());

    if (inputs.insert().isUnordered()) {
      return unordered(upserting(tasks.skippingRepeats(), token, true));
    }
    // A stream may give a key again, and where its batches are cut must not matter.
    return upserting(tasks, token, !isStream);
  }

  private LakeWrite upserting(RowWriter.Factory tasks, Supplier<Token> token, boolean checksKeys) {
    return new LakeWrite(
        tasks,
        shares ->
            inputs.upsert(
                Share.staged(shares), checksKeys ? Share.rows(shares) : null, token.get()));
  }

  /** Says why a stream may not give a key twice, as others may. */
  private LakeWrite unordered(LakeWrite write) {
    return new LakeWrite(
        write.tasks(),
        shares -> {
          try {
            return write.save().apply(shares);
          } catch (InvalidInputException refusal) {
            throw refusal.getMessage().contains("duplicate key")
                ? KeptOrder.refusal(table)
                : refusal;
          }
        });
  }

  private RowWriter.Factory tasks(RowWriter.Staging staging) {
    return new RowWriter.Factory(table.address, staging, info.schema());
  }

  private LakeWrite overwriting(Query query, boolean checksKeys, Supplier<Token> token) {
    Destination to = table.planned;
    TableView view = query.view(table);
    inputs.requireCurrent(view, token.get());
    var plan = new EditPlan(Operation.OVERWRITE, range, checksKeys, false, null);
    Partitions partitions = dynamic == null ? Partitions.NONE : dynamic;
    // Only at its end does a dynamic one know its range, and a stream's batch its token.
    boolean checksFirst = dynamic == null && !isStream;
    if (checksFirst) {
      refuseErasures(view, range, token.get());
    }
    return new LakeWrite(
        new RowWriter.Factory(
            table.address,
            lake -> to.stageEdits(lake, plan),
            info.schema(),
            new StructType(),
            partitions),
        shares -> {
          Where replaced = dynamic == null ? range : dynamic.range(table, info.schema(), shares);
          if (!checksFirst) {
            refuseErasures(view, replaced, token.get());
          }
          var whole = new EditPlan(Operation.OVERWRITE, replaced, checksKeys, false, token.get());
          return inputs.commit(whole, view, Share.staged(shares));
        });
  }

  private void refuseErasures(TableView view, Where replaced, Token token) {
    try {
      new Erasures(info.schema(), inputs.insert().leftOut()).refuse(view, replaced);
    } catch (InvalidInputException refusal) {
      if (!inputs.isRepeat(token)) {
        throw refusal;
      }
    }
  }
}
