package dev.ledgerline.flink;

import dev.ledgerline.InvalidInputException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.api.common.typeinfo.TypeInformation;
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
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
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
          "(?<head>(?<variable>[\\w$]+) = [^;=]*?)(?<call>[\\w.]+\\.DecimalDataUtils"
              + "\\.cast(?:ToDecimal|From)\\([^;]*, (?<digits>\\d+, \\d+)\\))");

  private CheckedDecimals() {}

  /** Gives the result of a cast of a number, unless that has overflowed. */
  public static DecimalData require(DecimalData cast, String problem) {
    if (cast == null) {
      throw new InvalidInputException(problem);
    }
    return cast;
  }

  /** Checks each cast to the type of one of these columns that fills a field, but no TRY_CAST. */
  static void addTo(Transformation<?> last, RowType columns, ReadableConfig settings) {
    for (Transformation<?> step : last.getTransitivePredecessors()) {
      String plan = String.valueOf(step.getDescription());
      for (Operator operator : operators(step)) {
        if (operator.factory instanceof CodeGenOperatorFactory<?> generated) {
          rewrite(
              generated,
              columns,
              it -> it.isStored() && !it.isTried(plan, operator.fields()),
              settings);
        }
      }
    }
  }

  private record Operator(Object factory, TypeInformation<?> output) {
    List<String> fields() {
      return output instanceof InternalTypeInfo<?> row
          ? row.toRowType().getFieldNames()
          : List.of();
    }
  }

  /** Batch mode fuses several into one step. */
  private static List<Operator> operators(Transformation<?> step) {
    var operators = new ArrayList<Operator>();
    if (step instanceof OneInputTransformation<?, ?> single) {
      operators.add(new Operator(single.getOperatorFactory(), single.getOutputType()));
    } else if (step instanceof MultipleInputTransformation<?> several
        && several.getOperatorFactory() instanceof BatchMultipleInputStreamOperatorFactory fused) {
      var left = new ArrayDeque<TableOperatorWrapper<?>>();
      left.add((TableOperatorWrapper<?>) Operators.read(fused, "tailWrapper"));
      while (!left.isEmpty()) {
        TableOperatorWrapper<?> next = left.remove();
        left.addAll(next.getInputWrappers());
        operators.add(new Operator(Operators.read(next, "factory"), next.getOutputType()));
      }
    }
    return operators;
  }

  private static void rewrite(
      CodeGenOperatorFactory<?> factory,
      RowType columns,
      Predicate<CastSite> needsCheck,
      ReadableConfig settings) {
    GeneratedClass<?> old = factory.getGeneratedClass();
    var code = new StringBuilder();
    Matcher cast = CAST.matcher(old.getCode());
    while (cast.find()) {
      String type = "DECIMAL(" + cast.group("digits") + ")";
      List<String> names =
          columns.getFields().stream()
              .filter(it -> it.getType().asSummaryString().contains(type))
              .map(it -> '"' + it.getName() + '"')
              .toList();
      var site = new CastSite(cast.group("variable"), type, old.getCode().substring(cast.end()));
      if (!names.isEmpty() && needsCheck.test(site)) {
        cast.appendReplacement(
            code,
            Matcher.quoteReplacement(
                cast.group("head") + checked(cast.group("call"), type, names)));
      }
    }
    if (!code.isEmpty()) {
      cast.appendTail(code);
      var checked =
          new GeneratedOperator<>(
              old.getClassName(), code.toString(), old.getReferences(), settings);
      Operators.write(factory, "generatedClass", checked);
    }
  }

  private static String checked(String call, String type, List<String> names) {
    String problem =
        "a number is too large for " + type + ", the type of " + String.join(" and ", names);
    return "%s.require(%s, \"%s\")"
        .formatted(CheckedDecimals.class.getName(), call, EncodingUtils.escapeJava(problem));
  }
}
