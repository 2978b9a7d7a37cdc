package dev.ledgerline;

import static dev.ledgerline.Fixtures.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.File;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.management.ObjectName;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handles, interrupts, panics and class loaders. */
class LifetimesTest extends WithLake {
  private static int held() {
    return new Call("handles", "count").run().asInt();
  }

  /** Waits until only this test's lake is held. */
  private static void collect() throws Exception {
    Fixtures.await(
        "handles to be freed",
        () -> {
          System.gc();
          return held() == 1;
        });
  }

  @Test
  void closingFreesAllThatCameFromTheLake() throws Exception {
    collect();
    Lake other = Lake.open(folder.toString());
    Table table = other.table(keyed("t").name());
    TableView view = table.latest();
    Transaction transaction = other.transaction();
    Upload upload = table.destination().stage(other);
    try (ArrowReader reader = view.scan().read(allocator)) {
      assertThat(held()).isEqualTo(6);
      other.close();
      other.close();
      assertThat(held()).isOne();
      assertThatThrownBy(reader::loadNextBatch).isInstanceOf(IllegalStateException.class);
    }
    List<Runnable> uses =
        List.of(
            other::tables,
            table::version,
            view::schema,
            transaction::commit,
            upload::finish,
            () -> upload.write(batch(1, 10)),
            () -> table.append(pairs(1, 10)));
    uses.forEach(use -> assertThatThrownBy(use::run).isInstanceOf(IllegalStateException.class));
  }

  @Test
  void whatIsNeverClosedIsFreedOnceCollected() throws Exception {
    Table table = Lake.open(folder.toString()).table(keyed("t").name());
    System.gc();
    table.append(pairs(1, 10));
    table.latest();
    lake.transaction();
    table.destination().stage(lake).write(batch(2, 20));
    table = null;
    collect();
  }

  @Test
  void writesThatFailCannotBeFinished() {
    Table table = keyed("t");
    try (Upload upload = table.destination().stage(lake)) {
      upload.write(batch(1, 10));
      assertThatThrownBy(() -> upload.write(null)).isInstanceOf(NullPointerException.class);
      assertThatThrownBy(upload::finish).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void damageIsNotTakenForTheEndOfTheRows() throws Exception {
    Table table = keyed("t");
    table.append(pairs(new Random(1).longs(400_000).toArray()));
    try (Stream<Path> files = Files.walk(folder)) {
      Files.delete(files.filter(it -> it.toString().endsWith(".parquet")).findAny().orElseThrow());
    }
    try (ArrowReader reader = table.latest().scan().read(allocator)) {
      assertThat(catchThrowableOfType(CorruptException.class, reader::loadNextBatch).key())
          .endsWith(".parquet");
      assertThatThrownBy(reader::loadNextBatch).isInstanceOf(IllegalStateException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void panicsBecomeExceptions(boolean inTask) {
    assertThatThrownBy(() -> Call.run(Map.of("panic", Map.of("in_task", inTask))))
        .isExactlyInstanceOf(LedgerlineException.class)
        .hasMessageContaining("as asked");
    assertThat(lake.tables()).isEmpty();
  }

  @Test
  void anInterruptBeforeTheCallSavesNothing() {
    Table table = keyed("t");
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> table.append(pairs(1, 10)))
          .isInstanceOf(InterruptedCallException.class);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
    assertThat(table.version()).isZero();
  }

  /** With no relay to be found, the commit waits until it is interrupted. */
  @Test
  void anInterruptEndsTheWaitForCommits() throws Exception {
    Table table = keyed("t");
    try (Lake stuck =
        Lake.open(
            folder.toString(), LakeOptions.DEFAULT.with("via", "relay").with("timeout", "600"))) {
      Table waiting = stuck.table("t");
      var outcome = new CompletableFuture<Throwable>();
      var thread =
          new Thread(
              () ->
                  outcome.complete(
                      catchThrowableOfType(
                          LedgerlineException.class, () -> waiting.append(pairs(1, 10)))));
      thread.start();
      thread.join(500);
      thread.interrupt();
      if (outcome.get(60, TimeUnit.SECONDS) instanceof CommitUnknownException unknown) {
        assertThat(lake.resolve(unknown.commitId())).isEmpty();
      } else {
        assertThat(outcome.get()).isInstanceOf(InterruptedCallException.class);
      }
    }
    assertThat(table.version()).isZero();
  }

  /** Many writers slow each other, so that interrupts land at every point of a commit. */
  @Test
  void whatInterruptedWritersAreToldIsTrue() throws Exception {
    Table table = keyed("t");
    var saved = new ConcurrentLinkedQueue<String>();
    var unknown = new ConcurrentHashMap<String, String>();
    var next = new AtomicLong();
    Runnable write =
        () -> {
          try (Lake own = Lake.open(folder.toString(), LakeOptions.DEFAULT.with("via", "direct"))) {
            for (long id; (id = next.getAndIncrement()) < 300; Thread.interrupted()) {
              try {
                own.table("t").append(pairs(id, 0));
                saved.add(id + " 0");
              } catch (CommitUnknownException error) {
                unknown.put(id + " 0", error.commitId());
              } catch (InterruptedCallException expected) {
                // Its row must not be there.
              }
            }
          } catch (InterruptedCallException expected) {
            // It never began.
          }
        };
    List<Thread> threads = Stream.generate(() -> new Thread(write)).limit(12).toList();
    threads.forEach(Thread::start);
    while (threads.stream().anyMatch(Thread::isAlive)) {
      Thread.sleep(15);
      threads.get(ThreadLocalRandom.current().nextInt(threads.size())).interrupt();
    }
    unknown.forEach((row, id) -> lake.resolve(id).ifPresent(commit -> saved.add(row)));
    assertThat(rows(table)).isNotEmpty().containsExactlyInAnyOrderElementsOf(saved);
  }

  @Test
  void classLoadersShareOneLibraryAndCanBeCollected() throws Exception {
    keyed("t");
    List<WeakReference<ClassLoader>> loaders = List.of(useAnotherLoader(), useAnotherLoader());
    var names = new ObjectName("dev.ledgerline:type=Library,*");
    assertThat(ManagementFactory.getPlatformMBeanServer().queryNames(names, null)).hasSize(1);
    Fixtures.await(
        "class loaders to be collected",
        () -> {
          System.gc();
          return loaders.stream().allMatch(it -> it.get() == null);
        });
  }

  private WeakReference<ClassLoader> useAnotherLoader() throws Exception {
    var path = new ArrayList<URL>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Class<?> type = loader.loadClass(Lake.class.getName());
      assertThat(type).isNotSameAs(Lake.class);
      try (var other =
          (AutoCloseable) type.getMethod("open", String.class).invoke(null, folder.toString())) {
        assertThat(type.getMethod("tables").invoke(other)).isEqualTo(List.of("t"));
      }
      return new WeakReference<>(loader);
    }
  }
}
