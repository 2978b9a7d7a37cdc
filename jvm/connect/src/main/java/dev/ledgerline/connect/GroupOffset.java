package dev.ledgerline.connect;

import dev.ledgerline.Table;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * What the consumer group keeps for a partition: an offset, and in its metadata the tables that may
 * have later records, after a word that says whether those are all. Each comes with the offset that
 * it had reached, which shows if it has lost records since. Whoever else sets the offset clears the
 * metadata.
 */
final class GroupOffset {
  private static final Pattern HOLDER =
      Pattern.compile("([^ =]+)=([0-9a-f]{16}) (?:(\\d{1,19}) )?");

  /** Brokers take 4,096 by default. */
  private static final int MOST_BYTES = 4000;

  private static final String ALL = "all ";
  private static final String SOME = "some ";

  /** A table's name of 255 bytes, with its id. */
  private static final int LONGEST_ENTRY = 273;

  /** A table, and the name by which records went to it. */
  record Holder(long id, String name) {
    static Holder of(Table table) {
      return new Holder(table.id(), table.name());
    }
  }

  /** The offset before which each table's records lie. */
  private final Map<Holder, Long> ends = new HashMap<>();

  /** The offset that each table is known to have saved. Earlier releases stored none. */
  private final Map<Holder, Long> reached = new HashMap<>();

  private long offset;

  /** It starts with what the tables had reached by an offset that the group has, or null. */
  GroupOffset(long offset, OffsetAndMetadata committed) {
    this.offset = offset;
    entries(committed)
        .filter(it -> it.group(3) != null)
        .forEach(it -> reached.put(holder(it), Long.parseLong(it.group(3))));
  }

  static List<Holder> holders(OffsetAndMetadata committed) {
    return entries(committed).map(GroupOffset::holder).toList();
  }

  private static Stream<MatchResult> entries(OffsetAndMetadata committed) {
    return HOLDER.matcher(committed == null ? "" : committed.metadata()).results();
  }

  private static Holder holder(MatchResult entry) {
    return new Holder(Long.parseUnsignedLong(entry.group(2), 16), entry.group(1));
  }

  /** Whether a task of this release has committed it, after settling any change of offsets. */
  static boolean isOwn(OffsetAndMetadata committed) {
    return committed.metadata().startsWith(ALL) || committed.metadata().startsWith(SOME);
  }

  /** Whether there is an offset, and only the tables that it names need be read. */
  static boolean saysAll(OffsetAndMetadata committed) {
    return committed != null && committed.metadata().startsWith(ALL);
  }

  /** Whether it names every table with later records. Release 0.3 named as many as fitted. */
  static boolean namesAll(OffsetAndMetadata committed) {
    int bytes = committed.metadata().getBytes(StandardCharsets.UTF_8).length;
    return isOwn(committed)
        ? saysAll(committed)
        : !holders(committed).isEmpty() && bytes + LONGEST_ENTRY <= MOST_BYTES;
  }

  static boolean isTentative(OffsetAndMetadata committed) {
    return committed.metadata().equals("tentative");
  }

  /** Notes that a table may have records before an offset, and tells whether it is new here. */
  boolean add(Table table, long end) {
    int before = ends.size();
    ends.merge(Holder.of(table), end, Math::max);
    return ends.size() > before;
  }

  /** Notes a place that a table has saved. */
  void note(Held saved) {
    reached.merge(Holder.of(saved.table()), saved.place().next(), Math::max);
  }

  /** The offset before which a table got records that will not be read again. */
  long passed(Table table) {
    return Math.min(offset, reached.getOrDefault(Holder.of(table), 0L));
  }

  /** Fails if a table has lost records that the group has passed. */
  void requireRecords(Held now) {
    long passed = passed(now.table());
    if (now.place().next() < passed) {
      throw new ConnectException(
          ("the table \"%s\" had %s up to offset %s, and now has it only up to %s, as after a"
                  + " return to a backup, a repair, a restore or a reset of the writer. To write"
                  + " the records that it lacks, stop the connector and delete its consumer group:"
                  + " each table then skips what it has. Or go on without them. %sthe partition's"
                  + " offset to %s for that")
              .formatted(
                  now.table().name(),
                  now.place().partition(),
                  passed,
                  now.place().next(),
                  Place.HOW_TO_SET,
                  offset));
    }
  }

  /** Moves on, and forgets the tables that it has passed and whose names others have taken. */
  void moveTo(long next) {
    offset = next;
    var furthest = new HashMap<String, Long>();
    ends.forEach((it, end) -> furthest.merge(it.name, end, Math::max));
    ends.entrySet()
        .removeIf(it -> it.getValue() <= next && it.getValue() < furthest.get(it.getKey().name));
    reached.keySet().retainAll(ends.keySet());
  }

  /** If there are too many tables, it names those with the latest records. */
  OffsetAndMetadata toCommit() {
    var metadata = new StringBuilder();
    int bytes = 0;
    Comparator<Holder> byEnd = Comparator.comparing(ends::get);
    for (Holder holder : ends.keySet().stream().sorted(byEnd.reversed()).toList()) {
      String entry =
          "%s=%016x %s ".formatted(holder.name, holder.id, reached.getOrDefault(holder, 0L));
      bytes += entry.getBytes(StandardCharsets.UTF_8).length;
      if (bytes <= MOST_BYTES) {
        metadata.append(entry);
      }
    }
    return new OffsetAndMetadata(offset, (bytes <= MOST_BYTES ? ALL : SOME) + metadata);
  }
}
