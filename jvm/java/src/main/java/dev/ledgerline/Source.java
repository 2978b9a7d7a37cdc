package dev.ledgerline;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;

/**
 * What a job has read of one table. If that is serializable and has changed, the job's commit is
 * refused.
 *
 * @param view the version that it read
 * @param range the rows that it asked for; {@code Where.and()} for all
 * @param isolation what it needs; the table's own applies if it is stricter
 */
public record Source(TableView view, Where range, Isolation isolation) {
  @JsonValue
  Object given() {
    return Map.of("view", view.handle, "range", range, "isolation", isolation);
  }
}
