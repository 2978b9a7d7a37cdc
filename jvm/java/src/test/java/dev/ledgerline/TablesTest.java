package dev.ledgerline;

import static dev.ledgerline.Fixtures.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TablesTest extends WithLake {
  @Test
  void theExampleRuns(@TempDir Path empty) throws Exception {
    String printed = Examples.run(Examples.blocks("java.md", "java").get(0), empty);
    assertThat(printed).endsWith(Examples.blocks("java.md", "text").get(0));
  }

  @Test
  void tablesAreMadeRenamedAlteredAndDropped() {
    var options =
        new TableOptions(
            List.of("id"),
            List.of("bucket(4, id)"),
            Duration.ofDays(7),
            Duration.ofHours(1),
            Isolation.SERIALIZABLE,
            Map.of("compression", "zstd"));
    Table table = lake.createTable("t", Fixtures.PAIRS, options);
    assertThat(table.latest().settings()).isEqualTo(options);
    assertThatThrownBy(() -> keyed("t")).isInstanceOf(AlreadyExistsException.class);
    table.append(pairs(1, 10));
    lake.renameTable("t", "u");
    assertThat(lake.tables()).containsExactly("u");
    assertThat(lake.table("u").id()).isEqualTo(table.id());

    table.alter(
        List.of(
            Alteration.addColumn(Field.nullable("n", new ArrowType.Int(32, true))),
            Alteration.widenColumn("n", Fixtures.LONG),
            Alteration.renameColumn("n", "pallets"),
            Alteration.dropColumn("kg"),
            Alteration.retention(Duration.ofDays(1)),
            Alteration.property("compression", null)));
    assertThat(table.schema().getFields())
        .containsExactly(
            Field.nullable("id", Fixtures.LONG), Field.nullable("pallets", Fixtures.LONG));
    assertThat(table.latest().settings().properties()).isEmpty();
    assertThat(table.history(9))
        .extracting(HistoryEntry::operation)
        .containsExactly("alter", "append", "create");
    lake.dropTable("u");
    assertThatThrownBy(table::version).isInstanceOf(NotFoundException.class);
  }

  @Test
  void rowsAreChangedByKeyAndOldVersionsStay() {
    Table table = keyed("t");
    Commit first = table.append(pairs(1, 10, 2, 20, 3, 30));
    table.upsert(pairs(1, 11, 4, 40));
    table.deleteKeys(pairs(2, 0));
    table.apply(pairs(3, 31, 3, 32), null);
    table.upsert(Rows.of(VectorSchemaRoot.of(batch(1, 0).getVector("id"))));
    table.upsert(Rows.of(VectorSchemaRoot.of(batch(4, 0).getVector("id"))).missingAsNull());
    assertThat(rows(table)).containsExactly("1 11", "3 32", "4 null");
    assertThat(rows(table.at(1).scan()::read)).containsExactly("1 10", "2 20", "3 30");
    assertThat(table.at(first.timestamp()).version()).isEqualTo(1);
    assertThat(lake.resolve(first.id()).map(Commit::version)).contains(1L);

    var conflict =
        catchThrowableOfType(ConflictException.class, () -> table.since(1).upsert(pairs(3, 33)));
    assertThat(List.of(conflict.table(), conflict.reason())).containsExactly("t", "same_key");
  }

  @Test
  void workersStageAndOneProcessCommitsOnce() throws Exception {
    Table table = keyed("t");
    table.append(pairs(1, 10, 2, 20));
    Destination destination = sent(table.destination());
    table.alter(List.of(Alteration.renameColumn("kg", "weight")));
    var staged = new ArrayList<Staged>();
    try (Lake worker = Lake.open(folder.toString());
        Upload appends = destination.stage(worker);
        Upload changes = destination.stageChanges(worker, "gone");
        var gone = new BitVector("gone", allocator)) {
      VectorSchemaRoot reused = batch(3, 30);
      appends.write(reused);
      ((BigIntVector) reused.getVector("id")).set(0, 4);
      appends.write(reused);
      gone.setSafe(0, 1);
      gone.setSafe(1, 0);
      gone.setValueCount(2);
      VectorSchemaRoot pairs = batch(1, 0, 2, 21);
      changes.write(VectorSchemaRoot.of(pairs.getVector(0), pairs.getVector(1), gone));
      staged.add(sent(appends.finish()));
      staged.add(Staged.fromBytes(changes.finish().toBytes()));
    }
    assertThat(staged).extracting(Staged::rows).containsExactly(2L, 1L);
    table.commit(staged);
    assertThatThrownBy(() -> table.commit(staged)).isInstanceOf(AlreadyExistsException.class);
    assertThat(rows(table)).containsExactly("2 21", "3 30", "4 30");

    table.alter(List.of(Alteration.addColumn(Field.nullable("kg", Fixtures.LONG))));
    try (Upload stale = destination.stage(lake)) {
      stale.write(batch(5, 50));
      assertThatThrownBy(() -> table.commit(List.of(stale.finish())))
          .hasMessageContaining("definition changed");
    }
  }

  @Test
  void stagedChangesChooseNoneOfTheRowsOfOneKey() {
    Table table = keyed("t");
    table.append(pairs(1, 10, 1, 11));
    try (Upload changes = table.destination().stageChanges(lake, null)) {
      changes.write(VectorSchemaRoot.of(batch(1, 0, 2, 0).getVector("id")));
      List<Staged> staged = List.of(changes.finish());
      assertThatThrownBy(() -> table.commit(staged)).hasMessageContaining("several rows");
      assertThat(rows(table)).containsExactly("1 10", "1 11");
      table.upsert(pairs(1, 12));
      table.commit(staged);
    }
    assertThat(rows(table)).containsExactly("1 12", "2 null");
  }

  @Test
  void namedWritersSaveOnceAndAreShutOut() {
    Table table = keyed("t");
    Table batch = table.once(new Token("gps", 0, 7));
    assertThat(batch.append(pairs(1, 10)).replayed()).isFalse();
    assertThat(batch.append(pairs(1, 10)).replayed()).isTrue();
    assertThat(table.claimWriter("gps"))
        .isEqualTo(
            new WriterState(1, OptionalLong.of(7), OptionalLong.of(1), OptionalLong.empty()));
    assertThatThrownBy(() -> table.once(new Token("gps", 0, 8)).append(pairs(2, 20)))
        .isInstanceOf(FencedException.class);
    assertThat(table.history(1).get(0).writer()).contains(new Token("gps", 0, 7));
    assertThat(rows(table)).containsExactly("1 10");
  }

  @Test
  void offsetsMoveWithTheirRowsOrNotAtAll() {
    Table table = keyed("t");
    Runnable save =
        () -> {
          try (Transaction transaction = lake.transaction()) {
            transaction.join(table).append(pairs(1, 10));
            transaction.join(table).moveOffsets("sink", Map.of("gps-0", new Move(null, 5L)));
            transaction.commit();
          }
        };
    save.run();
    assertThatThrownBy(save::run).isInstanceOf(FencedException.class);
    assertThat(table.offsets("sink")).isEqualTo(Map.of("gps-0", 5L));
    assertThat(rows(table)).containsExactly("1 10");
  }

  @Test
  void transactionsAreInAllTheirTablesOrInNone() {
    keyed("a");
    keyed("b");
    try (Transaction aborted = lake.transaction()) {
      aborted.table("a").append(pairs(9, 90));
    }
    try (Transaction first = lake.transaction();
        Transaction second = lake.transaction(Isolation.SERIALIZABLE)) {
      assertThat(second.table("a").view().scan().count()).isZero();
      second.table("b").append(pairs(8, 80));
      first.table("a").upsert(pairs(1, 10));
      first.table("b").append(pairs(2, 20));
      assertThat(rows(first.table("a").view().scan()::read)).containsExactly("1 10");
      assertThat(first.commit()).containsOnlyKeys("a", "b");
      assertThatThrownBy(second::commit).isInstanceOf(ConflictException.class);
      assertThatThrownBy(first::commit).isInstanceOf(IllegalStateException.class);
    }
    try (Snapshot snapshot = lake.snapshot(List.of("a", "b"))) {
      lake.table("b").append(pairs(3, 30));
      assertThat(rows(snapshot.table("a").scan()::read)).containsExactly("1 10");
      assertThat(rows(snapshot.table("b").scan()::read)).containsExactly("2 20");
      Instant then = snapshot.table("b").timestamp();
      assertThat(lake.snapshot(List.of("b"), then).table("b").version()).isEqualTo(1);
      assertThatThrownBy(() -> lake.pinned("none")).isInstanceOf(NotFoundException.class);
    }
  }

  @Test
  void splitsTogetherGiveTheScan() throws Exception {
    Table table = keyed("t");
    for (long id = 0; id < 6; id++) {
      table.append(pairs(id, id * 10));
    }
    table.upsert(pairs(3, 0));
    Scan scan =
        table
            .latest()
            .scan()
            .columns("kg")
            .where(Where.greater("id", 1))
            .where(Where.not(Where.in("id", List.of(4, 9L))));
    List<Split> splits = scan.splits(1);
    var read = new ArrayList<String>();
    try (Lake worker = Lake.open(folder.toString())) {
      for (Split split : splits) {
        Split received = sent(split);
        read.addAll(rows(memory -> received.read(worker, memory)));
      }
    }
    assertThat(splits).hasSize(4);
    assertThat(read).containsExactlyInAnyOrder("0", "20", "50");
    assertThat(scan.count()).isEqualTo(3);
    assertThat(rows(scan.columns()::read)).hasSize(3);
  }

  @Test
  void readersFeedWritesOnce() throws Exception {
    Table from = keyed("from");
    Table to = keyed("to");
    from.append(pairs(1, 10));
    from.append(pairs(2, 20));
    try (ArrowReader reader = from.latest().scan().read(allocator)) {
      Rows rows = Rows.of(reader);
      assertThat(to.append(rows).rowsAdded()).isEqualTo(2);
      assertThatThrownBy(() -> to.append(rows)).isInstanceOf(InvalidInputException.class);
      assertThat(reader.loadNextBatch()).isFalse();
    }
  }

  @Test
  void badInputIsNamed() {
    Table table = keyed("t");
    VectorSchemaRoot uneven = batch(1, 10, 2, 20);
    uneven.getVector("kg").setValueCount(1);
    Map<String, Runnable> calls =
        Map.of(
            "duplicate key", () -> table.upsert(pairs(1, 10, 1, 11)),
            "\"kg\" lacks 2 values", () -> table.append(Rows.of(uneven)),
            "no column \"depot\"", () -> table.latest().scan().columns("depot").count(),
            "\"id\" must be Int64",
                () -> table.latest().scan().where(Where.equal("id", "1")).count(),
            "use isNull", () -> Where.equal("id", null),
            "no staged write", () -> table.commit(List.of(Staged.fromBytes(new byte[3]))),
            "no option crate", () -> LakeOptions.DEFAULT.with("crate", "true"),
            "via must be", () -> Lake.open("memory://", LakeOptions.DEFAULT.with("via", "post")),
            "-1", () -> table.at(-1));
    calls.forEach(
        (message, call) ->
            assertThatThrownBy(call::run)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message));
    assertThat(table.version()).isZero();
    assertThatThrownBy(() -> Lake.open(folder.resolve("elsewhere").toString()).tables())
        .isInstanceOf(NotFoundException.class)
        .hasMessageContaining("set the option create");
    assertThat(LakeOptions.DEFAULT.with("storage.aws_secret_access_key", "hush").toString())
        .doesNotContain("hush");
  }
}
