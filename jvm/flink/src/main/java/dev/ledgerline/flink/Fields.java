package dev.ledgerline.flink;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The fields of a step's rows, and which of them depend on some fields of an earlier step. A job's
 * graph names them only in the descriptions of SQL's operators.
 *
 * @param names none if they cannot be told apart, and then all count as marked if any does
 * @param marked the places of those that do
 */
record Fields(List<String> names, Set<Integer> marked) {
  private static final String ALIAS = " AS ";
  private static final String CONDITION = "where=[";

  static Fields of(List<String> names, IntPredicate isMarked) {
    return new Fields(
        names,
        IntStream.range(0, names.size()).filter(isMarked).boxed().collect(Collectors.toSet()));
  }

  /** Those of a step whose description cannot be read. */
  static Fields allOf(Step step) {
    return new Fields(
        List.of(),
        IntStream.range(0, step.rowType().getFieldCount()).boxed().collect(Collectors.toSet()));
  }

  /**
   * What a step selects, with one item for each field. Flink escapes no name and no constant, so a
   * quote, a comma or a bracket in one can make that unreadable.
   */
  static Optional<List<String>> selected(Step step) {
    return Optional.of(listed(step, "select"))
        .filter(it -> it.size() == step.rowType().getFieldCount());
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
    String text = step.description();
    if (!step.is(Refusals.CALC)) {
      // A join's conditions come ahead of what it selects.
      return areIn(text.substring(0, text.contains("select=[") ? text.lastIndexOf("select=[") : 0));
    }
    return text.contains(CONDITION) && areIn(text.substring(text.indexOf(CONDITION)));
  }

  private boolean areIn(String expression) {
    if (names.isEmpty()) {
      return !marked.isEmpty();
    }
    return marked.stream()
        .map(at -> Pattern.compile("(?<![\\w$])" + Pattern.quote(names.get(at)) + "(?![\\w$])"))
        .anyMatch(name -> name.matcher(expression).find());
  }

  /** Those that a Calc makes of these. */
  Fields selectedBy(Step calc) {
    return selectedBy(calc, Set.of());
  }

  /** The same, but these expressions are known to depend on no marked field. */
  Fields selectedBy(Step calc, Set<String> unmarked) {
    List<String> items = selected(calc).orElse(null);
    if (items == null) {
      return marked.isEmpty() ? this : allOf(calc);
    }
    List<String> made = items.stream().map(Fields::expression).toList();
    return of(
        items.stream().map(Fields::name).toList(),
        at -> !unmarked.contains(made.get(at)) && areIn(made.get(at)));
  }

  /** The expressions that give a Calc's unmarked fields, where they mean the same behind it. */
  Set<String> unmarkedIn(Step calc) {
    List<String> items = selected(calc).orElse(List.of());
    Fields renamed = of(names, at -> !items.contains(names.get(at)));
    return IntStream.range(0, items.size())
        .filter(at -> !marked.contains(at))
        .mapToObj(at -> expression(items.get(at)))
        .filter(it -> !renamed.areIn(it))
        .collect(Collectors.toSet());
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
