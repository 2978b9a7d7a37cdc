package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import java.util.HashMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.catalyst.analysis.RelationTimeTravel;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.logical.InsertIntoStatement;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.streaming.StreamingRelationV2;
import org.apache.spark.sql.execution.command.ExplainCommand;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.PartialFunction;

/**
 * Gives each read of a lake's table its own options. Spark keeps one relation for each name in a
 * statement, so all its reads would get the options of the first.
 */
final class OwnOptions extends Rule<LogicalPlan> {
  private final SparkSession session;

  OwnOptions(SparkSession session) {
    this.session = session;
  }

  static void requireLoaded(String use) {
    var rules = SparkSession.active().sessionState().analyzer().hintResolutionRules();
    if (!rules.exists(it -> it instanceof OwnOptions)) {
      throw LakeExtension.missing(use);
    }
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    return plan.resolveOperatorsUp(PartialFunction.fromFunction(this::visit));
  }

  private LogicalPlan visit(LogicalPlan node) {
    if (node instanceof InsertIntoStatement insert) {
      checkView(insert.table());
      checkInsertInto(insert.table());
    } else if (node instanceof V2WriteCommand write) {
      checkView((LogicalPlan) write.table());
    } else if (node instanceof RelationTimeTravel past
        && past.relation() instanceof UnresolvedRelation read
        && isInLake(read)) {
      Usage.PAST_READ.check(read.options());
    } else if (node instanceof ExplainCommand explain
        && explain.logicalPlan().exists(this::evolvesTable)) {
      throw new InvalidInputException(
          "Spark would add the columns as it explained this: leave out WITH SCHEMA EVOLUTION");
    } else if (node instanceof MergeIntoTable merge && merge.withSchemaEvolution()) {
      // Spark adds the columns before any later check.
      ViewWrites.requireWhole(targetOf(merge));
    }
    checkView(node);
    return node instanceof UnresolvedRelation it && needsOwn(it) ? resolve(it) : node;
  }

  private boolean evolvesTable(LogicalPlan node) {
    return node instanceof MergeIntoTable merge
        && merge.withSchemaEvolution()
        && targetOf(merge).exists(OwnOptions::isOfLake);
  }

  private LogicalPlan targetOf(MergeIntoTable merge) {
    return session.sessionState().analyzer().execute(merge.targetTable());
  }

  /** Spark drops the options that a temporary view is given. */
  private void checkView(LogicalPlan node) {
    if (node instanceof UnresolvedRelation view
        && !view.clearWritePrivileges().options().isEmpty()
        && isViewOfLake(view)) {
      Usage.VIEW.check(view.clearWritePrivileges().options());
    }
  }

  /**
   * A frame's {@code insertInto} drops its options before any rule can see whether it had some.
   * Unlike the target of a statement, its target comes from no line of SQL.
   */
  private void checkInsertInto(LogicalPlan target) {
    if (target instanceof UnresolvedRelation view
        && view.origin().line().isEmpty()
        && isViewOfLake(view)) {
      throw new InvalidInputException(
          "insertInto drops any options of a write to the temporary view \"%s\": name its table"
              .formatted(view.name()));
    }
  }

  private boolean isViewOfLake(UnresolvedRelation view) {
    var analyzer = session.sessionState().analyzer();
    var name = view.multipartIdentifier();
    return analyzer.getRelationResolution().lookupTempView(name).isDefined()
        && analyzer
            .execute(view.copy(name, CaseInsensitiveStringMap.empty(), view.isStreaming()))
            .exists(OwnOptions::isOfLake);
  }

  private static boolean isOfLake(LogicalPlan node) {
    Option<?> catalog =
        node instanceof DataSourceV2Relation batch
            ? batch.catalog()
            : node instanceof StreamingRelationV2 stream ? stream.catalog() : Option.empty();
    return catalog.exists(it -> it instanceof LakeCatalog);
  }

  private boolean needsOwn(UnresolvedRelation read) {
    var name = read.multipartIdentifier();
    if (read.options().isEmpty() && !name.last().equals(ChangesTable.NAME)
        || read.options().containsKey(UnresolvedRelation.REQUIRED_WRITE_PRIVILEGES())) {
      return false;
    }
    return isInLake(read);
  }

  private boolean isInLake(UnresolvedRelation table) {
    var name = table.multipartIdentifier();
    var names = session.sessionState().analyzer().getRelationResolution();
    return names.lookupTempView(name).isEmpty()
        && names.CatalogAndIdentifier()
            .unapply(names.expandIdentifier(name))
            .exists(it -> it._1() instanceof LakeCatalog);
  }

  /** Resolves it as Spark would, but neither from the statement's cache nor into it. */
  private LogicalPlan resolve(UnresolvedRelation read) {
    var cache = asJava(AnalysisContext.get().relationCache());
    var kept = new HashMap<>(cache);
    cache.clear();
    try {
      var names = session.sessionState().analyzer().getRelationResolution();
      LogicalPlan found = names.resolveRelation(read, Option.empty()).getOrElse(() -> read);
      if (found.exists(it -> it instanceof View)) {
        Usage.SAVED_VIEW.check(read.options());
      }
      return found;
    } finally {
      cache.clear();
      cache.putAll(kept);
    }
  }
}
