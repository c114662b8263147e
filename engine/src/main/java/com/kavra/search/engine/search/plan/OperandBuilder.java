package com.kavra.search.engine.search.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.engine.search.plan.TextQueryCompiler.FieldText;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.Fuzziness;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MinimumShouldMatch;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Builds the queries between the operators of a query string, and compiles what Lucene's parsers
 * make of them. Not thread-safe.
 */
final class OperandBuilder {
  /**
   * Lucene's parsers take quadratic time on unbalanced parentheses, and recurse on balanced ones.
   */
  private static final int MAX_PARENTHESIS_COUNT = 256;

  private static final int MAX_TEXT_LENGTH = 10_000;

  /** The levels that an operand adds for the boost of its field and for its words. */
  private static final int MAX_OPERAND_DEPTH = 2;

  private final SearchQuery.MultiMatch words;
  private final MatchOptions options;
  private final String quoteFieldSuffix;
  private final Mapping mapping;
  private final TextQueryCompiler texts;
  private final ClauseCounter clauses = new ClauseCounter();

  /** Creates the query for one field. */
  interface FieldQueryFactory {
    /** {@code analyzer} has the filters that the factory must apply to a part of a word. */
    SearchQuery createQuery(String field, TextAnalyzer analyzer, float boost);
  }

  /** Carries a query through Lucene's parser. */
  private static final class Operand extends MatchNoDocsQuery {
    private final BiFunction<QueryCompiler, Boost, QueryPlan> planFactory;

    Operand(BiFunction<QueryCompiler, Boost, QueryPlan> planFactory) {
      this.planFactory = planFactory;
    }
  }

  /** Throws a 400 if the text of {@code words} is too long to parse. */
  OperandBuilder(
      SearchQuery.MultiMatch words,
      String quoteFieldSuffix,
      Mapping mapping,
      TextQueryCompiler texts) {
    if (words.text().length() > MAX_TEXT_LENGTH
        || CharMatcher.is('(').countIn(words.text()) > MAX_PARENTHESIS_COUNT) {
      throw ErrorType.INVALID_QUERY.createException(
          "a query string may have at most %d characters and %d parentheses",
          MAX_TEXT_LENGTH, MAX_PARENTHESIS_COUNT);
    }
    this.words = words;
    this.options = words.options();
    this.quoteFieldSuffix = quoteFieldSuffix;
    this.mapping = mapping;
    this.texts = texts;
  }

  static Query wrapQuery(SearchQuery query) {
    return new Operand((compiler, boost) -> compiler.compile(query, boost));
  }

  /** Returns the fields that {@code patterns} name, with their boosts. */
  Map<FieldMapping, Float> resolveFields(List<BoostedField> patterns) {
    return texts.resolveFields(patterns, /* matchesPrefix= */ false);
  }

  /** Returns null if no field has a term for {@code text}, so that a stop word is no condition. */
  @Nullable Query matchText(
      Map<FieldMapping, Float> boostsByField, String text, MultiMatchType type, int slop) {
    return matchAnalyzedText(
        boostsByField,
        createTextQuery(text, type, words.tieBreaker(), slop),
        /* isPrefix= */ false);
  }

  /** Like {@link #matchText}, for quoted text. */
  @Nullable Query matchPhrase(
      Map<FieldMapping, Float> boostsByField, String text, float tieBreaker, int slop) {
    Map<FieldMapping, Float> quotedFields = new LinkedHashMap<>();
    boostsByField.forEach(
        (field, boost) ->
            quotedFields.merge(
                requireNonNullElse(mapping.findField(field.name() + quoteFieldSuffix), field),
                boost,
                FieldPatterns::multiplyBoosts));
    return matchAnalyzedText(
        quotedFields,
        createTextQuery(text, MultiMatchType.PHRASE, tieBreaker, slop),
        /* isPrefix= */ false);
  }

  private SearchQuery.MultiMatch createTextQuery(
      String text, MultiMatchType type, float tieBreaker, int slop) {
    MatchOptions wordOptions =
        new MatchOptions(
            options.operator(),
            null,
            options.analyzer(),
            null,
            options.lenient(),
            false,
            options.synonymPhrases());
    return new SearchQuery.MultiMatch(List.of(), text, type, tieBreaker, slop, wordOptions, 1);
  }

  private @Nullable Query matchAnalyzedText(
      Map<FieldMapping, Float> boostsByField, SearchQuery.MultiMatch query, boolean isPrefix) {
    clauses.addClauses(Math.max(1, boostsByField.size()));
    List<FieldText> fieldTexts =
        texts.analyzeFields(query, boostsByField, isPrefix).stream()
            .filter(fieldText -> fieldText.text() != null)
            .toList();
    if (fieldTexts.isEmpty() && !boostsByField.isEmpty()) {
      return null;
    }
    if (fieldTexts.size() != 1
        || !(fieldTexts.getFirst().text() instanceof AnalyzedText.Group group)
        || (fieldTexts.getFirst().matching().isPhrase() && query.slop() == 0)) {
      return wrapFieldTexts(fieldTexts, query.tieBreaker());
    }
    // The words of a single field are clauses to the parser, so that minimum_should_match counts
    // them.
    FieldText whole = fieldTexts.getFirst();
    BooleanQuery.Builder parts = new BooleanQuery.Builder();
    for (AnalyzedText part : group.parts()) {
      parts.add(
          wrapFieldTexts(List.of(new FieldText(part, whole.matching(), 1)), 0),
          group.isConjunction() ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD);
    }
    return whole.fieldBoost() == 1
        ? parts.build()
        : new BoostQuery(parts.build(), whole.fieldBoost());
  }

  private Query wrapFieldTexts(List<FieldText> fieldTexts, float tieBreaker) {
    return new Operand((_, boost) -> texts.compileFieldTexts(fieldTexts, tieBreaker, boost));
  }

  @Nullable Query matchPrefix(
      Map<FieldMapping, Float> boostsByField, String text, boolean isAnalyzed) {
    return isAnalyzed
        ? matchAnalyzedText(
            boostsByField,
            createTextQuery(text, MultiMatchType.BEST_FIELDS, words.tieBreaker(), 0),
            /* isPrefix= */ true)
        : matchPattern(
            boostsByField,
            (field, analyzer, boost) ->
                new SearchQuery.Prefix(field, analyzer.normalizeTerm(text), false, boost));
  }

  Query matchFuzzy(Map<FieldMapping, Float> boostsByField, String text, Fuzziness fuzziness) {
    return matchPattern(
        boostsByField,
        (field, analyzer, boost) ->
            new SearchQuery.Fuzzy(field, analyzer.normalizeTerm(text), fuzziness, boost));
  }

  /** Matches a pattern, which a lenient query does not try in fields without terms. */
  Query matchPattern(Map<FieldMapping, Float> boostsByField, FieldQueryFactory factory) {
    return matchAnyField(
        Maps.filterKeys(
            boostsByField,
            field -> (FieldPatterns.hasTerms(field) && field.isSearchable()) || !options.lenient()),
        factory);
  }

  Query matchAnyField(Map<FieldMapping, Float> boostsByField, FieldQueryFactory factory) {
    clauses.addClauses(Math.max(1, boostsByField.size()));
    List<SearchQuery> queries = new ArrayList<>();
    boostsByField.forEach(
        (field, boost) ->
            queries.add(
                factory.createQuery(
                    field.name(), texts.getPartialTermAnalyzer(field, options), boost)));
    return wrapQuery(new SearchQuery.DisMax(queries, words.tieBreaker(), 1));
  }

  /** Compiles the result of a parser whose operands a builder has made. */
  static QueryPlan compileQuery(
      Query parsed,
      @Nullable MinimumShouldMatch minimumShouldMatch,
      QueryCompiler compiler,
      Boost boost) {
    return compileQuery(parsed, minimumShouldMatch, compiler, boost, 0);
  }

  private static QueryPlan compileQuery(
      Query parsed,
      @Nullable MinimumShouldMatch minimumShouldMatch,
      QueryCompiler compiler,
      Boost boost,
      int depth) {
    if (depth > QueryParser.MAX_DEPTH + MAX_OPERAND_DEPTH) {
      throw ErrorType.INVALID_QUERY.createException(
          "the operators of a query string may nest at most %d levels deep", QueryParser.MAX_DEPTH);
    }
    return switch (parsed) {
      case Operand operand -> operand.planFactory.apply(compiler, boost);
      case MatchAllDocsQuery _ -> boost.scoreConstantly(new QueryPlan.All());
      case BoostQuery boosted ->
          compileQuery(
              boosted.getQuery(),
              minimumShouldMatch,
              compiler,
              boost.multiply(boosted.getBoost()),
              depth + 1);
      case BooleanQuery bool when !bool.clauses().isEmpty() -> {
        BiFunction<BooleanClause.Occur, Boost, List<QueryPlan>> clauseCompiler =
            (occur, clauseBoost) ->
                bool.clauses().stream()
                    .filter(clause -> clause.occur() == occur)
                    .map(
                        clause ->
                            compileQuery(clause.query(), null, compiler, clauseBoost, depth + 1))
                    .toList();
        boolean isNegation = bool.clauses().stream().allMatch(BooleanClause::isProhibited);
        yield QueryCompiler.combineClauses(
            isNegation
                ? List.of(new QueryPlan.All())
                : clauseCompiler.apply(BooleanClause.Occur.MUST, boost),
            clauseCompiler.apply(BooleanClause.Occur.SHOULD, boost),
            List.of(),
            clauseCompiler.apply(BooleanClause.Occur.MUST_NOT, Boost.FILTER),
            minimumShouldMatch);
      }
      default -> new QueryPlan.None();
    };
  }
}
