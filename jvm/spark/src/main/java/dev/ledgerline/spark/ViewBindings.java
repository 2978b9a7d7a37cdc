package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedStarBase;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.Inline;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructType;

/**
 * What a view's text was bound to, where {@link ViewStars} cannot hold that: the names that its
 * subqueries take from outer queries, and the fields of structs if it spreads any into columns.
 */
final class ViewBindings {
  private ViewBindings() {}

  static JsonNode of(LogicalPlan parsed, LogicalPlan analyzed) {
    ObjectNode note = JsonNodeFactory.instance.objectNode();
    note.set("outer", outerNames(analyzed));
    ObjectNode structs = note.putObject("structs");
    if (spreadsFields(parsed, analyzed)) {
      columns(analyzed)
          .filter(it -> !fields(it.dataType()).isEmpty())
          .filter(it -> steps(analyzed).anyMatch(step -> step.references().contains(it)))
          .forEach(it -> structs.withObjectProperty(name(it)).put(fields(it.dataType()), true));
    }
    return note;
  }

  /** What the text is now bound to otherwise, if anything. */
  static Optional<String> change(JsonNode note, LogicalPlan analyzed) {
    if (!note.get("outer").equals(outerNames(analyzed))) {
      return Optional.of("a name has passed between a subquery and its outer query");
    }
    JsonNode structs = note.get("structs");
    return columns(analyzed)
        .filter(it -> structs.has(name(it)) && !fields(it.dataType()).isEmpty())
        .filter(it -> !structs.get(name(it)).has(fields(it.dataType())))
        .findAny()
        .map(it -> "\"" + it.name() + "\" has other fields now");
  }

  private static ArrayNode outerNames(LogicalPlan plan) {
    ArrayNode names = JsonNodeFactory.instance.arrayNode();
    values(plan)
        .filter(OuterReference.class::isInstance)
        .map(it -> name(((OuterReference) it).toAttribute()))
        .sorted()
        .forEach(names::add);
    return names;
  }

  /** A {@code *} over a struct becomes fields of something that has the name before it. */
  private static boolean spreadsFields(LogicalPlan parsed, LogicalPlan analyzed) {
    List<String> starred =
        values(parsed)
            .flatMap(
                it ->
                    it instanceof UnresolvedStarBase star
                        ? asJava(star.target().toList()).stream()
                        : Stream.empty())
            .map(it -> it.last().toLowerCase(Locale.ROOT))
            .toList();
    return values(analyzed)
        .anyMatch(
            it ->
                it instanceof Inline
                    || it instanceof GetStructField field && starred.contains(owner(field)));
  }

  private static String owner(GetStructField field) {
    if (field.child() instanceof GetStructField outer) {
      return outer.extractFieldName().toLowerCase(Locale.ROOT);
    }
    return field.child() instanceof NamedExpression it ? name(it.toAttribute()) : "";
  }

  private static String name(Attribute column) {
    return column.name().toLowerCase(Locale.ROOT);
  }

  /** The names of the fields within a type, in their order. Empty if it has no struct. */
  private static String fields(DataType type) {
    if (type instanceof StructType struct) {
      return Stream.of(struct.fields())
          .map(it -> it.name() + fields(it.dataType()))
          .toList()
          .toString();
    } else if (type instanceof MapType map) {
      return fields(map.keyType()) + fields(map.valueType());
    }
    return type instanceof ArrayType array ? fields(array.elementType()) : "";
  }

  /** The columns of the tables and the views that it reads. */
  private static Stream<Attribute> columns(LogicalPlan plan) {
    return steps(plan)
        .filter(it -> it instanceof LeafNode || it instanceof View)
        .flatMap(it -> asJava(it.output()).stream());
  }

  /** A view within it answers for itself. */
  private static Stream<LogicalPlan> steps(LogicalPlan plan) {
    if (plan instanceof View) {
      return Stream.of(plan);
    }
    var inner = Stream.concat(asJava(plan.children()).stream(), asJava(plan.subqueries()).stream());
    return Stream.concat(Stream.of(plan), inner.flatMap(ViewBindings::steps));
  }

  static Stream<Expression> values(LogicalPlan plan) {
    return steps(plan)
        .flatMap(it -> asJava(it.expressions()).stream())
        .flatMap(ViewBindings::parts);
  }

  private static Stream<Expression> parts(Expression value) {
    return Stream.concat(
        Stream.of(value), asJava(value.children()).stream().flatMap(ViewBindings::parts));
  }
}
