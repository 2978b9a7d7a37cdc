package dev.ledgerline.connect;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * Where a task goes on in a partition, by what its consumer group and its tables have stored. No
 * clock has a say, and if those two leave it open which records are wanted, the task fails.
 *
 * @param topicId null if it is not known
 * @param committed the group's offset, or null
 * @param named the places of the tables that this offset names
 * @param others those of the connector's other tables
 */
record Resumption(
    SinkConfig config,
    TopicPartition partition,
    String topicId,
    OffsetAndMetadata committed,
    List<Held> named,
    List<Held> others) {

  Stream<Held> all() {
    return Stream.concat(named.stream(), others.stream());
  }

  private Stream<Place> places() {
    return all().map(Held::place);
  }

  /** A tentative offset, which release 0.3 left in an outage, holds only if no table has any. */
  boolean goesByGroup() {
    return committed != null
        && !(GroupOffset.isTentative(committed) && places().anyMatch(it -> !it.isEmpty()));
  }

  /**
   * The offset of the first record to read. Tables skip those that they have.
   *
   * @param bySetting gives the start that the connector's settings ask for
   */
  long start(LongSupplier bySetting) {
    if (goesByGroup()) {
      return committed.offset();
    }
    OptionalLong stored =
        places().anyMatch(Place::isSetAside)
            ? asked()
            : places().flatMapToLong(it -> it.start(topicId).stream()).max();
    if (stored.orElse(0) > 0 && places().anyMatch(Place::mayBeReset)) {
      throw doubt("the last reset of offsets did not name it", "to the first record to write");
    }
    return stored.orElseGet(
        () ->
            places()
                .filter(this::hasRecords)
                .mapToLong(Place::next)
                .reduce(bySetting.getAsLong(), Math::min));
  }

  /** The offset that the last change asked for, which the group has lost. None for a reset. */
  private OptionalLong asked() {
    List<Place> aside = places().filter(Place::isSetAside).toList();
    OptionalLong asked = aside.get(0).asked();
    boolean isWhole =
        aside.stream().allMatch(it -> it.asked().equals(asked))
            && places().noneMatch(it -> hasRecords(it) || it.start(topicId).isPresent());
    boolean isOfThisTopic =
        asked.orElse(0) == 0
            || aside.stream().anyMatch(it -> Objects.equals(it.takenBack().topicId(), topicId));
    if (!isWhole || !isOfThisTopic) {
      throw doubt(
          "the consumer group has lost it since its offset was changed",
          "to the first record to write");
    }
    return asked;
  }

  private boolean hasRecords(Place place) {
    return place.next() > 0 && place.isOf(topicId);
  }

  /** What each table's place must be before the group gets this start from the task. */
  Map<Held, Place> settle(long start) {
    var settled = new HashMap<Held, Place>();
    all().forEach(it -> settled.put(it, withStart(it, withoutChange(it, start), start)));
    if (committed == null || !GroupOffset.namesAll(committed)) {
      others.forEach(it -> requireNoSuccessorRepeats(it, settled, start));
    }
    return settled;
  }

  /** Takes back a change of offsets that never reached the group, and completes any other. */
  private Place withoutChange(Held held, long start) {
    Place place = held.place();
    if (!place.isSetAside()) {
      return place;
    } else if (goesByGroup() && (GroupOffset.isOwn(committed) || named.contains(held))) {
      // The change would have cleared the metadata.
      return place.takenBack();
    }
    boolean isDone =
        !goesByGroup()
            || GroupOffset.namesAll(committed)
            || place.asked().equals(OptionalLong.of(start));
    if (!isDone && place.takenBack().next() > start) {
      throw doubt(
          "the last change of its offset may have failed",
          "to %s to write records again, or to %s to go on where the table \"%s\" was"
              .formatted(start, place.takenBack().next(), held.table().name()));
    }
    return Place.none(partition);
  }

  /** Has tables keep a start that no task has chosen, so that it outlives the group. */
  private Place withStart(Held held, Place place, long start) {
    // Only an earlier release's group knows the name by which records went to an unmarked table.
    boolean mayBeMarked =
        place.next() <= start || named.contains(held) && !GroupOffset.isOwn(committed);
    Place marked = config.mayRoute() && mayBeMarked ? place.marked(held.mark(config)) : place;
    boolean isGiven =
        goesByGroup() ? !GroupOffset.isOwn(committed) : held.place().asked().isPresent();
    boolean saysMore =
        config.mayRoute()
            || held.place().isSetAside()
            || place.start(topicId).isPresent()
            || (!held.isRenamed(config) && place.next() < start);
    return isGiven && saysMore ? marked.startedAt(start, topicId) : marked;
  }

  /** Only the group could say whether a renamed table's records are wanted in the next one too. */
  private void requireNoSuccessorRepeats(Held held, Map<Held, Place> settled, long start) {
    Place place = settled.get(held);
    if (!hasRecords(place) || place.next() <= start) {
      return;
    }
    Held old = new Held(held.table(), place);
    if (old.isRenamed(config)
        && all()
            .noneMatch(
                it ->
                    Place.markOf(it.table().name()).equals(old.mark(config))
                        && settled.get(it).next() >= place.next())) {
      throw doubt(
          "the table \"%s\" got its records up to offset %s under another name"
              .formatted(held.table().name(), place.next()),
          "to %s to skip those, or to %s to write them again. Or give the table its name back"
              .formatted(place.next(), start));
    }
  }

  private ConnectException doubt(String problem, String remedy) {
    return new ConnectException(
        "it is not known where to go on in %s, since %s. %sthe partition's offset %s"
            .formatted(partition, problem, Place.HOW_TO_SET, remedy));
  }
}
