package dev.ledgerline;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A test with a lake in a folder. It fails if it leaves any of Arrow's memory in use. */
abstract class WithLake {
  @TempDir Path folder;
  Lake lake;
  BufferAllocator allocator;
  private final List<VectorSchemaRoot> batches = new ArrayList<>();

  @BeforeEach
  void open() {
    lake = Lake.open(folder.toString(), Fixtures.CREATE);
    allocator = new RootAllocator();
  }

  @AfterEach
  void close() {
    lake.close();
    batches.forEach(VectorSchemaRoot::close);
    allocator.close();
  }

  synchronized VectorSchemaRoot batch(long... values) {
    batches.add(Fixtures.pairs(allocator, values));
    return batches.get(batches.size() - 1);
  }

  Rows pairs(long... values) {
    return Rows.of(batch(values));
  }

  Table keyed(String name) {
    return lake.createTable(name, Fixtures.PAIRS, Fixtures.KEYED);
  }

  /** What another process would get. */
  @SuppressWarnings("unchecked")
  static <T extends Serializable> T sent(T value) throws Exception {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ObjectOutputStream(bytes)) {
      out.writeObject(value);
    }
    return (T) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
  }
}
