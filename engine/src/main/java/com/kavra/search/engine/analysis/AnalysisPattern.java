package com.kavra.search.engine.analysis;

import com.google.common.base.CharMatcher;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.MeteredText;
import com.kavra.search.model.codec.RegularExpressions;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * The regular expression of an analysis component. RE2 matches it, unless it has lookaround. Then
 * {@code java.util.regex} does, for expressions on which it recurses only as deep as they are long,
 * and backtracks little between the characters that {@link ExpansionMeter} counts. Immutable.
 */
final class AnalysisPattern {
  private static final Pattern LOOKAROUND = Pattern.compile("\\(\\?<?[=!]");
  private static final Pattern REPEATED_GROUP = Pattern.compile("\\)(\\\\Q|[*+{])");
  private static final int MAX_BRANCH_COUNT = 6;
  private static final int INSTRUCTIONS_PER_CHAR = 100;

  private final Pattern linear;
  private final java.util.regex.@Nullable Pattern backtracking;

  /**
   * The matches in one text. Group 0 is the whole match, and a group that has no part in it starts
   * and ends at -1.
   */
  record Matches(BooleanSupplier finder, IntUnaryOperator starts, IntUnaryOperator ends) {
    boolean findNext() {
      return finder.getAsBoolean();
    }

    int getStart(int group) {
      return starts.applyAsInt(group);
    }

    int getEnd(int group) {
      return ends.applyAsInt(group);
    }
  }

  /** Compiles {@code expression}, or throws a 400. */
  AnalysisPattern(String expression) {
    String plain = LOOKAROUND.matcher(expression).replaceAll("(?:");
    // Without escaped parentheses, which are no operators.
    String operators = Pattern.compile("\\\\\\\\|\\\\[()]").matcher(expression).replaceAll("x");
    boolean hasLookaround = LOOKAROUND.matcher(operators).find();
    linear = RegularExpressions.compile(hasLookaround ? plain : expression);
    backtracking = hasLookaround ? compileBacktracking(expression, operators) : null;
  }

  int getGroupCount() {
    return linear.groupCount();
  }

  Matches findMatches(String text) {
    // Finding all matches can take time quadratic in the text.
    ExpansionMeter meter = ExpansionMeter.getCurrent();
    int weight = 1 + linear.programSize() / INSTRUCTIONS_PER_CHAR;
    CharSequence metered = new MeteredText(text, () -> meter.addIntermediateChars(weight));
    if (backtracking != null) {
      java.util.regex.Matcher matcher = backtracking.matcher(metered);
      return new Matches(matcher::find, matcher::start, matcher::end);
    }
    Matcher matcher = linear.matcher(metered);
    // The first request for a group runs the match again.
    return new Matches(
        () -> RegularExpressions.runMatching(linear, matcher::find),
        group -> RegularExpressions.runMatching(linear, () -> matcher.start(group)),
        group -> RegularExpressions.runMatching(linear, () -> matcher.end(group)));
  }

  private static java.util.regex.Pattern compileBacktracking(String expression, String operators) {
    if (REPEATED_GROUP.matcher(operators).find()
        || CharMatcher.anyOf("|?*{").countIn(operators.replace("(?", "(")) > MAX_BRANCH_COUNT) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "a regular expression with lookaround may not repeat a group, and may have at most %d of the characters | ? * {, got [%.100s]",
          MAX_BRANCH_COUNT, expression);
    }
    try {
      return java.util.regex.Pattern.compile(expression);
    } catch (PatternSyntaxException e) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "invalid regular expression [%.100s]: %s", expression, e.getDescription());
    }
  }
}
