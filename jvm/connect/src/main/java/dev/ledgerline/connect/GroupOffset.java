package dev.ledgerline.connect;

import dev.ledgerline.Table;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * What the consumer group keeps for a partition: an offset, and in its metadata the tables that may
 * have later records, after a word that says whether those are all. Whoever else sets the offset
 * clears the metadata.
 */
final class GroupOffset {
  private static final Pattern HOLDER = Pattern.compile("([^ =]+)=([0-9a-f]{16}) ");

  /** Brokers take 4,096 by default. */
  private static final int MOST_BYTES = 4000;

  private static final String ALL = "all ";
  private static final String SOME = "some ";

  /** A table's name of 255 bytes, with its id. */
  private static final int LONGEST_ENTRY = 273;

  /** A table, and the name by which records went to it. */
  record Holder(long id, String name) {}

  /** The offset before which each table's records lie. */
  private final Map<Holder, Long> ends = new HashMap<>();

  private long offset;

  GroupOffset(long offset) {
    this.offset = offset;
  }

  static List<Holder> holders(OffsetAndMetadata committed) {
    return HOLDER
        .matcher(committed == null ? "" : committed.metadata())
        .results()
        .map(it -> new Holder(Long.parseUnsignedLong(it.group(2), 16), it.group(1)))
        .toList();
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
    ends.merge(new Holder(table.id(), table.name()), end, Math::max);
    return ends.size() > before;
  }

  /** Moves on, and forgets the tables that it has passed and whose names others have taken. */
  void moveTo(long next) {
    offset = next;
    var furthest = new HashMap<String, Long>();
    ends.forEach((it, end) -> furthest.merge(it.name, end, Math::max));
    ends.entrySet()
        .removeIf(it -> it.getValue() <= next && it.getValue() < furthest.get(it.getKey().name));
  }

  /** If there are too many tables, it names those with the latest records. */
  OffsetAndMetadata toCommit() {
    var metadata = new StringBuilder();
    int bytes = 0;
    Comparator<Holder> byEnd = Comparator.comparing(ends::get);
    for (Holder holder : ends.keySet().stream().sorted(byEnd.reversed()).toList()) {
      String entry = "%s=%016x ".formatted(holder.name, holder.id);
      bytes += entry.getBytes(StandardCharsets.UTF_8).length;
      if (bytes <= MOST_BYTES) {
        metadata.append(entry);
      }
    }
    return new OffsetAndMetadata(offset, (bytes <= MOST_BYTES ? ALL : SOME) + metadata);
  }
}
