package dev.ledgerline.flink;

import java.util.ArrayDeque;
import java.util.List;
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
  private static final Pattern OUTPUT = Pattern.compile("\\bout\\.set\\w+\\((\\d+)");

  /** Whether its result goes into a row, and not just into a condition or a function. */
  boolean isStored() {
    String value = "\\b" + Pattern.quote(variable) + "\\b";
    String stores = "\\.(?:set|write|put)\\w*\\([^;]*" + value + "|] = " + value;
    return Pattern.compile(stores).matcher(rest).find()
        || Pattern.compile("\\s([\\w$]+) = (?:\\([\\w.]+\\) ?)?" + value + ";")
            .matcher(rest)
            .results()
            .anyMatch(it -> new CastSite(it.group(1), type, rest.substring(it.end())).isStored());
  }

  /**
   * Whether its field is selected with a TRY_CAST to its type. The code of the two casts is alike.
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
    Matcher token = Pattern.compile("'[^']*'|select=\\[|TRY_CAST\\(|[(),\\]]").matcher(plan);
    var open = new ArrayDeque<String>();
    boolean isTried = false;
    while (token.find()) {
      switch (token.group()) {
        case "select=[" -> {
          open.clear();
          isTried = false;
        }
        case "(", "TRY_CAST(" -> open.push(token.group());
        case ")" -> {
          if ("TRY_CAST(".equals(open.poll())) {
            int as = Math.max(0, plan.lastIndexOf(" AS ", token.start()));
            isTried |= plan.substring(as, token.start()).contains(type);
          }
        }
        case ",", "]" -> {
          if (isTried && open.isEmpty() && plan.startsWith(alias, token.start() - alias.length())) {
            return true;
          }
          isTried &= !open.isEmpty();
        }
        default -> {}
      }
    }
    return false;
  }
}
