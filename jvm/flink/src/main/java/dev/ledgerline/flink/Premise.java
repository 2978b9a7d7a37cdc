package dev.ledgerline.flink;

import dev.ledgerline.Isolation;
import dev.ledgerline.Lake;
import dev.ledgerline.Table;
import dev.ledgerline.TableView;
import dev.ledgerline.Transaction;
import dev.ledgerline.Where;
import java.util.List;
import java.util.stream.Collectors;

/** A scan that a sink's rows come from. If its table is serializable, a change refuses them. */
record Premise(Reading scan, long version) {
  /** The scans of the latest rows of the other serializable tables in a sink's lake. */
  static List<Reading> scans(Upstream query, Target sink, Lake lake) {
    return query
        .readings()
        .filter(it -> it.scans() != null && it.target().address().equals(sink.address()))
        .filter(it -> !it.target().id().equals(sink.id()))
        .filter(
            it -> it.target().destination().settings(lake).isolation() == Isolation.SERIALIZABLE)
        .toList();
  }

  /** Makes them conditions of a transaction that has used no table yet. */
  static void impose(List<Premise> all, Lake lake, Transaction transaction) {
    var tables = all.stream().collect(Collectors.groupingBy(it -> it.scan.target().id()));
    for (List<Premise> reads : tables.values()) {
      Table table = reads.get(0).scan.table(lake);
      try (TableView view = table.at(reads.get(0).version)) {
        Where[] ranges =
            reads.stream()
                .map(it -> Where.and(it.scan.filtersFor(view.scan()).toArray(Where[]::new)))
                .toArray(Where[]::new);
        transaction.join(table).dependOn(view, Where.or(ranges));
      }
    }
  }
}
