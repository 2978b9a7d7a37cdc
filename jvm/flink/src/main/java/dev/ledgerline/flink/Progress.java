package dev.ledgerline.flink;

import dev.ledgerline.Destination;
import dev.ledgerline.Staged;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.flink.util.InstantiationUtil;

/**
 * A sink's state: its named writer, the last batch that it knows to be saved, and those after it.
 *
 * <p>A batch's sequence is its number times a billion, plus a tag. Two jobs that go on from one
 * savepoint give their batches the same numbers and other tags. So if the table's last sequence is
 * not one of these, the table holds rows that this state knows nothing of.
 *
 * @param table the table's id
 * @param saved a sequence, or {@link #NONE}
 */
record Progress(long table, String writer, long saved, List<Progress.Batch> pending) {
  static final long NONE = 0;
  private static final long TAGS = 1_000_000_000;
  private static final int FORMAT = 2;

  /** What a sink offers while its table is yet to be created. */
  static final Progress ABSENT = new Progress(0, "", NONE, List.of());

  /**
   * What was staged between two barriers.
   *
   * @param destination what it was staged for, or null in a state of the first format
   */
  record Batch(long sequence, Destination destination, List<Staged> staged) {}

  static Progress fresh(long table, UUID job) {
    return new Progress(table, "flink/" + job, NONE, List.of());
  }

  /** The sequence of its last batch. */
  long last() {
    return pending.isEmpty() ? saved : pending.get(pending.size() - 1).sequence;
  }

  boolean knows(long sequence) {
    return sequence == saved || pending.stream().anyMatch(it -> it.sequence == sequence);
  }

  /** With one more batch, unless that is empty. */
  Progress plus(List<Staged> staged, Destination destination, long tag) {
    var more = new ArrayList<>(pending);
    if (!staged.isEmpty()) {
      more.add(
          new Batch(
              (last() / TAGS + 1) * TAGS + Math.floorMod(tag, TAGS),
              destination,
              List.copyOf(staged)));
    }
    return new Progress(table, writer, saved, more);
  }

  /** With another sink's batches too, all as the one that follows what it has saved. */
  Progress with(Progress other) {
    long next = (saved / TAGS + 1) * TAGS;
    var both = Stream.concat(pending.stream(), other.pending.stream());
    return new Progress(
        table, writer, saved, both.map(it -> new Batch(next, it.destination, it.staged)).toList());
  }

  /** What is left once the batches up to one of its own are saved. */
  Progress after(long sequence) {
    List<Batch> left = pending.stream().filter(it -> it.sequence > sequence).toList();
    return new Progress(table, writer, Math.max(saved, sequence), left);
  }

  byte[] toBytes() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeInt(FORMAT);
    out.writeLong(table);
    out.writeUTF(writer);
    out.writeLong(saved);
    out.writeInt(pending.size());
    for (Batch batch : pending) {
      out.writeLong(batch.sequence);
      write(out, InstantiationUtil.serializeObject(batch.destination));
      out.writeInt(batch.staged.size());
      for (Staged staged : batch.staged) {
        write(out, staged.toBytes());
      }
    }
    return bytes.toByteArray();
  }

  static Progress fromBytes(byte[] bytes) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    int format = in.readInt();
    if (format > FORMAT) {
      throw new IOException("a later release of Ledgerline wrote this sink's state: upgrade");
    }
    var read = new Progress(in.readLong(), in.readUTF(), in.readLong(), new ArrayList<>());
    for (int batches = in.readInt(); batches > 0; batches--) {
      var batch =
          new Batch(in.readLong(), format == 1 ? null : destination(read(in)), new ArrayList<>());
      for (int count = in.readInt(); count > 0; count--) {
        batch.staged.add(Staged.fromBytes(read(in)));
      }
      read.pending.add(batch);
    }
    return read;
  }

  private static Destination destination(byte[] bytes) throws IOException {
    try {
      return InstantiationUtil.deserializeObject(bytes, Destination.class.getClassLoader());
    } catch (ClassNotFoundException error) {
      throw new IOException("this is the state of another kind of sink", error);
    }
  }

  private static void write(DataOutputStream out, byte[] bytes) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static byte[] read(DataInputStream in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
  }
}
