package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.streaming.api.transformations.MultipleInputTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.runtime.generated.GeneratedClass;
import org.apache.flink.table.runtime.generated.GeneratedOperator;
import org.apache.flink.table.runtime.operators.CodeGenOperatorFactory;
import org.apache.flink.table.runtime.operators.multipleinput.BatchMultipleInputStreamOperatorFactory;
import org.apache.flink.table.runtime.operators.multipleinput.TableOperatorWrapper;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.utils.EncodingUtils;

/**
 * Fails a job whose number is too large for a decimal column. It is public only for generated code.
 *
 * <p>Flink's planner casts each value to its column's type, and that cast makes a null of such a
 * number before any sink sees it. No setting or interface changes this, so a check is added to the
 * code that the planner has generated.
 */
public final class CheckedDecimals {
  private static final Pattern CAST =
      Pattern.compile(
          "[\\w.]+\\.DecimalDataUtils\\.cast(?:ToDecimal|From)\\([^;]*, (\\d+, \\d+)\\)");

  private CheckedDecimals() {}

  /** Gives the result of a cast of a number, unless that has overflowed. */
  public static DecimalData require(DecimalData cast, String problem) {
    if (cast == null) {
      throw new InvalidInputException(problem);
    }
    return cast;
  }

  /** Checks every cast to the type of one of these columns, except for a TRY_CAST. */
  static void addTo(Transformation<?> last, RowType columns, ReadableConfig settings) {
    try {
      for (Transformation<?> step : last.getTransitivePredecessors()) {
        String plan = String.valueOf(step.getDescription());
        for (Object factory : factories(step)) {
          if (factory instanceof CodeGenOperatorFactory<?> generated) {
            rewrite(
                generated,
                cast -> Matcher.quoteReplacement(checked(cast, columns, plan)),
                settings);
          }
        }
      }
    } catch (IllegalAccessException error) {
      throw new IllegalStateException("this connector needs Flink 2.1", error);
    }
  }

  /** Those of a step's operators. Batch mode fuses several into one step. */
  private static List<Object> factories(Transformation<?> step) throws IllegalAccessException {
    var factories = new ArrayList<Object>();
    if (step instanceof OneInputTransformation<?, ?> single) {
      factories.add(single.getOperatorFactory());
    } else if (step instanceof MultipleInputTransformation<?> several
        && several.getOperatorFactory() instanceof BatchMultipleInputStreamOperatorFactory fused) {
      var left = new ArrayDeque<TableOperatorWrapper<?>>();
      left.add((TableOperatorWrapper<?>) FieldUtils.readField(fused, "tailWrapper", true));
      while (!left.isEmpty()) {
        left.addAll(left.element().getInputWrappers());
        factories.add(FieldUtils.readField(left.remove(), "factory", true));
      }
    }
    return factories;
  }

  private static void rewrite(
      CodeGenOperatorFactory<?> factory,
      Function<MatchResult, String> cast,
      ReadableConfig settings)
      throws IllegalAccessException {
    GeneratedClass<?> old = factory.getGeneratedClass();
    String code = CAST.matcher(old.getCode()).replaceAll(cast);
    if (!code.equals(old.getCode())) {
      var checked =
          new GeneratedOperator<>(old.getClassName(), code, old.getReferences(), settings);
      FieldUtils.writeField(factory, "generatedClass", checked, true);
    }
  }

  private static String checked(MatchResult cast, RowType columns, String plan) {
    String type = "DECIMAL(" + cast.group(1) + ")";
    List<String> names =
        columns.getFields().stream()
            .filter(it -> it.getType().asSummaryString().contains(type))
            .map(it -> '"' + it.getName() + '"')
            .toList();
    if (names.isEmpty()
        || Pattern.compile("TRY_CAST\\((?:(?! AS ).)* AS " + Pattern.quote(type))
            .matcher(plan)
            .find()) {
      return cast.group();
    }
    String problem =
        "a number is too large for " + type + ", the type of " + String.join(" and ", names);
    return "%s.require(%s, \"%s\")"
        .formatted(
            CheckedDecimals.class.getName(), cast.group(), EncodingUtils.escapeJava(problem));
  }
}
