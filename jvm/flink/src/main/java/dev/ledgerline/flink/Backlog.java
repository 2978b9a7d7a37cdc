package dev.ledgerline.flink;

import java.io.Serializable;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * A source's state on the JobManager.
 *
 * @param table the table's id
 * @param through the last version that has been cut into pieces, or null if none has
 * @param time that of the commit which made that version; or null, as from an earlier release
 * @param pieces those that no subtask has been given
 * @param snapshot the versions of its {@link JobSnapshot}, or null
 */
record Backlog(long table, Long through, Instant time, List<Piece> pieces, Map<Long, Long> snapshot)
    implements Serializable {}
