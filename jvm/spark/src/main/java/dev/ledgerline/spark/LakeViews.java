package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import dev.ledgerline.InvalidInputException;
import dev.ledgerline.SqlView;
import java.util.HashMap;
import java.util.List;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.V1Table;
import org.apache.spark.sql.internal.SQLConf;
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
            properties(catalog, view),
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

  private static Map<String, String> properties(String own, SqlView view) {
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
    settings.forEach((key, it) -> properties.put(CatalogTable.VIEW_SQL_CONFIG_PREFIX() + key, it));
    return immutable(properties);
  }

  static Map<String, String> immutable(java.util.Map<String, String> given) {
    return Map.from(asScala(given));
  }

  static InvalidInputException isNoTable(Identifier view) {
    return new InvalidInputException("\"" + Names.require(view) + "\" is a view, not a table");
  }
}
