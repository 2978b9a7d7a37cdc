package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.SqlView;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.V1Table;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampType;
import scala.Option;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Shows a lake's view to Spark as one of its own, which it then expands by its usual rules. */
final class LakeViews {
  static final String DIALECT = "spark";

  /** What the query calls each of the view's columns. Iceberg's extensions use the same. */
  static final String QUERY_COLUMNS = "spark.query-column-names";

  private LakeViews() {}

  static TableIdentifier identifier(String catalog, Identifier name) {
    String namespace = String.join(".", name.namespace());
    return new TableIdentifier(name.name(), Option.apply(namespace), Option.apply(catalog));
  }

  static Table show(String catalog, Identifier name, SqlView view) {
    String text = view.texts().get(DIALECT);
    if (text == null) {
      throw new InvalidInputException(
          "the view \"%s\" is written for %s, and has no text in the dialect spark: read it there"
              .formatted(Names.require(name), String.join(", ", view.texts().keySet())));
    }
    var columns = SparkTypes.toSpark(view.schema().getFields(), List.of());
    Seq<String> none = Plans.seq(List.of());
    return new V1Table(
        new CatalogTable(
            identifier(catalog, name),
            CatalogTableType.VIEW(),
            CatalogStorageFormat.empty(),
            columns,
            Option.empty(),
            none,
            Option.empty(),
            "",
            0,
            -1,
            "",
            properties(catalog, view, text),
            Option.empty(),
            Option.apply(text),
            Option.apply(view.properties().get("comment")),
            Option.empty(),
            none,
            false,
            true,
            immutable(new HashMap<>()),
            Option.apply(text)));
  }

  private static Map<String, String> properties(String own, SqlView view, String text) {
    String catalog = view.catalog() == null ? own : view.catalog();
    var properties =
        new HashMap<>(
            asJava(CatalogTable.catalogAndNamespaceToProps(catalog, Plans.seq(view.namespace()))));
    String[] named = view.properties().getOrDefault(QUERY_COLUMNS, "").split(",");
    if (!named[0].isEmpty() && named.length == view.schema().getFields().size()) {
      properties.put(CatalogTable.VIEW_QUERY_OUTPUT_NUM_COLUMNS(), "" + named.length);
      for (int at = 0; at < named.length; at++) {
        properties.put(CatalogTable.VIEW_QUERY_OUTPUT_COLUMN_NAME_PREFIX() + at, named[at]);
      }
    }
    // It runs with its reader's settings, as in every other engine.
    SQLConf session = SQLConf.get();
    var settings = new HashMap<>(asJava(session.getAllConfs()));
    settings.keySet().removeIf(it -> !session.isModifiable(it));
    settings.put(SQLConf.ANSI_ENABLED().key(), "" + session.ansiEnabled());
    settings.put(SQLConf.SESSION_LOCAL_TIMEZONE().key(), session.sessionLocalTimeZone());
    String stars = view.properties().getOrDefault(ViewStars.PROPERTY, "");
    settings.put(ViewStars.PROPERTY, ViewStars.setting(text, stars));
    settings.forEach((key, it) -> properties.put(CatalogTable.VIEW_SQL_CONFIG_PREFIX() + key, it));
    return immutable(properties);
  }

  /** Fails if a lake's view in this plan no longer means what it did when it was saved. */
  static void refuseMisfits(LogicalPlan plan) {
    String key = CatalogTable.VIEW_SQL_CONFIG_PREFIX() + ViewStars.PROPERTY;
    if (plan instanceof View view
        && view.desc().properties().contains(key)
        && view.child() instanceof Project columns) {
      Optional<String> misfit =
          asJava(columns.projectList()).stream()
              .flatMap(it -> misfit(it).stream())
              .findFirst()
              .or(
                  () ->
                      ViewStars.bindings(view.desc().properties().apply(key))
                          .flatMap(it -> ViewBindings.change(it, columns)));
      if (misfit.isPresent()) {
        throw new InvalidInputException(
            "the view %s no longer fits what it reads: %s"
                .formatted(view.desc().identifier(), misfit.get()));
      }
    }
    asJava(plan.children()).forEach(LakeViews::refuseMisfits);
    asJava(plan.subqueries()).forEach(LakeViews::refuseMisfits);
  }

  /** Spark casts to the types that a view was saved with, and a struct by its fields' places. */
  private static Optional<String> misfit(NamedExpression column) {
    if (!(column instanceof Alias alias && alias.child() instanceof Cast cast)) {
      return Optional.empty();
    }
    DataType now = cast.child().dataType();
    if (!DataType.equalsStructurallyByName(now, cast.dataType(), SQLConf.get().resolver())) {
      return Optional.of("\"" + alias.name() + "\" has other fields now");
    }
    return changesValues(now, cast.dataType())
        ? Optional.of("\"" + alias.name() + "\" is now of the type " + now.sql())
        : Optional.empty();
  }

  /** Spark takes these casts for safe, though they round a number or take a time for one. */
  private static boolean changesValues(DataType from, DataType to) {
    if (from instanceof ArrayType given && to instanceof ArrayType saved) {
      return changesValues(given.elementType(), saved.elementType());
    } else if (from instanceof MapType given && to instanceof MapType saved) {
      return changesValues(given.keyType(), saved.keyType())
          || changesValues(given.valueType(), saved.valueType());
    } else if (from instanceof StructType given && to instanceof StructType saved) {
      return IntStream.range(0, given.size())
          .anyMatch(at -> changesValues(given.apply(at).dataType(), saved.apply(at).dataType()));
    }
    boolean rounds =
        from instanceof IntegralType
            && (to instanceof FloatType || to instanceof DoubleType)
            && from.defaultSize() >= to.defaultSize();
    return rounds
        || from instanceof TimestampType && to instanceof LongType
        || from instanceof LongType && to instanceof TimestampType;
  }

  static Map<String, String> immutable(java.util.Map<String, String> given) {
    return Map.from(asScala(given));
  }

  static InvalidInputException isNoTable(Identifier view) {
    return new InvalidInputException("\"" + Names.require(view) + "\" is a view, not a table");
  }
}
