package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.OverwritePartitionsDynamic;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.WriteDelta;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.WriteToDataSourceV2;
import org.apache.spark.sql.execution.streaming.sources.MicroBatchWrite;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * Shows a write what Spark tells no catalog: where its rows come from, and which columns it left
 * out. It changes no plan. Spark loads it as a service, if it has the jar when a session starts.
 */
public final class LakeExtension implements SparkSessionExtensionsProvider {
  private static final TreeNodeTag<Set<String>> LEFT_OUT = new TreeNodeTag<>("ledgerline.leftOut");

  @Override
  public BoxedUnit apply(SparkSessionExtensions extensions) {
    extensions.injectCheckRule(
        session ->
            plan -> {
              Lineage.noteCheckpoint(session, plan);
              return BoxedUnit.UNIT;
            });
    extensions.injectPlanNormalizationRule(session -> new Analyzed());
    extensions.injectPlannerStrategy(session -> new Optimized());
    return BoxedUnit.UNIT;
  }

  /** Runs before the optimizer, after which the nulls that Spark filled in look like any others. */
  private static final class Analyzed extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      if (plan instanceof AppendData append) {
        append.setTagValue(LEFT_OUT, leftOut(append));
      } else if (plan instanceof DeleteFromTable delete
          && delete.table().collectLeaves().head() instanceof DataSourceV2Relation target
          && target.table() instanceof LakeTable table) {
        table.requirePresent();
        // Spark runs it as a truncation, which is given no options.
        Usage.TRUNCATION.check(target.options());
      }
      asJava(plan.children()).forEach(this::apply);
      return plan;
    }

    /** Unlike a null that the job selects, one that is filled in has its column's metadata. */
    private static Set<String> leftOut(AppendData append) {
      var names = new HashSet<String>();
      if (append.isByName() && append.query() instanceof Project project) {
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
      Option<?> write = writeOf(plan);
      if (write.isDefined() && write.get() instanceof Inputs.Owner owner) {
        Option<Set<String>> leftOut =
            plan instanceof AppendData ? plan.getTagValue(LEFT_OUT) : Option.apply(Set.of());
        if (leftOut.isDefined()) {
          owner.inputs().show(Lineage.of(plan), leftOut.get());
        }
      }
      return asScala(List.<SparkPlan>of()).toList();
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
