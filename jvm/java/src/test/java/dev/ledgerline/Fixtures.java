package dev.ledgerline;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** What the tests of every module share. */
public final class Fixtures {
  public static final LakeOptions CREATE = LakeOptions.DEFAULT.with("create", "true");
  public static final TableOptions KEYED = TableOptions.DEFAULT.withKey("id");
  public static final ArrowType LONG = new ArrowType.Int(64, true);
  public static final Schema PAIRS =
      new Schema(List.of(Field.nullable("id", LONG), Field.nullable("kg", LONG)));

  private Fixtures() {}

  /** Rows of {@link #PAIRS}, given as an id and a weight in turn. */
  public static VectorSchemaRoot pairs(BufferAllocator allocator, long... values) {
    var batch = VectorSchemaRoot.create(PAIRS, allocator);
    for (int at = 0; at < values.length; at++) {
      ((BigIntVector) batch.getVector(at % 2)).setSafe(at / 2, values[at]);
    }
    batch.setRowCount(values.length / 2);
    return batch;
  }

  /** Each row as its values with spaces between them, in the order of the first. */
  public static List<String> rows(Function<BufferAllocator, ArrowReader> open) {
    var rows = new ArrayList<String>();
    try (var allocator = new RootAllocator();
        ArrowReader reader = open.apply(allocator)) {
      while (reader.loadNextBatch()) {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        for (int row = 0; row < batch.getRowCount(); row++) {
          int at = row;
          rows.add(
              batch.getFieldVectors().stream()
                  .map(it -> text(it.getObject(at)))
                  .collect(Collectors.joining(" ")));
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    rows.sort(
        Comparator.comparing((String row) -> (row + " ").indexOf(' ')).thenComparing(row -> row));
    return rows;
  }

  public static List<String> rows(Table table) {
    try (TableView view = table.latest()) {
      return rows(view.scan()::read);
    }
  }

  private static String text(Object value) {
    return value instanceof byte[] bytes ? Arrays.toString(bytes) : String.valueOf(value);
  }

  /** Waits for something that another thread or process must bring about. */
  public static void await(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.call()) {
      assertThat(deadline - System.nanoTime()).as("the time left for " + what).isPositive();
      Thread.sleep(20);
    }
  }

  /** Does as {@link #released}, and upgrades the lake. */
  public static Path golden(String name, Path to) throws IOException {
    Path lake = released(name, to);
    Servers.command("--lake", lake.toString(), "upgrade");
    return lake;
  }

  /** Copies what a release's connector stored to a folder, and gives the place of its lake. */
  public static Path released(String name, Path to) throws IOException {
    Path from =
        Path.of(System.getProperty("ledgerline.repository"), "tests/golden/connectors", name);
    try (Stream<Path> all = Files.walk(from)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Path copy = to.resolve(from.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
    return to.resolve("lake");
  }

  /** Freezes or wakes a process that a test has started. */
  public static void signal(String signal, Process process) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  /** Another JVM with these classes. */
  public static ProcessBuilder java(String... arguments) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                System.getProperty("java.class.path")));
    if (System.getProperty("ledgerline.library") != null) {
      command.add("-Dledgerline.library=" + System.getProperty("ledgerline.library"));
    }
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    // No test may reach a real account.
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("AWS_") || name.startsWith("LEDGERLINE_"));
    return builder;
  }
}
