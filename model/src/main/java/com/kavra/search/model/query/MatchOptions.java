package com.kavra.search.model.query;

import org.jspecify.annotations.Nullable;

/**
 * The options that {@code match} and {@code multi_match} share.
 *
 * @param analyzer replaces the field's search analyzer
 * @param fuzziness null for exact terms
 * @param maxExpansions the most terms that one fuzzy term or phrase prefix expands to
 * @param lenient whether text that does not parse as the field's type matches nothing instead of
 *     failing the search
 * @param zeroTermsMatchAll whether text without terms matches every document instead of none
 * @param synonymPhrases whether a synonym of several terms must match as a phrase
 */
public record MatchOptions(
    Operator operator,
    @Nullable MinimumShouldMatch minimumShouldMatch,
    @Nullable String analyzer,
    @Nullable Fuzziness fuzziness,
    int maxExpansions,
    boolean lenient,
    boolean zeroTermsMatchAll,
    boolean synonymPhrases) {
  public static final int DEFAULT_MAX_EXPANSIONS = 50;

  /** OpenSearch's defaults: any term matches. */
  public static final MatchOptions DEFAULT = withOperator(Operator.OR);

  /** Returns the defaults with {@code operator}. */
  public static MatchOptions withOperator(Operator operator) {
    return new MatchOptions(operator, null, null, null, DEFAULT_MAX_EXPANSIONS, false, false, true);
  }
}
