package dev.ledgerline;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.Serializable;
import java.util.Locale;

/**
 * What a statement does, for its workers and for the process that commits.
 *
 * @param operation its name in history
 * @param range the rows that it overwrites, or else that it reads; null for all
 * @param checksKeys whether it is refused if it would put a key in a second row
 * @param yields whether it drops its changes to the keys of upserts that it missed
 * @param token has it applied exactly once; or null
 */
public record EditPlan(
    Operation operation, Where range, boolean checksKeys, boolean yields, Token token)
    implements Serializable {
  /** The same, with this token. */
  public EditPlan once(Token token) {
    return new EditPlan(operation, range, checksKeys, yields, token);
  }

  /** The kinds of statement. */
  public enum Operation {
    APPEND,
    OVERWRITE,
    DELETE,
    UPDATE,
    MERGE;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
