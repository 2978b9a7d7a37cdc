package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.spark.Inputs.Insert;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.analysis.EliminateView;
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.SetVariable;
import org.apache.spark.sql.catalyst.plans.logical.TruncateTable;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.WriteToDataSourceV2;
import org.apache.spark.sql.execution.streaming.sources.MicroBatchWrite;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * Shows a write what Spark tells no catalog: where its rows come from, and which columns it left
 * out. It also gives each read {@link OwnOptions its own options}. Spark loads it as a service, if
 * it has the jar when a session starts.
 */
public final class LakeExtension implements SparkSessionExtensionsProvider {
  private static final TreeNodeTag<Boolean> IS_SHOWN = new TreeNodeTag<>("ledgerline.shown");

  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectCheckRule(
        session ->
            plan -> {
              LakeStream.refuseRowIds(plan);
              refuseSeveralWrites(plan);
              LakeViews.refuseMisfits(plan);
              Lineage.noteCheckpoint(session, plan);
              return BoxedUnit.UNIT;
            });
    extensions.injectPlanNormalizationRule(session -> new Analyzed());
    extensions.injectPlanNormalizationRule(session -> new DroppedScans.Before());
    extensions.injectPreCBORule(session -> new DroppedScans());
    extensions.injectPreCBORule(session -> new OldestFirst());
    extensions.injectPreCBORule(session -> new KeptOrder());
    extensions.injectPlannerStrategy(session -> new Optimized());
    extensions.injectColumnar(session -> new TracedRows.Inserter());
    extensions.injectHintResolutionRule(ViewStatements::new);
    extensions.injectHintResolutionRule(session -> new ViewStars());
    extensions.injectHintResolutionRule(OwnOptions::new);
    return BoxedUnit.UNIT;
  }

  static InvalidInputException missing(String use) {
    return new InvalidInputException(
        ("%s cannot be checked without the extension %s: "
                + "give Spark the jar before the session starts, as with --jars")
            .formatted(use, LakeExtension.class.getName()));
  }

  /** Spark would commit them one by one. */
  private static void refuseSeveralWrites(LogicalPlan plan) {
    if (plan instanceof Union
        && plan.children()
            .exists(
                it ->
                    it instanceof V2WriteCommand write
                        && write.table() instanceof DataSourceV2Relation target
                        && target.table() instanceof LakeTable)) {
      throw new InvalidInputException(
          "a statement with several INSERTs could be left half saved: run one at a time, and take"
              + " rows away last");
    }
    asJava(plan.children()).forEach(LakeExtension::refuseSeveralWrites);
  }

  /** Runs before the optimizer, after which the nulls that Spark filled in look like any others. */
  private static final class Analyzed extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      ViewWrites.check(plan);
      if (plan instanceof V2WriteCommand write
          && write.table() instanceof DataSourceV2Relation target
          && target.table() instanceof PendingTable pending) {
        pending.show(write.query());
      }
      if (plan instanceof AppendData append) {
        plan.setTagValue(Insert.TAG, new Insert(leftOut(append), isMerge(append), false));
      } else if (plan instanceof OverwriteByExpression
          || plan instanceof OverwritePartitionsDynamic) {
        plan.setTagValue(Insert.TAG, new Insert(leftOut((V2WriteCommand) plan), false, false));
      } else if (plan instanceof DeleteFromTable delete
          && delete.table().collectLeaves().head() instanceof DataSourceV2Relation target
          && target.table() instanceof LakeTable table) {
        table.requirePresent();
        // Spark runs it as a truncation, which is given no options.
        Usage.TRUNCATION.check(target.options());
        if (delete.condition().equals(Literal.TrueLiteral())
            && EliminateView.apply(EliminateSubqueryAliases.apply(delete.table()))
                instanceof DataSourceV2Relation
            && target.catalog().getOrElse(() -> null) instanceof LakeCatalog catalog) {
          // As a delete, it would fail once a cache had taken its table's place.
          return new TruncateTable(ResolvedTable.create(catalog, target.identifier().get(), table));
        }
      } else if (plan instanceof UpdateTable update
          && update.table().collectLeaves().head() instanceof DataSourceV2Relation target
          && target.table() instanceof LakeTable table) {
        // Spark would say that the table itself takes no updates.
        table.requirePresent();
      }
      asJava(plan.children()).forEach(this::apply);
      return plan;
    }

    /**
     * Only the rewrite of a merge joins the very relation that it writes to. A query of a view may
     * have that relation too, but under an alias.
     */
    private static boolean isMerge(AppendData append) {
      var target = ((LogicalPlan) append.table()).outputSet();
      return append
          .query()
          .exists(
              it ->
                  it instanceof Join join
                      && join.right() instanceof DataSourceV2Relation read
                      && target.subsetOf(read.outputSet()));
    }

    /** Unlike a null that the job selects, one that is filled in has its column's metadata. */
    private static Set<String> leftOut(V2WriteCommand write) {
      var names = new HashSet<String>();
      if (write.isByName() && write.query() instanceof Project project) {
        for (var column : asJava(project.projectList())) {
          if (column instanceof Alias alias
              && alias.explicitMetadata().isDefined()
              && alias.child() instanceof Literal literal
              && literal.value() == null) {
            names.add(alias.name());
          }
        }
      }
      return names;
    }
  }

  /** Runs once cached rows have taken the place of scans, and the write has been built. */
  private static final class Optimized extends SparkStrategy {
    @Override
    public Seq<SparkPlan> apply(LogicalPlan plan) {
      if (plan instanceof ReplaceTableAsSelect replace) {
        checkCaches(replace);
      } else if (plan instanceof SetVariable) {
        // It collects its query's row itself.
        DriverReads.note(SparkSession.active(), Lineage.of(plan), Thread.currentThread());
      }
      Option<?> write = writeOf(plan);
      boolean mustBeTagged = plan instanceof V2WriteCommand && !(plan instanceof WriteDelta);
      Insert insert =
          plan.getTagValue(Insert.TAG).getOrElse(() -> mustBeTagged ? null : Insert.PLAIN);
      if (write.isDefined()
          && write.get() instanceof Inputs.Owner owner
          && insert != null
          && plan.getTagValue(IS_SHOWN).isEmpty()) {
        owner.inputs().show(plan, insert);
        LogicalPlan run = owner.claimsKeys() ? owner.inputs().planLookups(plan) : plan;
        if (run != plan) {
          run.setTagValue(IS_SHOWN, true);
          return Plans.seq(List.of(planLater(run)));
        }
      }
      return Plans.seq(List.of());
    }

    /**
     * Spark drops a table's caches before it builds the write that replaces it. That would save
     * other rows than the job has seen in a stale one.
     */
    private static void checkCaches(ReplaceTableAsSelect replace) {
      if (replace.name() instanceof ResolvedIdentifier name
          && name.catalog() instanceof LakeCatalog catalog
          && CatalogV2Util.loadTable(catalog, name.identifier(), Option.empty(), Option.empty())
                  .getOrElse(() -> null)
              instanceof LakeTable table) {
        SparkSession session = SparkSession.active();
        var rows = QueryExecution.normalize(session, replace.query(), Option.empty());
        var inputs = new Inputs(table);
        inputs.show(session.sharedState().cacheManager().useCachedData(rows), Insert.PLAIN);
        var options = new Options(new CaseInsensitiveStringMap(asJava(replace.writeOptions())));
        inputs.requireCurrent(table.loaded, options.token());
      }
    }

    @SuppressWarnings("deprecation") // Spark still plans each batch of a stream with that node.
    private static Option<?> writeOf(LogicalPlan plan) {
      if (plan instanceof AppendData it) {
        return it.write();
      } else if (plan instanceof OverwriteByExpression it) {
        return it.write();
      } else if (plan instanceof OverwritePartitionsDynamic it) {
        return it.write();
      } else if (plan instanceof WriteDelta it) {
        return it.write();
      } else if (plan instanceof WriteToDataSourceV2 it
          && it.batchWrite() instanceof MicroBatchWrite batch) {
        return Option.apply(batch.writeSupport());
      }
      return Option.empty();
    }
  }
}
