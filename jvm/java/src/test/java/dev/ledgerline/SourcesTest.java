package dev.ledgerline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ViewVarCharVector;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider.MapDictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The readers and the encodings that rows may come in. */
class SourcesTest extends WithLake {
  private static final Schema DEPOTS =
      new Schema(List.of(Field.nullable("depot", new ArrowType.Utf8())));

  @Test
  void retriesWithTheSameReaderAreRefused() throws Exception {
    Table table = keyed("t");
    table.upsert(pairs(1, 10));
    var bytes = new ByteArrayOutputStream();
    try (var writer = new ArrowStreamWriter(batch(1, 11), null, bytes)) {
      writer.writeBatch();
    }
    try (var reader =
        new ArrowStreamReader(new ByteArrayInputStream(bytes.toByteArray()), allocator)) {
      assertThatThrownBy(() -> table.since(0).upsert(Rows.of(reader)))
          .isInstanceOf(ConflictException.class);
      assertThatThrownBy(() -> table.upsert(Rows.of(reader))).hasMessageContaining("read already");
    }
    assertThat(table.version()).isEqualTo(1);
  }

  @Test
  void scansThatWereReadToTheirEndAreRefused() throws Exception {
    Table table = keyed("t");
    table.upsert(pairs(1, 10));
    try (ArrowReader reader = table.latest().scan().read(allocator)) {
      assertThat(reader.loadNextBatch()).isTrue();
      assertThat(reader.loadNextBatch()).isFalse();
      assertThatThrownBy(() -> table.append(Rows.of(reader))).hasMessageContaining("read already");
    }
  }

  @Test
  void anUpsertFromItsOwnTableUndoesNoLaterWrite() throws Exception {
    Table table = keyed("t");
    table.upsert(pairs(1, 10));
    try (ArrowReader stale = table.latest().scan().read(allocator)) {
      table.upsert(pairs(1, 11));
      assertThatThrownBy(() -> table.upsert(Rows.of(stale))).isInstanceOf(ConflictException.class);
    }
    try (ArrowReader fresh = table.latest().scan().read(allocator);
        ArrowReader named = table.at(1).scan().read(allocator)) {
      table.upsert(Rows.of(fresh));
      assertThat(table.upsert(Rows.of(named)).version()).isEqualTo(4);
    }
  }

  @Test
  void rowsAreFoundByTheirKeys() {
    Table table = keyed("t");
    table.upsert(pairs(1, 10, 2, 20));
    var keys = batch(2, 0, 3, 0, 2, 0);
    assertThat(Fixtures.rows(it -> table.latest().get(keys, List.of("kg"), it)))
        .containsExactly("20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a name too long to lie in its view"})
  void slicesOfViewsAreWritten(String last) {
    Table table = lake.createTable("t", DEPOTS, TableOptions.DEFAULT.withKey("depot"));
    List<String> depots = List.of("bern", "oslo", "twelve bytes", last);
    var vector = new ViewVarCharVector("depot", allocator);
    IntStream.range(0, 4).forEach(at -> vector.setSafe(at, depots.get(at).getBytes(UTF_8)));
    vector.setValueCount(4);
    try (var whole = VectorSchemaRoot.of(vector);
        var slice = whole.slice(1, 3)) {
      // Arrow leaves whatever the memory held after a short text.
      slice.getVector(0).getDataBuffer().setLong(8, -1);
      table.upsert(Rows.of(slice));
    }
    assertThat(Fixtures.rows(table)).containsExactlyInAnyOrderElementsOf(depots.subList(1, 4));
  }

  @Test
  void encodedVectorsNeedTheirDictionaries() {
    Table table = lake.createTable("t", DEPOTS);
    var encoding = new DictionaryEncoding(7, false, null);
    var codes =
        new IntVector("depot", new FieldType(true, encoding.getIndexType(), encoding), allocator);
    codes.setSafe(0, 1);
    codes.setValueCount(1);
    try (var batch = VectorSchemaRoot.of(codes);
        var names = new VarCharVector("names", allocator);
        Upload without = table.destination().stage(lake);
        Upload upload = table.destination().stage(lake)) {
      names.setSafe(0, "oslo".getBytes(UTF_8));
      names.setSafe(1, "rome".getBytes(UTF_8));
      names.setValueCount(2);
      assertThatThrownBy(() -> without.write(batch))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("\"depot\" lacks its dictionary");
      assertThatThrownBy(() -> lake.createTable("u", batch.getSchema()))
          .isInstanceOf(InvalidInputException.class);
      var dictionaries = new MapDictionaryProvider(new Dictionary(names, encoding));
      upload.write(batch, dictionaries);
      table.commit(List.of(upload.finish()));
      table.append(Rows.of(batch, dictionaries));
    }
    assertThat(Fixtures.rows(table)).containsExactly("rome", "rome");
  }
}
