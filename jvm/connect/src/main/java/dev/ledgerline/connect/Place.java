package dev.ledgerline.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.Move;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * How far a table has got in a partition, as some of its writer's offsets. For {@code gps-0}:
 *
 * <ul>
 *   <li>{@code gps-0} is the offset after that of the last record.
 *   <li>{@code gps-0/time/ID@MARK} is the latest time of any record, or 0 if none had one. Its name
 *       has the topic's id and a hash of the table's name at that time, where those were known.
 *   <li>{@code gps-0/reset} is there while a reset may have been meant for this partition too.
 *   <li>{@code gps-0/other-key} is the offset of the first record whose key was not its row's.
 *   <li>{@code gps-0/same-key} is that of the first whose key was a lone value, and its row's.
 *   <li>{@code gps-0/deleted} is that of the first delete since a record's key was its row's.
 *   <li>{@code gps-0/as-text} is that of the first record whose {@link EncodedKey} was its row's.
 *   <li>{@code gps-0/fields} has the number and a hash of the last change event's columns.
 *   <li>{@code gps-0/shared} is the source's transaction in which {@link SharedKeys} are open.
 *   <li>{@code gps-0/spared} is there if the last record is a delete that left another row its key.
 *   <li>{@code gps-0/start/ID} is an offset before which the connector wants no record for any
 *       table.
 *   <li>{@code gps-0/was} and the like hold all those after a change of offsets, which may fail.
 *   <li>{@code gps-0/set} is the offset that this change asked for, if it was no reset.
 * </ul>
 *
 * @param held those offsets, by what follows the partition in their names
 */
record Place(TopicPartition partition, Map<String, Long> held) {
  static final String HOW_TO_SET =
      "Stop the connector, and with PATCH /connectors/NAME/offsets set ";
  static final String FOR_NEW_TOPIC =
      "the offset of each of the topic's partitions to 0, and to null for any that only the old"
          + " topic had. Do not set lake.writer to a new name, which may double other rows";

  private static final Pattern NAME = Pattern.compile("([^/]+)-(\\d{1,9})(|/.+)");
  private static final String NEXT = "";
  private static final String TIME = "/time";
  private static final String RESET = "/reset";
  private static final String OTHER_KEY = "/other-key";
  private static final String SAME_KEY = "/same-key";
  private static final String DELETED = "/deleted";
  private static final String AS_TEXT = "/as-text";
  private static final String FIELDS = "/fields";
  private static final String SHARED = "/shared";
  private static final String SPARED = "/spared";
  private static final String START = "/start";
  private static final String SET = "/set";
  private static final String WAS = "/was";

  /** Where a record came from, whatever transforms have made of it. */
  static TopicPartition partitionOf(SinkRecord record) {
    return new TopicPartition(record.originalTopic(), record.originalKafkaPartition());
  }

  static Place none(TopicPartition partition) {
    return new Place(partition, Map.of());
  }

  static Map<TopicPartition, Place> allOf(Map<String, Long> offsets) {
    var places = new HashMap<TopicPartition, Place>();
    offsets.forEach(
        (name, value) -> {
          Matcher parts = NAME.matcher(name);
          if (parts.matches()) {
            var partition = new TopicPartition(parts.group(1), Integer.parseInt(parts.group(2)));
            Place place = places.computeIfAbsent(partition, it -> new Place(it, new HashMap<>()));
            place.held.put(parts.group(3), value);
          }
        });
    return places;
  }

  long next() {
    return held.getOrDefault(NEXT, 0L);
  }

  private Stream<String> times() {
    return held.keySet().stream().filter(it -> it.startsWith(TIME));
  }

  private long newest() {
    return times().mapToLong(held::get).max().orElse(0);
  }

  /** Null if it is not known. */
  String topicId() {
    return times()
        .map(it -> it.split("@")[0])
        .filter(it -> !it.equals(TIME))
        .map(it -> it.substring(TIME.length() + 1))
        .findAny()
        .orElse(null);
  }

  /** The mark of the table's name when it got its last record. */
  Optional<String> mark() {
    return times().filter(it -> it.contains("@")).map(it -> it.split("@")[1]).findAny();
  }

  /** A name itself would not fit beside a long topic's. */
  static String markOf(String table) {
    return UUID.nameUUIDFromBytes(table.getBytes(UTF_8)).toString().substring(0, 8);
  }

  /** With this mark, if it has records and no mark. */
  Place marked(String mark) {
    if (next() == 0 || mark().isPresent()) {
      return this;
    }
    var marked = new HashMap<>(held);
    times().forEach(marked::remove);
    marked.put(withId(TIME, topicId()) + "@" + mark, newest());
    return new Place(partition, marked);
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  private static String withId(String name, String id) {
    return id == null ? name : name + "/" + id;
  }

  private OptionalLong find(String name) {
    return held.containsKey(name) ? OptionalLong.of(held.get(name)) : OptionalLong.empty();
  }

  OptionalLong start(String id) {
    return find(withId(START, id));
  }

  Place startedAt(long offset, String id) {
    var started = new HashMap<>(held);
    started.put(withId(START, id), offset);
    return new Place(partition, started);
  }

  /** The offset that was asked for when it was set aside. */
  OptionalLong asked() {
    return find(SET);
  }

  boolean mayBeReset() {
    return held.containsKey(RESET);
  }

  /**
   * A place that has passed no record, and from which this one can be taken back.
   *
   * @param asked the offset that the group is to get, or null for a reset
   */
  Place setAside(Long asked) {
    var aside = new HashMap<String, Long>();
    (isSetAside() ? takenBack() : this).held.forEach((name, value) -> aside.put(WAS + name, value));
    if (asked != null) {
      aside.put(SET, asked);
    }
    return new Place(partition, aside);
  }

  boolean isSetAside() {
    return held.keySet().stream().anyMatch(it -> it.startsWith(WAS) || it.equals(SET));
  }

  Place takenBack() {
    return new Place(
        partition,
        held.keySet().stream()
            .filter(it -> it.startsWith(WAS))
            .collect(Collectors.toMap(it -> it.substring(WAS.length()), held::get)));
  }

  Place perhapsReset() {
    var marked = new HashMap<>(held);
    marked.put(RESET, 1L);
    return new Place(partition, marked);
  }

  /** Fails if the topic that has this id, which may be null, is not the one that the table has. */
  void requireTopic(String id) {
    if (next() > 0 && !isOf(id)) {
      throw madeAgain("the topic's id was " + topicId() + " and is now " + id);
    }
  }

  boolean isOf(String id) {
    String own = topicId();
    return own == null || id == null || own.equals(id);
  }

  /** Whether the table has passed this record's offset. It fails if that may have been reset. */
  boolean covers(SinkRecord record) {
    boolean isCovered = record.originalKafkaOffset() < next();
    if (isCovered && held.containsKey(RESET)) {
      throw refusal(
          "the last reset of offsets did not name that partition, and its records have come again",
          "the partition's offset to 0 to write them again, or to " + next() + " to skip them");
    }
    return isCovered;
  }

  /** Whether the table has passed this very record, and nothing asks for it again. */
  boolean hasPassed(SinkRecord record, String id) {
    return !held.containsKey(RESET)
        && covers(record)
        && !isOlderThan(record)
        && Objects.equals(topicId(), id);
  }

  boolean isOlderThan(SinkRecord record) {
    return newest() > 0 && record.timestamp() != null && record.timestamp() > newest();
  }

  /** The error for a record that it covers, and that is newer than any which the table got. */
  ConnectException lacks(SinkRecord record, String id) {
    String sign = "the record at " + record.originalKafkaOffset() + " is newer";
    if (id == null || !id.equals(topicId())) {
      return madeAgain(sign);
    }
    return refusal(
        sign + ", so an earlier table got it, or Kafka has lost records and reused their offsets",
        "the partition's offset to %s to skip those records, or to %s to write them"
            .formatted(next(), record.originalKafkaOffset()));
  }

  private ConnectException madeAgain(String sign) {
    return refusal(sign + ", so the topic was made again or is another cluster's", FOR_NEW_TOPIC);
  }

  private ConnectException refusal(String problem, String remedy) {
    return new ConnectException(
        "the table has %s up to offset %s, but %s. %s%s"
            .formatted(partition, next(), problem, HOW_TO_SET, remedy));
  }

  Place after(SinkRecord record, String id, String mark) {
    String known = id == null ? topicId() : id;
    String time = withId(TIME, known) + "@" + mark;
    long newest = Math.max(newest(), record.timestamp() == null ? 0 : record.timestamp());
    var next = new HashMap<>(held);
    next.keySet().removeIf(it -> it.startsWith(TIME) || it.equals(RESET));
    next.putAll(Map.of(NEXT, record.originalKafkaOffset() + 1, time, newest));
    return new Place(partition, next);
  }

  /**
   * Notes what a record shows of the partition's keys and columns. Of a delete and a record whose
   * key is not its row's, the later one fails.
   */
  Place withKeyOf(SinkRecord record, Change change) {
    var marked = new HashMap<>(held);
    if (change.event() != null && !change.deletes()) {
      marked.put(FIELDS, summary(change.event().fields()));
    }
    if (change.deletes()) {
      requireRowKeys(record);
      if (change.keyForm() == KeyForm.ENCODED && !held.containsKey(AS_TEXT)) {
        throw EncodedKey.refusal(record);
      }
      marked.putIfAbsent(DELETED, record.originalKafkaOffset());
    } else if (change.hasOtherKey()) {
      if (held.containsKey(DELETED)) {
        throw otherKeys(record, held.get(DELETED), record.originalKafkaOffset());
      }
      marked.putIfAbsent(OTHER_KEY, record.originalKafkaOffset());
    } else if (record.key() != null) {
      marked.remove(DELETED);
      if (change.keyForm().isLone()) {
        marked.putIfAbsent(SAME_KEY, record.originalKafkaOffset());
      }
      if (change.keyForm() == KeyForm.ENCODED) {
        marked.putIfAbsent(AS_TEXT, record.originalKafkaOffset());
      }
    }
    return new Place(partition, marked);
  }

  private static long summary(List<String> fields) {
    int hash = fields.stream().mapToInt(String::hashCode).sum();
    return (long) fields.size() << Integer.SIZE | Integer.toUnsignedLong(hash);
  }

  /**
   * Whether the last change event had these columns, or the first few of them. A column that both
   * lack was then added to the table ahead of its source.
   */
  boolean hadNoOther(List<String> fields) {
    Long last = held.get(FIELDS);
    return last != null && last == summary(fields.stream().limit(last >> Integer.SIZE).toList());
  }

  /** The source's transaction in which some key may have several rows, or null. */
  Long sharing() {
    return held.get(SHARED);
  }

  boolean hasJustSpared() {
    return held.containsKey(SPARED);
  }

  Place withSharing(Long transaction, boolean hasJustSpared) {
    var marked = new HashMap<>(held);
    marked.compute(SHARED, (name, old) -> transaction);
    marked.compute(SPARED, (name, old) -> hasJustSpared ? Long.valueOf(1) : null);
    return new Place(partition, marked);
  }

  /** Whether a record has shown that a lone value in its key is the table's key. */
  boolean hasSameKey() {
    return held.containsKey(SAME_KEY);
  }

  boolean hasOtherKey() {
    return held.containsKey(OTHER_KEY);
  }

  /** Fails unless a tombstone's key can be taken for that of a row. */
  void requireRowKeys(SinkRecord tombstone) {
    if (held.containsKey(OTHER_KEY)) {
      throw otherKeys(tombstone, tombstone.originalKafkaOffset(), held.get(OTHER_KEY));
    }
  }

  private static ConnectException otherKeys(SinkRecord record, long tombstone, long upsert) {
    return BadRecords.intolerable(
        record,
        ("it is not known which row the tombstone at %s deletes, since the key of the record at %s"
                + " was not the table's key in its value. Set a key.converter that reads the"
                + " table's key, or filter out tombstones. %sthe partition's offset to %s to go on")
            .formatted(tombstone, upsert, HOW_TO_SET, tombstone));
  }

  Map<String, Move> movesTo(Place to) {
    var moves = new HashMap<String, Move>();
    if (!equals(to)) {
      Stream.concat(held.keySet().stream(), to.held.keySet().stream())
          .forEach(it -> moves.put(partition + it, new Move(held.get(it), to.held.get(it))));
    }
    return moves;
  }
}
