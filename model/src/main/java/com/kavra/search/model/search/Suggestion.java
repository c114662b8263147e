package com.kavra.search.model.search;

import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code suggest}, which asks for spelling corrections of {@code text} from the terms
 * of a field.
 *
 * @param analyzer replaces the field's search analyzer
 * @param phrase null for the {@code term} suggester, which corrects each word by itself
 */
public record Suggestion(
    String name,
    String text,
    String field,
    @Nullable String analyzer,
    Candidates candidates,
    @Nullable Phrase phrase) {
  /** Which words get candidates, and which. */
  public enum Mode {
    /** Only words that no document has. */
    MISSING,
    /** Only candidates that more documents have. */
    POPULAR,
    ALWAYS
  }

  /**
   * Selects the corrections of one word.
   *
   * @param maxTermFrequency a word that more documents have gets none; below 1, a share of all
   *     documents
   * @param minDocumentFrequency the fewest documents of a candidate; below 1, a share
   */
  public record Candidates(
      int size,
      Mode mode,
      int maxEdits,
      int prefixLength,
      int minWordLength,
      float maxTermFrequency,
      float minDocumentFrequency,
      boolean sortsByFrequency) {}

  /**
   * Selects the corrections of the whole text.
   *
   * @param confidence a correction must score more than this multiple of the text's own score
   * @param maxErrors the most words that it changes; below 1, a share of the words
   * @param realWordLikelihood the probability that a word is spelled as intended
   * @param preTag with {@code postTag}, marks changed words; null for no highlighting
   */
  public record Phrase(
      int size,
      int gramSize,
      float confidence,
      float maxErrors,
      float realWordLikelihood,
      @Nullable String preTag,
      String postTag) {}
}
