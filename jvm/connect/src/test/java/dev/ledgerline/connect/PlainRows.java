package dev.ledgerline.connect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.ledgerline.Alteration;
import dev.ledgerline.Fixtures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** Makes up records and changes of columns, and applies them one by one to rows in a map. */
final class PlainRows {
  static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.nullable("id", Fixtures.LONG),
              Field.notNullable("depot", Fixtures.LONG),
              Field.nullable("lat", MinorType.FLOAT4.getType()),
              new Field(
                  "size",
                  FieldType.nullable(new ArrowType.Struct()),
                  List.of(
                      Field.notNullable("w", Fixtures.LONG), Field.nullable("h", Fixtures.LONG)))));

  int badRecords;
  private final Random dice;
  private final Map<Integer, ObjectNode> rows = new TreeMap<>();
  private final List<String> columns = new ArrayList<>(List.of("depot", "lat", "size"));
  private final List<String> members = new ArrayList<>(List.of("w", "h"));
  private boolean isWide;

  PlainRows(Random dice) {
    this.dice = dice;
  }

  /** The value of a key's next record. */
  String change(int key) {
    if (dice.nextInt(12) == 0) {
      rows.remove(key);
      return null;
    }
    ObjectNode given = some(columns);
    ObjectNode row = merged(rows.get(key), given);
    if (!row.hasNonNull("depot") || row.hasNonNull("size") && !row.get("size").hasNonNull("w")) {
      badRecords++;
    } else {
      if (!isWide && row.hasNonNull("lat")) {
        row.put("lat", row.get("lat").floatValue());
      }
      rows.put(key, row);
    }
    return given.toString();
  }

  private ObjectNode some(List<String> names) {
    ObjectNode given = WithWorker.JSON.createObjectNode();
    for (String name : names.stream().filter(it -> dice.nextBoolean()).toList()) {
      if (dice.nextInt(8) == 0) {
        given.putNull(name);
      } else if (name.equals("size")) {
        given.set(name, some(members));
      } else if (name.equals("lat")) {
        given.put(name, dice.nextDouble(1, 90));
      } else {
        given.put(name, dice.nextInt(1000));
      }
    }
    return given;
  }

  private static ObjectNode merged(JsonNode old, ObjectNode given) {
    ObjectNode row = old instanceof ObjectNode it ? it.deepCopy() : given.objectNode();
    for (var it : given.properties()) {
      String name = it.getKey();
      row.set(
          name,
          it.getValue() instanceof ObjectNode inner ? merged(row.get(name), inner) : it.getValue());
    }
    return row;
  }

  /** Widens the float, or adds, drops or renames a column or a field. Names are used again. */
  Alteration alter() {
    if (!isWide && dice.nextInt(4) == 0) {
      isWide = true;
      rows.values().stream()
          .filter(it -> it.hasNonNull("lat"))
          .forEach(it -> it.put("lat", it.get("lat").doubleValue()));
      return Alteration.widenColumn("lat", MinorType.FLOAT8.getType());
    }
    boolean isNested = dice.nextInt(3) == 0;
    List<String> names = isNested ? members : columns;
    String name = "c" + dice.nextInt(3);
    if (!names.contains(name)) {
      names.add(name);
      Field field = Field.nullable(name, Fixtures.LONG);
      return isNested ? Alteration.addField("size", field) : Alteration.addColumn(field);
    }
    String next = "c" + dice.nextInt(3);
    boolean isRenamed = !names.contains(next);
    for (ObjectNode row : rows.values()) {
      if ((isNested ? row.get("size") : row) instanceof ObjectNode holder) {
        JsonNode value = holder.remove(name);
        if (isRenamed) {
          holder.set(next, value);
        }
      }
    }
    String path = isNested ? "size." + name : name;
    if (isRenamed) {
      names.set(names.indexOf(name), next);
      return Alteration.renameColumn(path, next);
    }
    names.remove(name);
    return Alteration.dropColumn(path);
  }

  /** As {@link Fixtures#rows} would show them. */
  List<String> shown() {
    return rows.keySet().stream().map(key -> key + " " + show(rows.get(key).deepCopy())).toList();
  }

  private String show(ObjectNode row) {
    if (row.get("size") instanceof ObjectNode size) {
      ObjectNode ordered = row.putObject("size");
      members.stream().filter(size::hasNonNull).forEach(it -> ordered.set(it, size.get(it)));
    }
    return columns.stream().map(it -> String.valueOf(row.get(it))).collect(Collectors.joining(" "));
  }
}
