package com.kavra.search.model.query;

import java.util.List;

/**
 * A parsed {@code minimum_should_match}, such as {@code 2}, {@code -25%} or {@code 2<-1 5<80%}.
 *
 * @param rules in the order written; a value without a condition is one rule above -1 clauses
 */
public record MinimumShouldMatch(List<Rule> rules) {
  /**
   * Applies when there are more than {@code aboveClauseCount} optional clauses.
   *
   * @param amount the required clauses or, if negative, those that may be missing
   */
  public record Rule(int aboveClauseCount, int amount, boolean percent) {}

  /** Returns a requirement of {@code amount} clauses, or of all but {@code -amount}. */
  public static MinimumShouldMatch ofCount(int amount) {
    return new MinimumShouldMatch(List.of(new Rule(-1, amount, false)));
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
