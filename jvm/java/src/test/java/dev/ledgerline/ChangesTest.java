package dev.ledgerline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.junit.jupiter.api.Test;

class ChangesTest extends WithLake {
  private static List<String> untimed(Function<BufferAllocator, ArrowReader> open) {
    return Fixtures.rows(open).stream().map(it -> it.substring(0, it.lastIndexOf(' '))).toList();
  }

  @Test
  void splitsThatAreSentGiveTheSameChanges() throws Exception {
    Table table = keyed("t");
    table.append(pairs(1, 10, 2, 20));
    table.append(pairs(3, 30));
    table.upsert(pairs(2, 21));
    try (Changes all = table.changes(0, 3, true);
        Changes brief = table.changes(2, 3, false)) {
      var gathered = new ArrayList<String>();
      for (ChangeSplit split : all.splits(1)) {
        ChangeSplit copy = sent(split);
        gathered.addAll(untimed(it -> copy.read(lake, it)));
      }
      assertThat(gathered)
          .containsExactly(
              "1 10 insert 1",
              "2 20 insert 1",
              "3 30 insert 2",
              "2 20 update_preimage 3",
              "2 21 update_postimage 3")
          .containsExactlyInAnyOrderElementsOf(untimed(all::read));
      assertThat(all.splits(1)).extracting(ChangeSplit::lastVersion).containsExactly(1L, 2L, 3L);
      assertThat(all.firstNonAppend()).hasValue(3);
      assertThat(all.limited(1)).isEqualTo(1);
      assertThat(all.schema().getFields()).hasSize(5);
      assertThat(untimed(brief::read)).containsExactly("2 21 upsert 3");
    }
  }

  @Test
  void aPlaceNamesItsCommitByVersionAndTime() throws Exception {
    Table table = keyed("t");
    Commit first = table.append(pairs(1, 10));
    Commit second = table.append(pairs(2, 20));
    assertThat(table.timeOf(1)).isEqualTo(first.timestamp());
    table.checkPlace(2, second.timestamp());
    table.checkPlace(2, null);
    assertThatThrownBy(() -> table.checkPlace(2, second.timestamp().minusNanos(1000)))
        .isInstanceOf(ExpiredException.class)
        .hasMessageContaining("go on after version 1");
    assertThatThrownBy(() -> table.checkPlace(3, null))
        .isInstanceOf(ExpiredException.class)
        .hasMessageContaining("only reached version 2");
  }

  @Test
  void aSubscriptionStopsWhereTheValuesOfItsColumnsGo() throws Exception {
    Table table = keyed("t");
    table.append(pairs(1, 10));
    Subscription all = table.subscribe(1, false);
    assertThat(all.poll(Duration.ZERO)).isEmpty();
    table.alter(List.of(Alteration.dropColumn("kg")));
    table.deleteKeys(pairs(1, 0));
    assertThatThrownBy(all::next)
        .isInstanceOfSatisfying(
            ColumnsChangedException.class,
            it -> assertThat(it.version() + " " + it.columns()).isEqualTo("2 [kg]"));
    assertThat(all.passed()).isEqualTo(1);
    all.accept(2);
    assertThat(all.next().changedColumns()).containsExactly("kg");
    assertThat(untimed(all.next()::read)).containsExactly("1 delete 3");
    assertThat(untimed(table.subscribe(0, false, List.of("id")).next()::read))
        .containsExactly("1 insert 1");
    assertThat(table.subscribe(1, false, List.of("id")).next().through()).isEqualTo(3);
  }

  @Test
  void aSubscriptionSkipsNothingWhenItTimesOutOrIsInterrupted() throws Exception {
    Table table = keyed("t");
    Subscription subscription = table.subscribe(0, false);
    assertThat(subscription.poll(Duration.ofMillis(150))).isEmpty();
    Thread.currentThread().interrupt();
    assertThatThrownBy(subscription::next).isInstanceOf(InterruptedCallException.class);
    assertThat(Thread.interrupted()).isTrue();

    table.append(pairs(1, 10));
    assertThat(untimed(subscription.next()::read)).containsExactly("1 10 insert 1");
    table.deleteKeys(pairs(1, 0));
    Fixtures.await("a poll that never waits", () -> subscription.poll(Duration.ZERO).isPresent());
    assertThat(subscription.version()).isEqualTo(2);

    var waiting = CompletableFuture.supplyAsync(subscription::next);
    subscription.close();
    assertThatThrownBy(waiting::join).hasCauseInstanceOf(IllegalStateException.class);
  }
}
