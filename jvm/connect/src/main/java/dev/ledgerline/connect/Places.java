package dev.ledgerline.connect;

import dev.ledgerline.CorruptException;
import dev.ledgerline.ExpiredException;
import dev.ledgerline.InvalidInputException;
import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import dev.ledgerline.Transaction;
import dev.ledgerline.UnsupportedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Reads the places that tables keep for a connector, and changes them without writing rows. */
record Places(Lake lake, SinkConfig config) {
  /** How many tables are read at once. A task reads them while its group waits. */
  private static final int READERS = 32;

  Map<TopicPartition, Place> of(Table table) {
    return Place.allOf(table.offsets(config.writer()));
  }

  /** The same, unless the table is gone or unreadable, for one that may get no more records. */
  Optional<Map<TopicPartition, Place>> ofAny(Table table) {
    try {
      return Optional.of(of(table));
    } catch (NotFoundException | CorruptException | UnsupportedException unusable) {
      return Optional.empty();
    }
  }

  /**
   * Whether the lake has no trace of any write to a table. One that is only dropped leaves some.
   */
  static boolean isUnknown(Table table) {
    try {
      table.checkPlace(1, null);
      return false;
    } catch (ExpiredException | NotFoundException unknown) {
      return true;
    } catch (CorruptException | UnsupportedException known) {
      return false;
    }
  }

  /**
   * The connector's places in all the lake's tables, whatever their names are now.
   *
   * @param isNeeded whether it is an error if the table with a name cannot be read
   */
  List<Held> survey(Predicate<String> isNeeded) {
    List<String> names = lake.tables();
    var readers = new ForkJoinPool(READERS);
    try {
      return readers
          .submit(() -> names.parallelStream().flatMap(it -> read(it, isNeeded)).toList())
          .join();
    } finally {
      readers.shutdown();
    }
  }

  private Stream<Held> read(String name, Predicate<String> isNeeded) {
    try {
      Table table = lake.table(name);
      return of(table).values().stream()
          .map(it -> new Held(table, it))
          .filter(it -> it.isOf(config));
    } catch (NotFoundException dropped) {
      return Stream.empty();
    } catch (CorruptException | InvalidInputException unreadable) {
      // A connector's credentials may cover only its own tables.
      if (isNeeded.test(name)) {
        throw unreadable;
      }
      return Stream.empty();
    }
  }

  /**
   * An empty place in which to keep a partition's start, if its places lack a lasting one.
   *
   * @param held the partition's places
   * @param all those of all partitions
   */
  Optional<Held> keeper(TopicPartition partition, List<Held> held, List<Held> all) {
    if (held.stream().anyMatch(it -> config.mayRoute() || !it.isRenamed(config))) {
      return Optional.empty();
    }
    return table(config.likelyTable(partition.topic()))
        .or(() -> all.stream().filter(it -> config.mayRoute()).map(Held::table).findFirst())
        .map(it -> new Held(it, Place.none(partition)));
  }

  private Optional<Table> table(String name) {
    try {
      return Optional.of(lake.table(name));
    } catch (NotFoundException | InvalidInputException absent) {
      return Optional.empty();
    }
  }

  /** Takes each place to the one that is given for it, with one commit for each table. */
  void move(Map<Held, Place> changes) {
    changes.keySet().stream()
        .collect(Collectors.groupingBy(it -> it.table().id()))
        .values()
        .forEach(ofTable -> move(ofTable, changes));
  }

  private void move(List<Held> ofTable, Map<Held, Place> changes) {
    var moves = new HashMap<String, Move>();
    ofTable.forEach(it -> moves.putAll(it.place().movesTo(changes.get(it))));
    if (!moves.isEmpty()) {
      try (Transaction transaction = lake.transaction()) {
        transaction.join(ofTable.get(0).table()).moveOffsets(config.writer(), moves);
        transaction.commit();
      }
    }
  }
}
