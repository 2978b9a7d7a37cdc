package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.RelationTimeTravel;
import org.apache.spark.sql.catalyst.analysis.Star;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunction;
import org.apache.spark.sql.catalyst.analysis.UnresolvedHaving;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.analysis.UnresolvedStarBase;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.NaturalJoin;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LateralJoin;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.RepartitionByExpression;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.UnresolvedHint;
import org.apache.spark.sql.catalyst.plans.logical.WithWindowDefinition;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.internal.SQLConf;
import scala.PartialFunction;

/**
 * Shows each {@code *} in a view only the columns that it meant when the view was saved. Spark
 * would bind it again, and so put values under other names in a union or under a list of names.
 */
final class ViewStars extends Rule<LogicalPlan> {
  /** A view's property, and the setting that has its value while Spark expands that view. */
  static final String PROPERTY = "spark.starred-columns";

  /** The entry of that property which holds the {@link ViewBindings}. No table has its name. */
  private static final String BINDINGS = "";

  /** The steps that are known to use only those columns of their inputs that they name. */
  private static final List<Class<?>> PASS_ON =
      List.of(
          Filter.class,
          UnresolvedHaving.class,
          Sort.class,
          GlobalLimit.class,
          LocalLimit.class,
          Offset.class,
          SubqueryAlias.class,
          UnresolvedHint.class,
          Join.class,
          LateralJoin.class,
          Generate.class,
          Sample.class,
          WithWindowDefinition.class,
          RepartitionByExpression.class,
          RelationTimeTravel.class);

  private static final TreeNodeTag<Boolean> IS_HELD = new TreeNodeTag<>("ledgerline.held");
  private static final ObjectMapper JSON = new ObjectMapper();

  /** It names its text, since another engine may replace that and keep the properties. */
  static String property(String text, LogicalPlan query, LogicalPlan analyzed, Analyzer analyzer) {
    ObjectNode tables = JSON.createObjectNode();
    tables.set(BINDINGS, ViewBindings.of(query, analyzed));
    eachStarred(
        query,
        true,
        table -> {
          var columns = tables.putArray(key(table));
          asJava(analyzer.execute(table).output()).forEach(it -> columns.add(it.name()));
        });
    return mark(text) + tables;
  }

  static String setting(String text, String property) {
    return property.startsWith(mark(text)) ? property.substring(mark(text).length()) : "";
  }

  private static String mark(String text) {
    return text.hashCode() + " ";
  }

  private static void eachStarred(LogicalPlan node, boolean givesAll, Consumer<LogicalPlan> visit) {
    if (givesAll && relation(node) != null) {
      visit.accept(node);
    } else if (givesAll && node instanceof PlanWithUnresolvedIdentifier) {
      throw new InvalidInputException(
          "a view cannot keep the columns of a * over IDENTIFIER(...): name the table");
    }
    boolean chooses = node instanceof Project || node instanceof Aggregate;
    boolean passesOn =
        PASS_ON.contains(node.getClass())
            && !(node instanceof Join join && join.joinType() instanceof NaturalJoin);
    boolean takesAll =
        asJava(node.expressions()).stream().anyMatch(ViewStars::hasStar)
            || !chooses && (givesAll || !passesOn);
    asJava(node.children()).forEach(it -> eachStarred(it, takesAll, visit));
    asJava(node.subqueries()).forEach(it -> eachStarred(it, true, visit));
  }

  private static boolean hasStar(Expression value) {
    if (value instanceof SubqueryExpression inner) {
      // Only with a table's name can it mean the columns of an outer query.
      return ViewBindings.values(inner.plan())
          .anyMatch(it -> it instanceof UnresolvedStarBase star && star.target().isDefined());
    }
    boolean countsRows =
        value instanceof UnresolvedFunction call
            && call.nameParts().last().equalsIgnoreCase("count")
            && !call.isDistinct();
    return value instanceof Star
        || !countsRows && asJava(value.children()).stream().anyMatch(ViewStars::hasStar);
  }

  /** Null unless it reads a table or a view by its name. */
  private static UnresolvedRelation relation(LogicalPlan node) {
    LogicalPlan read = node instanceof RelationTimeTravel past ? past.relation() : node;
    return read instanceof UnresolvedRelation it ? it : null;
  }

  /** Two versions of a table may have other columns. */
  private static String key(LogicalPlan table) {
    var parts = new ArrayList<>(List.of(relation(table).name()));
    if (table instanceof RelationTimeTravel past) {
      past.version().foreach(parts::add);
      // A constant would be shown in its reader's zone.
      past.timestamp()
          .foreach(it -> parts.add(it instanceof Literal at ? "" + at.value() : it.sql()));
    }
    var options = relation(table).options();
    options.keySet().stream().sorted().forEach(it -> parts.add(it + "=" + options.get(it)));
    return String.join(" ", parts);
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    String setting = SQLConf.get().getConfString(PROPERTY, "");
    if (setting.isEmpty()) {
      return plan;
    }
    JsonNode tables = parse(setting);
    return plan.resolveOperatorsUp(PartialFunction.fromFunction(it -> hold(it, tables)));
  }

  /** Empty for a view that an earlier release or another program saved. */
  static Optional<JsonNode> bindings(String setting) {
    return Optional.ofNullable(parse(setting).get(BINDINGS));
  }

  private static JsonNode parse(String setting) {
    try {
      return JSON.readTree(setting);
    } catch (JsonProcessingException damaged) {
      throw new IllegalArgumentException("a view's property " + PROPERTY + " is damaged", damaged);
    }
  }

  private static LogicalPlan hold(LogicalPlan node, JsonNode tables) {
    if (relation(node) == null || node.getTagValue(IS_HELD).isDefined() || !tables.has(key(node))) {
      return node;
    }
    node.setTagValue(IS_HELD, true);
    // With its table's name, a column that has gone is not taken for one of an outer query's.
    String table = relation(node).multipartIdentifier().last();
    var columns = new ArrayList<NamedExpression>();
    for (JsonNode column : tables.get(key(node))) {
      columns.add(new UnresolvedAttribute(Plans.seq(List.of(table, column.asText()))));
    }
    return new Project(Plans.seq(columns), node);
  }
}
