package com.kavra.search.model.query;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches documents that share the most distinctive terms of some examples. The coordinator selects
 * the terms for each index, and replaces this query in the JSON of the search.
 *
 * @param fields empty for all text fields
 * @param boostTerms if not 0, the boost of the weakest term, from which the others rise in
 *     proportion
 * @param includesExamples whether the documents in {@code like} can be hits
 */
public record MoreLikeThis(
    List<String> fields,
    List<Example> like,
    List<Example> unlike,
    TermLimits limits,
    @Nullable String analyzer,
    String minimumShouldMatch,
    float boostTerms,
    boolean includesExamples,
    boolean failsOnUnsupportedField,
    float boost) {
  /** An entry of {@code like} or {@code unlike}. */
  public sealed interface Example {}

  /** Free text, which applies to the first field. */
  public record Text(String text) implements Example {}

  /** A document of the searched indices. A null {@code index} stands for any of them. */
  public record Reference(@Nullable String index, String id) implements Example {}

  /** A document that the request contains. */
  public record Artificial(String json) implements Example {}

  /** Which terms are selected. {@code maxTermCount} applies to each field. */
  public record TermLimits(
      int maxTermCount,
      int minTermFrequency,
      int minDocumentFrequency,
      int maxDocumentFrequency,
      int minWordLength,
      int maxWordLength,
      Set<String> stopWords) {
    public boolean acceptsWord(String word) {
      return word.length() >= minWordLength
          && (maxWordLength == 0 || word.length() <= maxWordLength)
          && !stopWords.contains(word);
    }
  }

  /**
   * A query with its {@code _name}, and the range of bytes that it has in the JSON of its search.
   */
  public record Clause(MoreLikeThis query, @Nullable String name, int startOffset, int endOffset) {}

  public List<Reference> listReferences() {
    return ImmutableList.copyOf(Iterables.filter(Iterables.concat(like, unlike), Reference.class));
  }
}
