package dev.ledgerline.spark;

import dev.ledgerline.Alteration;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Isolation;
import dev.ledgerline.Spans;
import dev.ledgerline.TableOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.constraints.Constraint;
import org.apache.spark.sql.connector.catalog.constraints.PrimaryKey;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;

/** A table's settings in the terms of Spark's DDL, and back. */
final class Definitions {
  private static final String KEY = "primary-key";
  private static final String RETENTION = "retention";
  private static final String GRACE = "grace";
  private static final String ISOLATION = "isolation";
  private static final Pattern TRANSFORM =
      Pattern.compile("(year|month|day|hour)\\((.*)\\)|bucket\\((\\d+), (.*)\\)");

  private Definitions() {}

  static TableOptions settings(TableInfo table) {
    var properties = new HashMap<>(table.properties());
    if (properties.containsKey(TableCatalog.PROP_LOCATION)) {
      throw lacks("tables at locations of their own");
    }
    // Spark adds these itself.
    properties.keySet().removeAll(Set.of(TableCatalog.PROP_OWNER, TableCatalog.PROP_PROVIDER));
    var key = new ArrayList<String>();
    take(properties, KEY).ifPresent(it -> key.addAll(List.of(it.strip().split("\\s*,\\s*"))));
    for (Constraint constraint : table.constraints()) {
      if (!(constraint instanceof PrimaryKey primary)) {
        throw lacks("constraint like " + constraint.toDDL());
      }
      Stream.of(primary.columns()).forEach(it -> key.add(path(it.fieldNames())));
    }
    return new TableOptions(
        key.stream().map(it -> spelt(it, table.schema())).toList(),
        Stream.of(table.partitions()).map(Definitions::partition).toList(),
        take(properties, RETENTION).map(Definitions::span).orElse(null),
        take(properties, GRACE).map(Definitions::span).orElse(null),
        take(properties, ISOLATION).map(Isolation::of).orElse(Isolation.WRITE_SERIALIZABLE),
        properties);
  }

  /** A column's name in its own case, which Spark ignores unless it is told otherwise. */
  private static String spelt(String name, StructType columns) {
    return Stream.of(columns.fieldNames())
        .filter(it -> !SQLConf.get().caseSensitiveAnalysis() && it.equalsIgnoreCase(name))
        .findAny()
        .orElse(name);
  }

  static Map<String, String> properties(TableOptions settings) {
    var properties = new HashMap<>(settings.properties());
    Optional.ofNullable(settings.retention())
        .ifPresent(it -> properties.put(RETENTION, it.toSeconds() + "s"));
    Optional.ofNullable(settings.grace())
        .ifPresent(it -> properties.put(GRACE, it.toSeconds() + "s"));
    if (settings.isolation() != Isolation.WRITE_SERIALIZABLE) {
      properties.put(ISOLATION, settings.isolation().toString());
    }
    if (!settings.key().isEmpty()) {
      properties.put(KEY, String.join(", ", settings.key()));
    }
    return properties;
  }

  private static Optional<String> take(Map<String, String> properties, String name) {
    return Optional.ofNullable(properties.remove(name));
  }

  private static Duration span(String text) {
    return Spans.parse(text);
  }

  private static String partition(Transform transform) {
    NamedReference[] columns = transform.references();
    String column = columns.length == 1 ? path(columns[0].fieldNames()) : null;
    String name = transform.name().toLowerCase(Locale.ROOT).replaceFirst("s$", "");
    return switch (column == null ? "" : name) {
      case "identity" -> column;
      case "year", "month", "day", "hour" -> name + "(" + column + ")";
      case "bucket" -> "bucket(" + transform.arguments()[0].describe() + ", " + column + ")";
      default -> throw lacks("partitions by " + transform.describe());
    };
  }

  static Transform transform(String partition) {
    Matcher parts = TRANSFORM.matcher(partition);
    if (!parts.matches()) {
      return Expressions.identity(QuotingUtils.quoteIdentifier(partition));
    } else if (parts.group(1) != null) {
      return Expressions.apply(parts.group(1) + "s", column(parts.group(2)));
    }
    return Expressions.bucket(
        Integer.parseInt(parts.group(3)), QuotingUtils.quoteIdentifier(parts.group(4)));
  }

  static NamedReference column(String name) {
    return Expressions.column(QuotingUtils.quoteIdentifier(name));
  }

  static Alteration alteration(TableChange change) {
    if (change instanceof TableChange.AddColumn add && add.position() == null) {
      String[] names = add.fieldNames();
      Field field = field(names[names.length - 1], add.dataType(), add.isNullable());
      return names.length == 1
          ? Alteration.addColumn(field)
          : Alteration.addField(path(Arrays.copyOf(names, names.length - 1)), field);
    } else if (change instanceof TableChange.RenameColumn rename) {
      return Alteration.renameColumn(path(rename.fieldNames()), rename.newName());
    } else if (change instanceof TableChange.DeleteColumn drop) {
      return Alteration.dropColumn(path(drop.fieldNames()));
    } else if (change instanceof TableChange.UpdateColumnType widen) {
      String path = path(widen.fieldNames());
      return Alteration.widenColumn(path, field(path, widen.newDataType(), true).getType());
    } else if (change instanceof TableChange.SetProperty set) {
      return switch (set.property()) {
        case KEY, TableCatalog.PROP_LOCATION -> throw lacks("way to change " + set.property());
        case RETENTION -> Alteration.retention(span(set.value()));
        case GRACE -> Alteration.grace(span(set.value()));
        case ISOLATION -> Alteration.isolation(Isolation.of(set.value()));
        default -> Alteration.property(set.property(), set.value());
      };
    } else if (change instanceof TableChange.RemoveProperty unset) {
      if (Set.of(KEY, RETENTION, GRACE, ISOLATION).contains(unset.property())) {
        throw lacks("way to unset " + unset.property());
      }
      return Alteration.property(unset.property(), null);
    }
    throw lacks(
        "such change of a table: it adds columns at the end, and renames, drops and widens them");
  }

  private static Field field(String name, DataType type, boolean isNullable) {
    return SparkTypes.toArrow(new StructType().add(name, type, isNullable)).getFields().get(0);
  }

  private static String path(String[] names) {
    return String.join(".", names);
  }

  static InvalidInputException lacks(String what) {
    return new InvalidInputException("a lake has no " + what);
  }
}
