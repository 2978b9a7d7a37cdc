package dev.ledgerline.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.ledgerline.InvalidInputException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The options that each use of a table takes. Any other is refused, unless it changes no row. */
enum Usage {
  READ("a read", ""),
  PAST_READ("a read with AS OF", ""),
  VIEW("a temporary view", ""),
  SAVED_VIEW("a view", ""),
  STREAM("a stream", "startingVersion maxBytesPerTrigger skipChangeCommits acceptColumns"),
  CHANGES("a read of changes", "startingVersion endingVersion oldRows"),
  CHANGE_STREAM("a stream of changes", "startingVersion maxBytesPerTrigger oldRows acceptColumns"),
  WRITE("a write", "onDuplicateKey onConflict writer sequence partitionOverwriteMode"),
  CREATION("a write that creates its table", "onDuplicateKey onConflict partitionOverwriteMode"),
  SINK("a stream's write", "onDuplicateKey onConflict replayAs"),
  ROW_CHANGE("a merge, an update or a delete", "onConflict writer sequence"),
  TRUNCATION("a delete of all rows", "");

  /** These are Spark's own, or tune another format's files and tasks. */
  private static final Set<String> HARMLESS =
      names(
          """
          checkpointLocation queryName compression maxRecordsPerFile optimizeWrite userMetadata
          mergeSchema merge-schema overwriteSchema check-nullability check-ordering
          compression-codec compression-level compression-strategy distribution-mode
          fanout-enabled target-file-size-bytes write-format delete-granularity
          use-table-distribution-and-ordering split-size lookback file-open-cost batch-size
          vectorization-enabled locality maxFilesPerTrigger maxBytesPerTrigger
          streaming-max-files-per-micro-batch streaming-max-rows-per-micro-batch
          """);

  /** These ask for what is done anyway. */
  private static final Set<String> DEFAULTS =
      names(
          """
          dataChange=true failOnDataLoss=true readChangeFeed=false ignoreChanges=false
          ignoreDeletes=false skipChangeCommits=false ignoreMissingFiles=false
          ignoreCorruptFiles=false streaming-skip-delete-snapshots=false
          streaming-skip-overwrite-snapshots=false
          """);

  private static final Set<String> OWN_SETTINGS =
      Set.of(Options.IN_SESSION + "onDuplicateKey", Options.IN_SESSION + "onConflict");
  private static final Set<String> FOREIGN_READ_SETTINGS = names("spark.wap.branch");
  private static final Set<String> FOREIGN_WRITE_SETTINGS =
      names(
          """
          spark.wap.branch spark.wap.id
          spark.databricks.delta.write.txnAppId spark.databricks.delta.write.txnVersion
          """);

  private final String what;
  private final Set<String> taken;

  Usage(String what, String taken) {
    this.what = what;
    this.taken = names(taken);
  }

  private static Set<String> names(String text) {
    var names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(List.of(text.split("\\s+")));
    names.remove("");
    return names;
  }

  void check(CaseInsensitiveStringMap options) {
    var refused = new TreeSet<>(options.asCaseSensitiveMap().keySet());
    refused.removeIf(it -> allows(it, options.get(it)));
    if (!refused.isEmpty()) {
      throw new InvalidInputException(
          "%s cannot honour the option %s%s"
              .formatted(
                  what,
                  String.join(" or ", refused),
                  taken.isEmpty() ? "" : ": it takes " + taken));
    }
    asJava(SQLConf.get().getAllConfs()).forEach(this::checkSetting);
  }

  private boolean allows(String name, String value) {
    return taken.contains(name)
        || HARMLESS.contains(name)
        || DEFAULTS.contains(name + "=" + value)
        || this == READ && Options.timeTravel().anyMatch(name::equalsIgnoreCase);
  }

  private void checkSetting(String name, String value) {
    Set<String> foreign =
        Set.of(READ, PAST_READ, VIEW, SAVED_VIEW, STREAM, CHANGES, CHANGE_STREAM).contains(this)
            ? FOREIGN_READ_SETTINGS
            : FOREIGN_WRITE_SETTINGS;
    boolean isOurs =
        name.regionMatches(true, 0, Options.IN_SESSION, 0, Options.IN_SESSION.length());
    if (isOurs ? !OWN_SETTINGS.contains(name) : foreign.contains(name) && !value.isEmpty()) {
      throw new InvalidInputException(what + " cannot honour the setting " + name + ": unset it");
    }
  }
}
