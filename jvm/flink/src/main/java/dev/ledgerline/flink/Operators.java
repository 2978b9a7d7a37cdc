package dev.ledgerline.flink;

import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.StreamFilter;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.table.runtime.operators.bundle.KeyedMapBundleOperator;
import org.apache.flink.table.runtime.operators.bundle.trigger.CountBundleTrigger;

/** Changes to operators that Flink's planner has made, for which it has no setting or interface. */
final class Operators {
  private Operators() {}

  /** Has a DropUpdateBefore or a ChangelogNormalize give the old row of each update. */
  static void giveOldRows(Transformation<?> step) {
    Object operator = ((OneInputTransformation<?, ?>) step).getOperator();
    if (operator instanceof StreamFilter) {
      write(operator, "userFunction", (FilterFunction<Object>) row -> true);
    } else if (operator instanceof AbstractUdfStreamOperator<?, ?> single) {
      write(single.getUserFunction(), "generateUpdateBefore", true);
    } else {
      write(read(operator, "function"), "generateUpdateBefore", true);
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
