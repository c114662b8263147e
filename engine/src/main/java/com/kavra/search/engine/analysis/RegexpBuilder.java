package com.kavra.search.engine.analysis;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;

/**
 * Joins the parts of a normalized regular expression. A literal that the filters remove vanishes,
 * as it does from the values, unless that leaves an alternative of unlimited length without a
 * required literal. Not thread-safe.
 */
final class RegexpBuilder {
  private static final Pattern UNBOUNDED_OPERATOR = Pattern.compile("[*+@]|\\{\\d*,}");

  private final StringBuilder result = new StringBuilder();
  private final StringBuilder withRemovedLiterals = new StringBuilder();
  private final StringBuilder withoutRemovedLiterals = new StringBuilder();
  private final Deque<Group> outerGroups = new ArrayDeque<>();
  private Group group = new Group();
  private boolean isUnbounded;

  private static final class Group {
    boolean hasLiteral;
    boolean hasAlternativeWithoutLiteral;
  }

  void addLiteral(String text, boolean isOptional) {
    group.hasLiteral |= !isOptional;
    appendText(text);
  }

  void addRemovedLiteral(String text) {
    withRemovedLiterals.append(text);
    withoutRemovedLiterals.append("()");
  }

  /** Adds an operator or a character class. */
  void addOperator(String token, boolean isOptional) {
    if (token.equals("|") && outerGroups.isEmpty()) {
      finishAlternative();
      result.append(token);
      return;
    }
    appendText(token);
    isUnbounded |= UNBOUNDED_OPERATOR.matcher(token).matches();
    if (token.equals("|")) {
      group.hasAlternativeWithoutLiteral |= !group.hasLiteral;
      group.hasLiteral = false;
    } else if (token.equals("(")) {
      outerGroups.push(group);
      group = new Group();
    } else if (token.equals(")") && !outerGroups.isEmpty()) {
      boolean requiresLiteral =
          group.hasLiteral && !group.hasAlternativeWithoutLiteral && !isOptional;
      group = outerGroups.pop();
      group.hasLiteral |= requiresLiteral;
    }
  }

  String buildExpression() {
    finishAlternative();
    return result.toString();
  }

  private void appendText(String text) {
    withRemovedLiterals.append(text);
    withoutRemovedLiterals.append(text);
  }

  private void finishAlternative() {
    result.append(group.hasLiteral || !isUnbounded ? withoutRemovedLiterals : withRemovedLiterals);
    withRemovedLiterals.setLength(0);
    withoutRemovedLiterals.setLength(0);
    group = new Group();
    isUnbounded = false;
  }
}
