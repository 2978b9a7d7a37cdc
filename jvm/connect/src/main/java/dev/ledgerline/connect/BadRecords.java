package dev.ledgerline.connect;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What becomes of a record that its table cannot take.
 *
 * @param reporter null unless the connector has a dead letter queue or logs its errors
 */
record BadRecords(ErrantRecordReporter reporter, boolean areTolerated) {
  private static final Logger LOG = LoggerFactory.getLogger(BadRecords.class);

  /** It throws unless the record may be skipped, which it may once the result is done. */
  Future<Void> report(SinkRecord record, DataException error) {
    var located = new DataException(locate(record, error.getMessage()));
    if (reporter != null) {
      return reporter.report(record, located);
    } else if (!areTolerated) {
      throw located;
    }
    LOG.warn("Skipping {}", located.getMessage());
    return CompletableFuture.completedFuture(null);
  }

  /** For a sound record that the task cannot follow. To skip it would leave wrong rows behind. */
  static ConnectException intolerable(SinkRecord record, String why) {
    return new ConnectException(locate(record, why));
  }

  private static String locate(SinkRecord record, String problem) {
    return "offset %s of %s: %s"
        .formatted(record.originalKafkaOffset(), Place.partitionOf(record), problem);
  }
}
