package dev.ledgerline.flink;

import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.UserFunctionProvider;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.bundle.KeyedMapBundleOperator;
import org.apache.flink.table.runtime.operators.bundle.MapBundleFunction;
import org.apache.flink.table.runtime.operators.bundle.trigger.CountBundleTrigger;
import org.apache.flink.table.runtime.operators.misc.DropUpdateBeforeFunction;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;

/** Changes to operators that Flink's planner has made, for which it has no setting or interface. */
final class Operators {
  private static final String GIVES_OLD_ROWS = "generateUpdateBefore";
  private static final FilterFunction<Object> KEEP_ALL = row -> true;

  private Operators() {}

  /**
   * Has a step give the old row of each update, if that is for it to decide, and tells whether it
   * is. So it is for a DropUpdateBefore, a ChangelogNormalize, an aggregate, a rank and the like.
   */
  static boolean giveOldRows(Transformation<?> step) {
    if (!(step instanceof OneInputTransformation<?, ?> single
        && single.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory)) {
      return false;
    }
    Object function = function(factory.getOperator());
    if (function instanceof DropUpdateBeforeFunction || function == KEEP_ALL) {
      write(factory.getOperator(), "userFunction", KEEP_ALL);
    } else if (decidesOldRows(function)) {
      write(function, GIVES_OLD_ROWS, true);
    } else {
      return false;
    }
    return true;
  }

  /** The same for a deduplication by event time, which becomes a {@link VersionedView}. */
  @SuppressWarnings("unchecked")
  static void giveOldVersions(Transformation<?> step) {
    var single = (OneInputTransformation<?, RowData>) step;
    var planned = (SimpleOperatorFactory<RowData>) single.getOperatorFactory();
    Object function = function(planned.getOperator());
    if (decidesOldRows(function) && !(boolean) read(function, GIVES_OLD_ROWS)) {
      write(function, GIVES_OLD_ROWS, true);
      var type = ((InternalTypeInfo<RowData>) single.getOutputType()).toRowType();
      write(
          step,
          "operatorFactory",
          new VersionedView(planned, type, (int) read(function, "rowtimeIndex")));
    }
  }

  private static boolean decidesOldRows(Object function) {
    return FieldUtils.getField(function.getClass(), GIVES_OLD_ROWS, true) != null;
  }

  private static Object function(Object operator) {
    Object function = outerFunction(operator);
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
  static void ignoreOldRows(Transformation<?> step) {
    Object operator = ((OneInputTransformation<?, ?>) step).getOperator();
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

  /** Has a ChangelogNormalize take rows one by one, even if mini-batches are on. */
  static void unbatch(Transformation<?> step) {
    Object operator = ((OneInputTransformation<?, ?>) step).getOperator();
    if (operator instanceof KeyedMapBundleOperator) {
      write(operator, "bundleTrigger", new CountBundleTrigger<>(1));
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
