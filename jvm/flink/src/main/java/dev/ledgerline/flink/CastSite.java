package dev.ledgerline.flink;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cast in an operator's generated code.
 *
 * @param variable the one that takes its result
 * @param type the type of that, as SQL spells it
 * @param rest the code after it
 */
record CastSite(String variable, String type, String rest) {
  private static final String TRY = "TRY_CAST(";
  private static final Pattern OUTPUT = Pattern.compile("\\bout\\.set\\w+\\((\\d+)");

  /**
   * Whether its result goes into a row, perhaps through other casts, and not just into a condition
   * or a function.
   */
  boolean isStored() {
    return reachesRow(true);
  }

  private boolean reachesRow(boolean mayBeCast) {
    String value = "\\b" + Pattern.quote(variable) + "\\b";
    String stores = "\\.(?:set|write|put)\\w*\\([^;]*" + value + "|] = " + value;
    String copy = "(?:\\([\\w.]+\\) ?)?" + value + ";";
    String cast =
        "[^;=]*DecimalDataUtils\\.(?:cast\\w+|doubleValue)\\((?:\\(\\(\\w+\\)\\()?" + value;
    return Pattern.compile(stores).matcher(rest).find()
        || Pattern.compile("\\s([\\w$]+) = (?:" + copy + (mayBeCast ? "|" + cast : "") + ")")
            .matcher(rest)
            .results()
            .map(it -> new CastSite(it.group(1), type, rest.substring(it.end())))
            .anyMatch(it -> it.reachesRow(mayBeCast));
  }

  /**
   * Whether its field is selected with a TRY_CAST to its type, and with no CAST to that type
   * outside one. If its result is cast again, the inner casts count. The code of the two casts is
   * alike.
   *
   * @param plan the operator's description
   * @param fields the names of the operator's output
   */
  boolean isTried(String plan, List<String> fields) {
    Matcher output = OUTPUT.matcher(rest);
    if (!output.find() || Integer.parseInt(output.group(1)) >= fields.size()) {
      return false;
    }
    String alias = " AS " + fields.get(Integer.parseInt(output.group(1)));
    // Literals are tokens, so that the marks in them are passed over.
    Matcher token = Pattern.compile("'[^']*'|select=\\[|\\b(TRY_)?CAST\\(|[(),\\]]").matcher(plan);
    var open = new ArrayDeque<MatchResult>();
    var outermost = new ArrayList<MatchResult>();
    var inner = new ArrayList<MatchResult>();
    while (token.find()) {
      switch (token.group()) {
        case "select=[" -> {
          open.clear();
          inner.clear();
          outermost.clear();
        }
        case "(", "CAST(", TRY -> open.push(token.toMatchResult());
        case ")" -> {
          MatchResult call = open.poll();
          int as = Math.max(0, plan.lastIndexOf(" AS ", token.start()));
          if (call != null
              && !call.group().equals("(")
              && plan.substring(as, token.start()).contains(type)) {
            outermost.stream().filter(it -> it.start() > call.start()).forEach(inner::add);
            outermost.removeAll(inner);
            outermost.add(call);
          }
        }
        case ",", "]" -> {
          if (open.isEmpty()) {
            if (plan.startsWith(alias, token.start() - alias.length())
                && areTried(inner.isEmpty() || reachesRow(false) ? outermost : inner)) {
              return true;
            }
            inner.clear();
            outermost.clear();
          }
        }
        default -> {}
      }
    }
    return false;
  }

  private static boolean areTried(List<MatchResult> casts) {
    return !casts.isEmpty() && casts.stream().allMatch(it -> it.group().equals(TRY));
  }
}
