package com.kavra.search.model.query;

import org.jspecify.annotations.Nullable;

/**
 * The options that {@code match} and {@code multi_match} share.
 *
 * @param analyzer replaces the field's search analyzer
 * @param fuzziness null for exact terms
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
    boolean lenient,
    boolean zeroTermsMatchAll,
    boolean synonymPhrases) {

  /** OpenSearch's defaults: any term matches. */
  public static final MatchOptions DEFAULT = withOperator(Operator.OR);

  /** Returns the defaults with {@code operator}. */
  public static MatchOptions withOperator(Operator operator) {
    return new MatchOptions(operator, null, null, null, false, false, true);
  }
}
