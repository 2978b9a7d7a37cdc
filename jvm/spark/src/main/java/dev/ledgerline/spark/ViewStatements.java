package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.AlreadyExistsException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.SqlView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.CurrentNamespace$;
import org.apache.spark.sql.catalyst.analysis.SchemaBinding$;
import org.apache.spark.sql.catalyst.analysis.SchemaCompensation$;
import org.apache.spark.sql.catalyst.analysis.SchemaUnsupported$;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedNamespace;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTableOrView;
import org.apache.spark.sql.catalyst.plans.logical.CreateView;
import org.apache.spark.sql.catalyst.plans.logical.DropView;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.RenameTable;
import org.apache.spark.sql.catalyst.plans.logical.ShowViews;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.util.CharVarcharUtils;
import org.apache.spark.sql.catalyst.util.StringUtils;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.execution.command.ExternalCommandExecutor;
import org.apache.spark.sql.execution.command.ViewHelper;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/** Runs the statements on a lake's views, which Spark would refuse for any catalog but its own. */
final class ViewStatements extends Rule<LogicalPlan> {
  private final SparkSession session;

  private record Member(LakeCatalog catalog, Identifier name) {}

  ViewStatements(SparkSession session) {
    this.session = session;
  }

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    Optional<LogicalPlan> own = Optional.empty();
    if (plan instanceof CreateView create && create.child() instanceof UnresolvedIdentifier name) {
      own = member(name.nameParts()).map(it -> command(() -> create(it, create)));
    } else if (plan instanceof DropView drop && drop.child() instanceof UnresolvedIdentifier name) {
      own = lasting(name.nameParts()).map(it -> command(() -> drop(it, drop.ifExists())));
    } else if (plan instanceof RenameTable rename
        && rename.isView()
        && rename.child() instanceof UnresolvedTableOrView name) {
      own =
          lasting(name.multipartIdentifier())
              .map(it -> command(() -> it.catalog.renameView(it.name, asJava(rename.newName()))));
    } else if (plan instanceof ShowViews show) {
      own = namespaceOf(show).map(it -> list(it, show));
    }
    return own.orElse(plan);
  }

  private Optional<Member> member(Seq<String> name) {
    var found = session.sessionState().analyzer().CatalogAndIdentifier().unapply(name);
    return found.isDefined() && found.get()._1() instanceof LakeCatalog catalog
        ? Optional.of(new Member(catalog, found.get()._2()))
        : Optional.empty();
  }

  private Optional<Member> lasting(Seq<String> name) {
    return session.sessionState().catalog().isTempView(name) ? Optional.empty() : member(name);
  }

  /** Its name means nothing. */
  private Optional<Member> namespaceOf(ShowViews show) {
    if (show.namespace() instanceof UnresolvedNamespace given) {
      var found =
          session
              .sessionState()
              .analyzer()
              .CatalogAndNamespace()
              .unapply(given.multipartIdentifier());
      String[] levels = asJava(found.get()._2()).toArray(String[]::new);
      return found.get()._1() instanceof LakeCatalog catalog
          ? Optional.of(new Member(catalog, Identifier.of(levels, "")))
          : Optional.empty();
    }
    boolean isCurrent = show.namespace() == CurrentNamespace$.MODULE$;
    return isCurrent ? member(Plans.seq(List.of(""))) : Optional.empty();
  }

  private static LogicalPlan command(Runnable action) {
    return new ExternalCommandExecutor(
        (command, options) -> {
          action.run();
          return new String[0];
        },
        "a statement on a view",
        LakeViews.immutable(new HashMap<>()));
  }

  private void create(Member view, CreateView asked) {
    var modes =
        List.of(SchemaBinding$.MODULE$, SchemaCompensation$.MODULE$, SchemaUnsupported$.MODULE$);
    if (!modes.contains(asked.viewSchemaMode()) || asked.collation().isDefined()) {
      throw Definitions.lacks("views whose columns evolve, or that have a collation");
    }
    var state = session.sessionState();
    LogicalPlan query = state.analyzer().execute(asked.query());
    state.analyzer().checkAnalysis(query);
    var self = LakeViews.identifier(view.catalog.name(), view.name);
    ViewHelper.verifyTemporaryObjectsNotExists(false, self, query, Plans.seq(List.of()));
    ViewHelper.verifyAutoGeneratedAliasesNotExists(query, false, self);
    if (asked.replace()) {
      // Spark itself looks only into the subqueries of conditions.
      var parts = new ArrayList<>(asJava(query.subqueriesAll()));
      parts.add(query);
      for (LogicalPlan part : parts) {
        ViewHelper.checkCyclicViewReference(part, Plans.seq(List.of(self)), self);
      }
    }
    var properties = new HashMap<>(asJava(asked.properties()));
    asked.comment().foreach(it -> properties.put("comment", it));
    properties.put(LakeViews.QUERY_COLUMNS, queryColumns(query.schema(), asked));
    String text = asked.originalText().get();
    properties.put(
        ViewStars.PROPERTY, ViewStars.property(text, asked.query(), query, state.analyzer()));
    String catalog = state.catalogManager().currentCatalog().name();
    var saved =
        new SqlView(
            SparkTypes.toArrow(columns(query.schema(), asked)),
            java.util.Map.of(LakeViews.DIALECT, text),
            catalog.equals(view.catalog.name()) ? null : catalog,
            List.of(state.catalogManager().currentNamespace()),
            properties);
    try {
      view.catalog.saveView(view.name, saved, asked.replace());
    } catch (AlreadyExistsException taken) {
      if (!asked.allowExisting()) {
        throw taken;
      }
    }
  }

  /** Empty if the view calls its columns as the query does, and a list could not say so. */
  private static String queryColumns(StructType query, CreateView asked) {
    List<String> names = List.of(query.fieldNames());
    if (names.stream().noneMatch(it -> it.contains(","))) {
      return String.join(",", names);
    } else if (asked.userSpecifiedColumns().isEmpty()) {
      return "";
    }
    throw new InvalidInputException("give each column of the view's query a name without a comma");
  }

  private static StructType columns(StructType query, CreateView asked) {
    var given = asJava(asked.userSpecifiedColumns());
    if (!given.isEmpty() && given.size() != query.size()) {
      throw new InvalidInputException(
          "the view names %d columns, and its query has %d".formatted(given.size(), query.size()));
    }
    var columns = new StructType();
    for (int at = 0; at < query.size(); at++) {
      var field = query.fields()[at];
      columns = columns.add(given.isEmpty() ? field.name() : given.get(at)._1(), field.dataType());
    }
    return CharVarcharUtils.replaceCharVarcharWithStringInSchema(columns);
  }

  private static void drop(Member view, boolean ifExists) {
    try {
      view.catalog.dropView(view.name);
    } catch (NotFoundException missing) {
      if (!ifExists || view.catalog.tableExists(view.name)) {
        throw missing;
      }
    }
  }

  private static LogicalPlan list(Member in, ShowViews show) {
    Seq<String> all = Plans.seq(in.catalog.listViews(in.name.namespace()));
    Seq<String> names =
        show.pattern().isEmpty() ? all : StringUtils.filterPattern(all, show.pattern().get());
    String namespace = String.join(".", in.name.namespace());
    List<Row> rows =
        asJava(names).stream().map(it -> RowFactory.create(namespace, it, false)).toList();
    return LocalRelation.fromExternalRows(show.output(), Plans.seq(rows));
  }
}
