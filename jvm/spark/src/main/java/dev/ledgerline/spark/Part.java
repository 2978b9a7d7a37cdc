package dev.ledgerline.spark;

import dev.ledgerline.ChangeSplit;
import dev.ledgerline.Changes;
import dev.ledgerline.Lake;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.internal.SQLConf;

/** What one task reads. */
interface Part extends InputPartition {
  ArrowReader read(Lake lake, BufferAllocator allocator, Schema wanted);

  static InputPartition[] of(dev.ledgerline.Scan scan) {
    long target = FilePartition.maxSplitBytes(SparkSession.active(), () -> scan.size().bytes());
    return scan.splits(target).stream().<Part>map(it -> it::read).toArray(InputPartition[]::new);
  }

  static InputPartition[] of(Changes changes) {
    long most = SQLConf.get().filesMaxPartitionBytes();
    long bytes = changes.splits(most).stream().mapToLong(ChangeSplit::bytes).sum();
    long target = FilePartition.maxSplitBytes(SparkSession.active(), () -> bytes);
    return changes.splits(target).stream().<Part>map(it -> it::read).toArray(InputPartition[]::new);
  }
}
