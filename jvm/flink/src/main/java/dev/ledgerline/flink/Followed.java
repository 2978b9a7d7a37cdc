package dev.ledgerline.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ledgerline.Alteration;
import dev.ledgerline.Lake;
import dev.ledgerline.NotFoundException;
import dev.ledgerline.Table;
import dev.ledgerline.TableOptions;
import dev.ledgerline.TableView;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.util.FlinkRuntimeException;

/**
 * The tables that a sink's query follows. Each is noted in a property of the sink's table, so that
 * another job can see that it would close a cycle. Only a cycle through a table with a key undoes
 * writes, so a sink with no key notes nothing until the rows of such a table can reach it.
 */
final class Followed implements Serializable, AutoCloseable {
  private static final long serialVersionUID = 1L;

  /** The value of a note whose source is in the same lake, which stays true in a backup. */
  private static final String SAME_LAKE = "here";

  @SuppressWarnings("serial") // An immutable list.
  private final List<Target> sources;

  /** Whether its job allows {@link Hazard#CYCLES}. */
  private final boolean mayCycle;

  private transient boolean isNoted;

  /** By address. Null unless it has yet to note them, and has looked whether it must. */
  private transient Map<String, Lake> lakes;

  /** A table that rows come from, and the last note on the way there. */
  private record Visit(Target.Id table, boolean hasPassedKey, String note) {}

  Followed(List<Target> sources, boolean mayCycle) {
    this.sources = sources;
    this.mayCycle = mayCycle;
  }

  /**
   * Notes them if it must, unless rows of the sink's table flow into one of them, which fails the
   * job. A sink calls it between the read of any rows and their commit.
   */
  void note(Target sink) {
    if (isNoted || sources.isEmpty()) {
      return;
    }
    lakes = lakes == null ? new HashMap<>() : lakes;
    Stream.concat(Stream.of(sink), sources.stream())
        .forEach(it -> lakes.computeIfAbsent(it.address(), address -> it.open()));
    if (!hasKey(sink) && sources.stream().noneMatch(this::mayGiveKeyedRows)) {
      return;
    }
    Optional<String> cycle = cycle(sink).or(() -> noteAndLookAgain(sink));
    if (cycle.isPresent() && !mayCycle) {
      throw new SuppressRestartsException(
          new FlinkRuntimeException(
              Hazard.CYCLES.refusal(
                  ("another job copies the rows of \"%s\" into a table that this one follows, so"
                          + " the two could undo others' writes. Copy the rows one way only. If"
                          + " that job has stopped for good, run %s")
                      .formatted(sink.destination().name(), cycle.get()))));
    }
    isNoted = true;
    close();
  }

  @Override
  public void close() {
    if (lakes != null) {
      lakes.values().forEach(Lake::close);
      lakes = null;
    }
  }

  private boolean hasKey(Target sink) {
    return !sink.destination().settings(lakes.get(sink.address())).key().isEmpty();
  }

  /** Whether it has a key, or a job has noted that it brings such a table's rows there. */
  private boolean mayGiveKeyedRows(Target source) {
    String prefix = prefix(source.destination().id());
    return settings(source.destination().table(lakes.get(source.address())))
        .map(
            it ->
                !it.key().isEmpty()
                    || it.properties().keySet().stream().anyMatch(name -> name.startsWith(prefix)))
        .orElse(true);
  }

  /** Of two jobs that start together, at least one sees the other's note after its own. */
  private Optional<String> noteAndLookAgain(Target sink) {
    Table table = sink.destination().table(lakes.get(sink.address()));
    var notes = new HashMap<String, String>();
    for (Target source : sources) {
      String lake = source.address().equals(sink.address()) ? SAME_LAKE : source.address();
      String suffix =
          lake.equals(SAME_LAKE) ? "" : "." + UUID.nameUUIDFromBytes(lake.getBytes(UTF_8));
      notes.put(prefix(table.id()) + Long.toHexString(source.destination().id()) + suffix, lake);
    }
    settings(table).ifPresent(it -> notes.keySet().removeAll(it.properties().keySet()));
    if (notes.isEmpty()) {
      return Optional.empty();
    }
    table.alter(notes.keySet().stream().map(it -> Alteration.property(it, notes.get(it))).toList());
    Optional<String> cycle = cycle(sink);
    if (cycle.isPresent()) {
      table.alter(notes.keySet().stream().map(it -> Alteration.property(it, null)).toList());
    }
    return cycle;
  }

  /** A note names its own table, since {@code CREATE TABLE LIKE} copies properties. */
  private static String prefix(long table) {
    return "flink.follows." + Long.toHexString(table) + ".";
  }

  /** The statement that ends a cycle through a table with a key, if the notes lead to the sink. */
  private Optional<String> cycle(Target sink) {
    boolean hasKey = hasKey(sink);
    var seen = new HashSet<Visit>();
    var waiting = new ArrayDeque<Visit>();
    sources.forEach(it -> waiting.add(new Visit(it.id(), hasKey, null)));
    while (!waiting.isEmpty()) {
      Visit visit = waiting.remove();
      Target.Id at = visit.table;
      if (at.equals(sink.id()) && visit.hasPassedKey) {
        return Optional.of(visit.note);
      } else if (!seen.add(visit) || !lakes.containsKey(at.address())) {
        continue;
      }
      String name = nameOf(at);
      TableOptions found = settings(lakes.get(at.address()).table(at.table(), name)).orElse(null);
      for (String note : found == null ? List.<String>of() : found.properties().keySet()) {
        if (note.matches(prefix(at.table()) + "\\p{XDigit}{1,16}(\\..*)?")) {
          String lake = found.properties().get(note);
          long source = Long.parseUnsignedLong(note.split("\\.")[3], 16);
          waiting.add(
              new Visit(
                  new Target.Id(lake.equals(SAME_LAKE) ? at.address() : lake, source),
                  visit.hasPassedKey || !found.key().isEmpty(),
                  visit.note != null
                      ? visit.note
                      : "ALTER TABLE `%s` RESET ('%s')".formatted(name, note)));
        }
      }
    }
    return Optional.empty();
  }

  private String nameOf(Target.Id table) {
    return sources.stream()
        .filter(it -> it.id().equals(table))
        .map(it -> it.destination().name())
        .findAny()
        .orElse(Long.toHexString(table.table()));
  }

  private static Optional<TableOptions> settings(Table table) {
    try (TableView view = table.latest()) {
      return Optional.of(view.settings());
    } catch (NotFoundException dropped) {
      return Optional.empty();
    }
  }
}
