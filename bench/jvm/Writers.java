import dev.ledgerline.CommitUnknownException;
import dev.ledgerline.Lake;
import dev.ledgerline.LakeOptions;
import dev.ledgerline.LedgerlineException;
import dev.ledgerline.Rows;
import dev.ledgerline.Table;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.types.pojo.Schema;

/** Makes the appends that src/actors/java.rs gives it, and prints how each ended. */
class Writers {
  private static double start;

  record Call(String tag, double scheduled, String table, VectorSchemaRoot rows) {}

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          System.exit(1);
        });
    var options = LakeOptions.DEFAULT.with("via", arguments[1]).with("hedge", arguments[2]);
    start = Double.parseDouble(arguments[3]);
    var writers = new ArrayList<Thread>();
    for (List<Call> calls : read()) {
      writers.add(new Thread(() -> write(Lake.open(arguments[0], options), calls)));
    }
    writers.forEach(Thread::start);
    new Thread(Writers::endWithInput).start();
    for (Thread writer : writers) {
      writer.join();
    }
    System.exit(0);
  }

  private static Iterable<List<Call>> read() throws IOException {
    var allocator = new RootAllocator();
    var input = new ArrowStreamReader(System.in, allocator);
    VectorSchemaRoot batch = input.getVectorSchemaRoot();
    var lines = batch.getSchema().getCustomMetadata().get("calls").lines().iterator();
    var schema = new Schema(batch.getSchema().getFields());
    var writers = new HashMap<String, List<Call>>();
    while (input.loadNextBatch()) {
      var rows = VectorSchemaRoot.create(schema, allocator);
      try (var buffers = new VectorUnloader(batch).getRecordBatch()) {
        new VectorLoader(rows).load(buffers);
      }
      String[] words = lines.next().split(" ");
      var call = new Call(words[1], Double.parseDouble(words[2]), words[3], rows);
      writers.computeIfAbsent(words[0], writer -> new ArrayList<>()).add(call);
    }
    return writers.values();
  }

  private static void endWithInput() {
    try {
      System.in.readAllBytes();
    } catch (IOException error) {
      error.printStackTrace();
    }
    System.exit(1);
  }

  private static double now() {
    Instant now = Instant.now();
    return now.getEpochSecond() - start + now.getNano() / 1e9;
  }

  private static void write(Lake lake, List<Call> calls) {
    var tables = new HashMap<String, Table>();
    for (Call call : calls) {
      double due = Math.max(now(), call.scheduled);
      while (now() < due) {
        LockSupport.parkNanos((long) ((due - now()) * 1e9));
      }
      double lag = now() - due;
      long version = 0;
      String failure = null;
      try {
        Table table = tables.computeIfAbsent(call.table, lake::table);
        version = table.append(Rows.of(call.rows)).version();
      } catch (CommitUnknownException error) {
        failure = "\"unknown\"";
      } catch (LedgerlineException error) {
        failure = "{\"refused\": \"" + error.getClass().getSimpleName() + "\"}";
      }
      double at = now();
      String outcome = failure != null ? failure : "{\"saved\": [%s]}".formatted(version);
      System.out.println(
          "{\"tag\": %s, \"due\": %s, \"lag\": %s, \"at\": %s, \"outcome\": %s}"
              .formatted(call.tag, call.scheduled, lag, at, outcome));
    }
    lake.close();
  }
}
