package com.kavra.search.model.query;

import com.kavra.search.model.ErrorType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A parsed {@code minimum_should_match}, such as {@code 2}, {@code -25%} or {@code 2<-1 5<80%}.
 *
 * @param rules in the order written; a value without a condition is one rule above -1 clauses
 */
public record MinimumShouldMatch(List<Rule> rules) {
  private static final Pattern RULE =
      Pattern.compile("\\s*+(?:(\\d{1,9})\\s*+<\\s*+)?([-+]?\\d{1,9})(%?)(?:\\s++|$)");

  /**
   * Applies when there are more than {@code aboveClauseCount} optional clauses.
   *
   * @param amount the required clauses or, if negative, those that may be missing
   */
  public record Rule(int aboveClauseCount, int amount, boolean percent) {}

  /** Parses OpenSearch's syntax. */
  public static MinimumShouldMatch parse(String text) {
    List<Rule> rules = new ArrayList<>();
    Matcher matcher = RULE.matcher(text);
    int position = 0;
    do {
      boolean matches = matcher.region(position, text.length()).lookingAt();
      boolean conditional = matches && matcher.group(1) != null;
      if (!matches || (!conditional && matcher.group().length() < text.length())) {
        throw ErrorType.PARSING.createException(
            "[minimum_should_match] must be like 2, -1, 75%% or 3<90%%, got [%s]", text);
      }
      rules.add(
          new Rule(
              conditional ? Integer.parseInt(matcher.group(1)) : -1,
              Integer.parseInt(matcher.group(2)),
              !matcher.group(3).isEmpty()));
      position = matcher.end();
    } while (position < text.length());
    return new MinimumShouldMatch(rules);
  }

  /**
   * Returns how many of {@code clauseCount} optional clauses must match. As in OpenSearch, the
   * result may exceed {@code clauseCount}; then nothing matches.
   */
  public int getRequiredCount(int clauseCount) {
    int required = clauseCount;
    for (Rule rule : rules) {
      if (clauseCount <= rule.aboveClauseCount()) {
        break;
      }
      int amount =
          rule.percent() ? (int) ((long) clauseCount * rule.amount() / 100) : rule.amount();
      required = rule.amount() < 0 ? clauseCount + amount : amount;
    }
    return Math.max(required, 0);
  }
}
