package dev.ledgerline;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** A change of a table's columns or settings. A path is a name, or names joined by dots. */
public final class Alteration {
  private final String kind;
  private final Object arguments;
  private final Field field;

  private Alteration(String kind, Object arguments, Field field) {
    this.kind = kind;
    this.arguments = arguments;
    this.field = field;
  }

  /** Adds a nullable column at the end. Existing rows hold null in it. */
  public static Alteration addColumn(Field field) {
    return new Alteration("add", Map.of(), requireNonNull(field, "field"));
  }

  /** Adds a nullable field to a struct. */
  public static Alteration addField(String path, Field field) {
    return new Alteration("add", Map.of("within", path), requireNonNull(field, "field"));
  }

  /** Renames a column. Older versions keep the old name. */
  public static Alteration renameColumn(String path, String name) {
    return new Alteration("rename", Map.of("path", path, "name", name), null);
  }

  /** Drops a column, unless it is a key or a partition. */
  public static Alteration dropColumn(String path) {
    return new Alteration("drop", Map.of("path", path), null);
  }

  /** Gives a column a wider integer or float type, or a decimal more digits. */
  public static Alteration widenColumn(String path, ArrowType to) {
    if (to.isComplex()) {
      throw new InvalidInputException(
          "\""
              + path
              + "\" cannot widen to a "
              + to
              + ": only integers, floats and decimals can grow");
    }
    return new Alteration("widen", Map.of("path", path), Field.nullable(path, to));
  }

  /** Sets how long a version stays readable once a newer one exists. */
  public static Alteration retention(Duration span) {
    return new Alteration("retention", Values.span(requireNonNull(span, "span")), null);
  }

  /** Sets how long a write may take. */
  public static Alteration grace(Duration span) {
    return new Alteration("grace", Values.span(requireNonNull(span, "span")), null);
  }

  /** Sets the weakest isolation that a write may use. */
  public static Alteration isolation(Isolation isolation) {
    return new Alteration("isolation", requireNonNull(isolation, "isolation"), null);
  }

  /** Sets a property, or removes it if the value is null. */
  public static Alteration property(String name, String value) {
    return new Alteration(
        "property",
        value == null ? Map.of("name", name) : Map.of("name", name, "value", value),
        null);
  }

  /** Its form in a call, whose list of fields it may add to. */
  Object given(List<Field> fields) {
    if (field == null) {
      return Map.of(kind, arguments);
    }
    var placed = new HashMap<Object, Object>((Map<?, ?>) arguments);
    placed.put("field", fields.size());
    fields.add(field);
    return Map.of(kind, placed);
  }
}
