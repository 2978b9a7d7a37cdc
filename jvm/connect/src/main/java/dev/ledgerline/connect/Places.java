package dev.ledgerline.connect;

import dev.ledgerline.CorruptException;
import dev.ledgerline.Lake;
import dev.ledgerline.Move;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import dev.ledgerline.Transaction;
import dev.ledgerline.UnsupportedException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;

/** Reads the places that tables keep for a connector, and changes them without writing rows. */
record Places(Lake lake, String writer) {
  Map<TopicPartition, Place> of(Table table) {
    return Place.allOf(table.offsets(writer));
  }

  /** The same, or none if the table is gone or unreadable, for one that may get no more records. */
  Map<TopicPartition, Place> ofAny(Table table) {
    try {
      return of(table);
    } catch (NotFoundException | CorruptException | UnsupportedException unusable) {
      return Map.of();
    }
  }

  void move(Table table, Collection<Place> held, UnaryOperator<Place> change) {
    var moves = new HashMap<String, Move>();
    held.forEach(it -> moves.putAll(it.movesTo(change.apply(it))));
    if (!moves.isEmpty()) {
      try (Transaction transaction = lake.transaction()) {
        transaction.join(table).moveOffsets(writer, moves);
        transaction.commit();
      }
    }
  }
}
