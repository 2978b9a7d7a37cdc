package dev.ledgerline.flink;

import java.util.HashMap;
import java.util.Optional;
import java.util.UUID;
import org.apache.flink.table.api.internal.TableEnvironmentImpl;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.operations.Operation;
import org.apache.flink.table.operations.ReplaceTableAsOperation;

/**
 * Keeps a table until the job that replaces it has the new rows.
 *
 * <p>By default Flink has the catalog drop the table, create it and describe it, before it plans
 * the job. The catalog only hands the new definition on to the sink, which makes a {@link
 * NewTable}.
 */
final class Replacements {
  /** The option that marks such a definition. No hint can give it. */
  static final String MARK = "sink." + UUID.randomUUID();

  private final ThreadLocal<Asked> asked = new ThreadLocal<>();

  private record Asked(ObjectPath path, CatalogBaseTable table) {}

  /** Nothing but the stack tells the calls of a REPLACE from those of a DROP and a CREATE. */
  static boolean isUnderWay() {
    return isRunning(ReplaceTableAsOperation.class);
  }

  /** Whether this thread is running such a statement. */
  static boolean isRunning(Class<? extends Operation> statement) {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .filter(it -> it.getDeclaringClass() == TableEnvironmentImpl.class)
                    .flatMap(it -> it.getMethodType().parameterList().stream())
                    .anyMatch(statement::equals));
  }

  void put(ObjectPath path, ResolvedCatalogTable table) {
    var options = new HashMap<>(table.getOptions());
    options.put(MARK, "");
    asked.set(new Asked(path, table.copy(options)));
  }

  /** The definition that this thread has just been asked for, once. */
  Optional<CatalogBaseTable> take(ObjectPath path) {
    Optional<Asked> found = Optional.ofNullable(asked.get());
    asked.remove();
    return found.filter(it -> it.path.equals(path) && isUnderWay()).map(Asked::table);
  }
}
