package dev.ledgerline.connect;

import dev.ledgerline.AlreadyExistsException;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a connector that starts by time first started in each partition. Tables with no rows keep
 * that, since the consumer group may expire and the connector's own tables may be replaced.
 */
final class FirstStarts {
  private static final String TABLE = "ledgerline_connect_starts_";
  private static final Schema COLUMNS =
      new Schema(List.of(Field.nullable("unused", new ArrowType.Bool())));

  /** A table holds 8,192 offsets. A change of offsets may double these, and tasks may race. */
  private static final int MOST_PLACES = 2000;

  private final Lake lake;
  private final Places places;
  private final String prefix;

  FirstStarts(Lake lake, SinkConfig config) {
    this.lake = lake;
    places = new Places(lake, "connect");
    byte[] identity = (config.name() + "\n" + config.writer()).getBytes(StandardCharsets.UTF_8);
    prefix =
        "%s%016x_".formatted(TABLE, UUID.nameUUIDFromBytes(identity).getLeastSignificantBits());
  }

  private List<Table> tables() {
    var tables = new ArrayList<Table>();
    try {
      while (true) {
        tables.add(lake.table(prefix + tables.size()));
      }
    } catch (NotFoundException noMore) {
      return tables;
    }
  }

  List<Place> all() {
    return tables().stream().flatMap(it -> places.of(it).values().stream()).toList();
  }

  /** Changes the places of these partitions, and makes those that are missing. */
  void keep(Set<TopicPartition> partitions, UnaryOperator<Place> change) {
    var missing = new ArrayList<>(partitions);
    List<Table> tables = tables();
    int room = 0;
    for (Table table : tables) {
      Map<TopicPartition, Place> held = places.of(table);
      room = MOST_PLACES - held.size();
      held.keySet().retainAll(partitions);
      places.move(table, held.values(), change);
      missing.removeAll(held.keySet());
    }
    for (int at = tables.size() - 1; !missing.isEmpty(); at++, room = MOST_PLACES) {
      if (room > 0) {
        List<TopicPartition> some = missing.subList(0, Math.min(room, missing.size()));
        places.move(table(prefix + at), some.stream().map(Place::none).toList(), change);
        some.clear();
      }
    }
  }

  private Table table(String name) {
    try {
      return lake.createTable(name, COLUMNS);
    } catch (AlreadyExistsException made) {
      return lake.table(name);
    }
  }

  void alter(UnaryOperator<Place> change) {
    tables().forEach(table -> places.move(table, places.of(table).values(), change));
  }
}
