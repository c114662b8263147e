package com.kavra.search.model.query;

import com.kavra.search.model.geo.GeoRegion;
import com.kavra.search.model.vector.Neighbor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the query tree, as the client wrote it, with OpenSearch's defaults filled in.
 *
 * <p>Nodes are immutable values. Field names are not resolved and text is not analyzed, so a tree
 * is valid for any mapping; the engine reports type errors when it compiles the tree.
 */
public sealed interface SearchQuery {
  /** The query of a request that has none. */
  SearchQuery MATCH_ALL = new MatchAll(1f);

  /** Returns the factor by which this node's score is multiplied; never negative. */
  float boost();

  /** Matches every document, with score {@code boost}. */
  record MatchAll(float boost) implements SearchQuery {}

  /** Matches no document. */
  record MatchNone(float boost) implements SearchQuery {}

  /** Analyzes {@code text} and matches its terms. On other field types it is a term query. */
  record Match(String field, String text, MatchOptions options, float boost)
      implements SearchQuery {}

  /**
   * Matches {@code text} against several fields.
   *
   * @param fields names or {@code *} patterns; an absent list is parsed as the one pattern {@code
   *     *}
   * @param tieBreaker the share that fields other than the best one add: 1 by default for {@code
   *     MOST_FIELDS}, else 0
   * @param slop applies to the phrase types
   */
  record MultiMatch(
      List<BoostedField> fields,
      String text,
      MultiMatchType type,
      float tieBreaker,
      int slop,
      MatchOptions options,
      float boost)
      implements SearchQuery {}

  /** Matches the terms of {@code text} in order, within {@code slop} position moves. */
  record MatchPhrase(
      String field,
      String text,
      @Nullable String analyzer,
      int slop,
      boolean zeroTermsMatchAll,
      float boost)
      implements SearchQuery {}

  /** A phrase whose last term is a prefix. */
  record MatchPhrasePrefix(
      String field,
      String text,
      @Nullable String analyzer,
      int slop,
      boolean zeroTermsMatchAll,
      float boost)
      implements SearchQuery {}

  /**
   * Parses operators such as {@code +}, {@code -} and quotes in the text of {@code words}.
   *
   * @param words the fields and options with which each word is matched
   * @param operators those that are recognized
   * @param analyzesWildcards whether the text before a {@code *} is analyzed, and not just
   *     normalized
   * @param quoteFieldSuffix a phrase searches the field with this suffix, where that is mapped
   * @param fuzziness the options of {@code ~}, whose distance the text gives
   */
  record SimpleQueryString(
      MultiMatch words,
      Set<QueryOperator> operators,
      boolean analyzesWildcards,
      String quoteFieldSuffix,
      Fuzziness fuzziness,
      float boost)
      implements SearchQuery {}

  /**
   * Like {@link SimpleQueryString}, with Lucene's full syntax, in which an error fails the search.
   */
  record QueryString(
      MultiMatch words,
      boolean hasFieldList,
      boolean analyzesWildcards,
      String quoteFieldSuffix,
      Fuzziness fuzziness,
      float boost)
      implements SearchQuery {}

  /**
   * Matches whole terms against a regular expression in Lucene's syntax, with a constant score.
   *
   * @param hasOptionalOperators whether {@code &}, {@code #}, {@code @} and intervals are operators
   */
  record Regexp(
      String field,
      String expression,
      boolean hasOptionalOperators,
      boolean caseInsensitive,
      float boost)
      implements SearchQuery {}

  /** Matches the terms that are a few edits from {@code value}, which is not analyzed. */
  record Fuzzy(String field, String value, Fuzziness fuzziness, float boost)
      implements SearchQuery {}

  /** Matches one exact value, without analysis. {@code field} may be {@code _id}. */
  record Term(String field, Scalar value, boolean caseInsensitive, float boost)
      implements SearchQuery {}

  /**
   * Matches any of {@code values}, with a constant score. {@code field} may be {@code _id}.
   *
   * @param isNormalized whether {@code values} are indexed terms, which no normalizer may change
   */
  record Terms(String field, List<Scalar> values, boolean isNormalized, float boost)
      implements SearchQuery {
    public Terms(String field, List<Scalar> values, float boost) {
      this(field, values, /* isNormalized= */ false, boost);
    }
  }

  /**
   * Matches values between two bounds, with a constant score. A null bound is open.
   *
   * @param format the date format of the bounds, in place of the mapping's
   */
  record Range(
      String field,
      @Nullable Scalar lower,
      boolean includeLower,
      @Nullable Scalar upper,
      boolean includeUpper,
      @Nullable String format,
      float boost)
      implements SearchQuery {}

  /** Matches documents that have a value in {@code field}, or below it if it is an object. */
  record Exists(String field, float boost) implements SearchQuery {}

  /** Matches the documents with a point in {@code region}, with a constant score. */
  record InRegion(String field, GeoRegion region, boolean ignoresUnmapped, float boost)
      implements SearchQuery {}

  /** Matches the documents whose {@code _id} is in {@code ids}. */
  record Ids(List<String> ids, float boost) implements SearchQuery {}

  /** Matches terms that start with {@code prefix}, with a constant score. */
  record Prefix(String field, String prefix, boolean caseInsensitive, float boost)
      implements SearchQuery {}

  /** Matches terms against a pattern with {@code *}, {@code ?} and backslash escapes. */
  record Wildcard(String field, String pattern, boolean caseInsensitive, float boost)
      implements SearchQuery {}

  /**
   * Combines clauses. Without any clause it matches every document.
   *
   * @param minimumShouldMatch null means 1 if there are only {@code should} and {@code mustNot}
   *     clauses, else 0
   */
  record Bool(
      List<SearchQuery> must,
      List<SearchQuery> filter,
      List<SearchQuery> should,
      List<SearchQuery> mustNot,
      @Nullable MinimumShouldMatch minimumShouldMatch,
      float boost)
      implements SearchQuery {}

  /**
   * Matches the documents that have an element at {@code path} that matches {@code query}.
   *
   * @param ignoresUnmapped whether an unmapped path matches nothing instead of failing the search
   */
  record Nested(
      String path,
      SearchQuery query,
      NestedScoreMode scoreMode,
      boolean ignoresUnmapped,
      float boost)
      implements SearchQuery {}

  /** A {@code more_like_this} query, which is replaced before a search is compiled. */
  record Similar(MoreLikeThis definition) implements SearchQuery {
    @Override
    public float boost() {
      return definition.boost();
    }
  }

  /**
   * A {@code knn} query, which is replaced by its {@link Neighbors} before a search is compiled.
   */
  record Knn(KnnClause definition) implements SearchQuery {
    @Override
    public float boost() {
      return definition.boost();
    }
  }

  /**
   * Matches those of {@code neighbors} that still have a vector in {@code field} and match {@code
   * filter}. A search fails with a version conflict if another one does not.
   *
   * @param row the query's vector in the form that the field stores, which scores them
   * @param requiresSameVectors whether the search also fails if one of them has a new vector
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Neighbors(
      String field,
      byte[] row,
      List<Neighbor> neighbors,
      @Nullable SearchQuery filter,
      boolean requiresSameVectors,
      float boost)
      implements SearchQuery {}

  /**
   * An {@code sltr} query, which is replaced by its {@link Features} before a search is compiled.
   */
  record Ltr(LtrClause definition) implements SearchQuery {
    @Override
    public float boost() {
      return definition.boost();
    }
  }

  /**
   * Matches every document. As a rescore query, it scores by a model whose inputs are the scores of
   * {@code queriesByName}.
   *
   * @param model null if the features are only logged, and the score is 0
   */
  record Features(@Nullable String model, Map<String, SearchQuery> queriesByName, float boost)
      implements SearchQuery {}

  /** Gives every match of {@code filter} the score {@code boost}. */
  record ConstantScore(SearchQuery filter, float boost) implements SearchQuery {}

  /** Scores by the best matching query, plus {@code tieBreaker} times the others. */
  record DisMax(List<SearchQuery> queries, float tieBreaker, float boost) implements SearchQuery {}

  /**
   * Changes the score of {@code query}'s matches.
   *
   * @param scoreMode combines the functions whose filter matches; 1 if there is none
   * @param boostMode combines the query's score with the functions' result
   * @param maxBoost caps the functions' result; {@link Float#MAX_VALUE} by default
   * @param minScore if not null, documents that score lower do not match
   * @param boostsResult whether boosts multiply the final score, and not that of {@code query}
   */
  record FunctionScore(
      SearchQuery query,
      List<ScoreFunction> functions,
      ScoreFunction.ScoreMode scoreMode,
      ScoreFunction.BoostMode boostMode,
      float maxBoost,
      @Nullable Float minScore,
      boolean boostsResult,
      float boost)
      implements SearchQuery {
    /**
     * Returns this query without a {@code score_mode} if its only function has an empty {@code
     * bool} as its filter, which stands for {@code match_all}. An average would cancel the weight.
     */
    public FunctionScore simplifyScoreMode() {
      return functions.size() == 1
              && functions.getFirst().filter() instanceof Bool filter
              && Stream.of(filter.must(), filter.filter(), filter.should(), filter.mustNot())
                  .allMatch(List::isEmpty)
          ? new FunctionScore(
              query,
              functions,
              ScoreFunction.ScoreMode.MULTIPLY,
              boostMode,
              maxBoost,
              minScore,
              boostsResult,
              boost)
          : this;
    }

    /** Returns the matches of {@code query}, scored by {@code function} alone. */
    public static FunctionScore replaceScore(
        SearchQuery query, ScoreFunction function, @Nullable Float minScore, float boost) {
      return new FunctionScore(
          query,
          List.of(function),
          ScoreFunction.ScoreMode.MULTIPLY,
          ScoreFunction.BoostMode.REPLACE,
          Float.MAX_VALUE,
          minScore,
          /* boostsResult= */ true,
          boost);
    }

    /**
     * Returns the matches of {@code query} that score at least {@code minScore}, with their scores.
     */
    public static FunctionScore requireScore(SearchQuery query, float minScore) {
      return new FunctionScore(
          query,
          List.of(),
          ScoreFunction.ScoreMode.MULTIPLY,
          ScoreFunction.BoostMode.MULTIPLY,
          Float.MAX_VALUE,
          minScore,
          /* boostsResult= */ false,
          1);
    }
  }
}
