package dev.ledgerline.flink;

import java.io.Serializable;
import java.util.List;

/**
 * A source's state on the JobManager.
 *
 * @param table the table's id
 * @param through the last version that has been cut into pieces, or null if none has
 * @param pieces those that no subtask has been given
 */
record Backlog(long table, Long through, List<Piece> pieces) implements Serializable {}
