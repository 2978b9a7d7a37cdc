package dev.ledgerline;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.arrow.c.ArrowArray;
import org.apache.arrow.c.ArrowSchema;
import org.apache.arrow.c.Data;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Schemas and batches, by Arrow's C data interface. The native half gets a struct's address. */
final class Interchange {
  /** Holds only structs and schemas, for the length of a call. */
  private static final BufferAllocator STRUCTS = new RootAllocator();

  private static boolean isLoaded;

  private Interchange() {}

  /**
   * Has Arrow unpack its own native library now, so that no commit waits for that. That library
   * keeps its class loader for good, so one that could be collected is spared until it needs it.
   */
  static synchronized void load() {
    if (isLoaded || Data.class.getClassLoader() != ClassLoader.getSystemClassLoader()) {
      return;
    }
    try (var rows = VectorSchemaRoot.of(new BigIntVector("none", STRUCTS));
        ArrowSchema schema = ArrowSchema.allocateNew(STRUCTS);
        ArrowArray array = ArrowArray.allocateNew(STRUCTS)) {
      Data.exportVectorSchemaRoot(STRUCTS, rows, null, array, schema);
      array.release();
      schema.release();
    }
    isLoaded = true;
  }

  /** Makes a call that reads a schema from the argument with this name. */
  static JsonNode give(Call call, String name, Schema schema) {
    return lend(call, name, schema, it -> it.run());
  }

  /** Makes a call that copies a batch. */
  static JsonNode give(Call call, VectorSchemaRoot rows, DictionaryProvider dictionaries) {
    requireDictionaries(rows.getSchema().getFields(), dictionaries);
    // Buffers can be lent only within the tree of allocators that they came from.
    List<FieldVector> columns = rows.getFieldVectors();
    BufferAllocator allocator = columns.isEmpty() ? STRUCTS : columns.get(0).getAllocator();
    try (ArrowSchema schema = ArrowSchema.allocateNew(allocator);
        ArrowArray array = ArrowArray.allocateNew(allocator)) {
      schema.markReleased();
      array.markReleased();
      try {
        Data.exportVectorSchemaRoot(allocator, rows, dictionaries, array, schema);
        return call.with("fields", schema.memoryAddress())
            .with("array", array.memoryAddress())
            .run();
      } finally {
        array.release();
        schema.release();
      }
    }
  }

  private static void requireDictionaries(List<Field> fields, DictionaryProvider given) {
    for (Field field : fields) {
      DictionaryEncoding encoding = field.getDictionary();
      if (encoding != null && (given == null || given.lookup(encoding.getId()) == null)) {
        throw new InvalidInputException(
            "\"%s\" lacks its dictionary: give a DictionaryProvider with a batch, and in a schema"
                    .formatted(field.getName())
                + " the type of the values");
      }
      requireDictionaries(field.getChildren(), given);
    }
  }

  /** Has {@code run} make a call that reads a schema from the argument with this name. */
  static <T> T lend(Call call, String name, Schema schema, Function<Call, T> run) {
    requireDictionaries(schema.getFields(), null);
    try (ArrowSchema struct = ArrowSchema.allocateNew(STRUCTS)) {
      struct.markReleased();
      try {
        Data.exportSchema(STRUCTS, schema, null, struct);
        return run.apply(call.with(name, struct.memoryAddress()));
      } finally {
        struct.release();
      }
    }
  }

  /** Makes a call that writes a schema, and combines that with its value. */
  static <T> T take(Call call, BiFunction<Schema, JsonNode, T> combine) {
    return take(call, it -> it.run(), combine);
  }

  /** The same, for a call that {@code run} makes. */
  static <T> T take(
      Call call, Function<Call, JsonNode> run, BiFunction<Schema, JsonNode, T> combine) {
    try (ArrowSchema struct = ArrowSchema.allocateNew(STRUCTS)) {
      struct.markReleased();
      JsonNode value;
      try {
        value = run.apply(call.with("schema", struct.memoryAddress()));
      } catch (RuntimeException error) {
        struct.release();
        throw error;
      }
      return combine.apply(Data.importSchema(STRUCTS, struct, null), value);
    }
  }

  /** Makes a call that may write a batch, and says whether it did. */
  static boolean take(Call call, BufferAllocator allocator, VectorSchemaRoot into) {
    try (ArrowArray array = ArrowArray.allocateNew(allocator)) {
      array.markReleased();
      boolean isThere = call.with("array", array.memoryAddress()).run().asBoolean();
      if (isThere) {
        Data.importIntoVectorSchemaRoot(allocator, array, into, null);
      }
      return isThere;
    }
  }
}
