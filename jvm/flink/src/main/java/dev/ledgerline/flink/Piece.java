package dev.ledgerline.flink;

import dev.ledgerline.ChangeSplit;
import dev.ledgerline.Split;
import java.io.Serializable;
import java.util.Comparator;
import org.apache.flink.api.connector.source.SourceSplit;

/**
 * A split, and how many of its rows have been given. They come in the same order each time.
 *
 * @param split a {@link Split} of the version {@code through}, or a {@link ChangeSplit}
 * @param index its place among the splits of its versions
 */
record Piece(Serializable split, Terms terms, long after, long through, int index, long given)
    implements SourceSplit, Serializable {
  static final Comparator<Piece> ORDER =
      Comparator.comparingLong(Piece::through).thenComparingInt(Piece::index);

  /** What it was cut for. A job that is restored may have been edited. */
  record Terms(long table, String columns, String filters, boolean oldRows)
      implements Serializable {}

  Piece plus(long rows) {
    return new Piece(split, terms, after, through, index, given + rows);
  }

  @Override
  public String splitId() {
    return through + "-" + index;
  }
}
