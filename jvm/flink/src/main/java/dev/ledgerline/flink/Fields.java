package dev.ledgerline.flink;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The fields of a step's rows, and which of them depend on some fields of an earlier step. A job's
 * graph names them only in the descriptions of SQL's operators.
 *
 * @param marked the places of those that do
 */
record Fields(List<String> names, Set<Integer> marked) {
  private static final String ALIAS = " AS ";

  static Fields of(List<String> names, IntPredicate isMarked) {
    return new Fields(
        names,
        IntStream.range(0, names.size()).filter(isMarked).boxed().collect(Collectors.toSet()));
  }

  /** The items of a list in a step's description, such as its {@code select=[...]}. */
  static List<String> listed(Step step, String list) {
    String text = step.description();
    int start = text.indexOf(list + "=[");
    var items = new ArrayList<String>();
    if (start < 0) {
      return items;
    }
    start += list.length() + 2;
    boolean isQuoted = false;
    for (int at = start, depth = 0; at < text.length() && depth >= 0; at++) {
      char next = text.charAt(at);
      isQuoted ^= next == '\'';
      if (!isQuoted) {
        depth += "([".indexOf(next) >= 0 ? 1 : ")]".indexOf(next) >= 0 ? -1 : 0;
        if (depth < 0 && at > start || depth == 0 && next == ',') {
          items.add(text.substring(start, at).strip());
          start = at + 1;
        }
      }
    }
    return items;
  }

  /** Whether a step's condition has a marked field. */
  boolean decide(Step step) {
    return listed(step, "where").stream().anyMatch(this::areIn);
  }

  private boolean areIn(String expression) {
    return marked.stream()
        .map(at -> Pattern.compile("(?<![\\w$])" + Pattern.quote(names.get(at)) + "(?![\\w$])"))
        .anyMatch(name -> name.matcher(expression).find());
  }

  /** Those that a Calc makes of these. */
  Fields selectedBy(Step calc) {
    List<String> items = listed(calc, "select");
    return of(items.stream().map(Fields::name).toList(), at -> areIn(expression(items.get(at))));
  }

  private static String name(String item) {
    return item.contains(ALIAS) ? item.substring(item.lastIndexOf(ALIAS) + ALIAS.length()) : item;
  }

  private static String expression(String item) {
    return item.contains(ALIAS) ? item.substring(0, item.lastIndexOf(ALIAS)) : item;
  }

  /**
   * These after the left side's, as a join names them: it adds a number to a name that is taken.
   */
  Fields after(List<String> left) {
    var all = new ArrayList<>(left);
    for (String name : names) {
      String free = name;
      for (int number = 0; all.contains(free); number++) {
        free = name + number;
      }
      all.add(free);
    }
    return of(all, at -> marked.contains(at - left.size()));
  }
}
