package dev.ledgerline.flink;

import static dev.ledgerline.flink.Step.operator;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.UserFunctionProvider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.bundle.KeyedMapBundleOperator;
import org.apache.flink.table.runtime.operators.bundle.MapBundleFunction;
import org.apache.flink.table.runtime.operators.bundle.trigger.CountBundleTrigger;
import org.apache.flink.table.runtime.operators.bundle.trigger.CountCoBundleTrigger;
import org.apache.flink.table.runtime.operators.join.stream.MiniBatchStreamingJoinOperator;
import org.apache.flink.table.runtime.operators.misc.DropUpdateBeforeFunction;

/** Changes to operators that Flink's planner has made, for which it has no setting or interface. */
final class Operators {
  private static final String GIVES_OLD_ROWS = "generateUpdateBefore";
  private static final FilterFunction<Object> KEEP_ALL = row -> true;

  /** The functions that give old rows only because they were changed to. */
  private static final Set<Object> CHANGED =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private Operators() {}

  /**
   * Whether it is for a step to give the old row of each update or not. So it is for a
   * DropUpdateBefore, a ChangelogNormalize, an aggregate, a rank and the like.
   */
  static boolean decidesOldRows(Step step) {
    if (step.inputs().size() != 1 || !(step.factory() instanceof SimpleOperatorFactory)) {
      return false;
    }
    Object function = function(operator(step));
    return isFilterOfOldRows(function)
        || FieldUtils.getField(function.getClass(), GIVES_OLD_ROWS, true) != null;
  }

  private static boolean isFilterOfOldRows(Object function) {
    return function instanceof DropUpdateBeforeFunction || function == KEEP_ALL;
  }

  /** Whether a step decides that, and gives none. */
  static boolean withholdsOldRows(Step step) {
    if (!decidesOldRows(step)) {
      return false;
    }
    Object function = function(operator(step));
    return isFilterOfOldRows(function)
        ? function != KEEP_ALL
        : !(boolean) read(function, GIVES_OLD_ROWS);
  }

  /** Has a step that decides that give them. */
  static void giveOldRows(Step step) {
    Object function = function(operator(step));
    if (isFilterOfOldRows(function)) {
      write(operator(step), "userFunction", KEEP_ALL);
    } else if (withholdsOldRows(step)) {
      write(function, GIVES_OLD_ROWS, true);
      CHANGED.add(function);
    }
  }

  /** Whether the planner had a step that decides that give none. */
  static boolean isPlannedWithoutOldRows(Step step) {
    Object function = function(operator(step));
    return withholdsOldRows(step) || function == KEEP_ALL || CHANGED.contains(function);
  }

  /** The same for a deduplication by event time, which becomes a {@link VersionedView}. */
  static void giveOldVersions(Step step) {
    if (withholdsOldRows(step)) {
      giveOldRows(step);
      int timeField = (int) read(function(operator(step)), "rowtimeIndex");
      step.replaceFactory(new VersionedView(step, timeField));
    }
  }

  static Object operator(Step step) {
    return ((SimpleOperatorFactory<?>) step.factory()).getOperator();
  }

  static Object function(Object operator) {
    Object function = outerFunction(operator);
    if (function instanceof WrappedFunction wrapper) {
      return wrapper.planned();
    }
    return function instanceof WithoutOldRows wrapper ? wrapper.planned() : function;
  }

  private static Object outerFunction(Object operator) {
    if (operator instanceof UserFunctionProvider<?> single) {
      return single.getUserFunction();
    }
    return operator instanceof KeyedMapBundleOperator ? read(operator, "function") : operator;
  }

  /** Has a ChangelogNormalize pass over old rows, which it would take for deletes. */
  @SuppressWarnings("unchecked")
  static void ignoreOldRows(Step step) {
    Object operator = operator(step);
    Object function = outerFunction(operator);
    if (function instanceof WithoutOldRows) {
      return;
    }
    if (operator instanceof KeyedMapBundleOperator) {
      var planned = (MapBundleFunction<RowData, RowData, RowData, RowData>) function;
      write(operator, "function", new WithoutOldRows.Batched(planned));
    } else {
      var planned = (KeyedProcessFunction<RowData, RowData, RowData>) function;
      write(operator, "userFunction", new WithoutOldRows.Single(planned));
    }
  }

  /** Whether a ChangelogNormalize was planned to take mini-batches. */
  static boolean isBatched(Step step) {
    return operator(step) instanceof KeyedMapBundleOperator;
  }

  /** Has a ChangelogNormalize take rows one by one, even if mini-batches are on. */
  static void unbatch(Step step) {
    if (isBatched(step)) {
      write(operator(step), "bundleTrigger", new CountBundleTrigger<>(1));
    }
  }

  /** Has a join take rows one by one, even if mini-batches are on. */
  static void unbatchJoin(Step step) {
    if (step.factory() instanceof SimpleOperatorFactory
        && operator(step) instanceof MiniBatchStreamingJoinOperator join) {
      write(join, "coBundleTrigger", new CountCoBundleTrigger<>(1));
    }
  }

  static Object read(Object owner, String field) {
    try {
      return FieldUtils.readField(owner, field, true);
    } catch (IllegalAccessException error) {
      throw new IllegalStateException("this connector needs Flink 2.1", error);
    }
  }

  static void write(Object owner, String field, Object value) {
    try {
      FieldUtils.writeField(owner, field, value, true);
    } catch (IllegalAccessException error) {
      throw new IllegalStateException("this connector needs Flink 2.1", error);
    }
  }
}
