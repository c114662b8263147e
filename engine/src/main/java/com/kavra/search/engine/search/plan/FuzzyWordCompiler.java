package com.kavra.search.engine.search.plan;

import com.kavra.search.engine.search.postings.PostingsKey;
import com.kavra.search.engine.search.postings.TermPattern;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.query.Fuzziness;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Compiles a fuzzy word in one field, as the best of one clause for each number of edits. See
 * journal/bug-expansion-outranks-typed-word.md.
 */
final class FuzzyWordCompiler {
  private static final int MAX_TERM_LENGTH = 255;

  /** The scores up to a word's weight are divided into equal ranges for 2, 1 and 0 edits. */
  private static final int SCORE_RANGE_COUNT = 3;

  private final FieldMapping field;
  private final TermPattern.Fuzzy pattern;
  private final Boost boost;

  /** Throws a 400 if {@code term} is too long. {@code fuzziness} must allow it an edit. */
  FuzzyWordCompiler(FieldMapping field, String term, Fuzziness fuzziness, Boost boost) {
    if (term.length() > MAX_TERM_LENGTH) {
      throw ErrorType.INVALID_QUERY.createException(
          "a term with [fuzziness] may have at most %d characters, got %d",
          MAX_TERM_LENGTH, term.length());
    }
    this.field = field;
    this.pattern =
        new TermPattern.Fuzzy(
            term,
            fuzziness.getMaxEdits(term),
            fuzziness.prefixLength(),
            fuzziness.transpositions());
    this.boost = boost;
  }

  /** Returns the plan for a keyword field or a filter. */
  QueryPlan compileConstant() {
    return combineClauses(
        editCount ->
            applySimilarity(editCount)
                .scoreConstantly(new QueryPlan.InPostings(createKey(editCount))));
  }

  /**
   * Returns the plan in which fewer edits always score higher, and BM25 orders the documents with
   * equally many. The weight is that of the most frequent expansion in {@code blendedFields}, so
   * that neither a misspelled query nor a misspelled document counts as rare.
   */
  QueryPlan compileWeighted(WeightTable weights, List<String> blendedFields) {
    return combineClauses(
        editCount ->
            new QueryPlan.Weighted(
                createKey(editCount),
                weights.addFuzzyWeight(
                    field.name(),
                    blendedFields,
                    pattern,
                    boost.factor() / SCORE_RANGE_COUNT,
                    /* baseFactor= */ SCORE_RANGE_COUNT - 1 - editCount)));
  }

  private QueryPlan combineClauses(IntFunction<QueryPlan> clauseFactory) {
    return new QueryPlan.Max(
        IntStream.rangeClosed(0, pattern.maxEdits()).mapToObj(clauseFactory).toList(), 0);
  }

  private PostingsKey createKey(int editCount) {
    return editCount == 0
        ? ValueQueryCompiler.createTermKey(field, pattern.text())
        : new PostingsKey.Expansions(field.name(), pattern.withMaxEdits(editCount));
  }

  private Boost applySimilarity(int editCount) {
    String text = pattern.text();
    return boost.multiply(
        Math.max(0, 1 - (float) editCount / text.codePointCount(0, text.length())));
  }
}
