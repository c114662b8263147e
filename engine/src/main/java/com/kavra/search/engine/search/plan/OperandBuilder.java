package com.kavra.search.engine.search.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Maps;
import com.kavra.search.engine.analysis.TextAnalyzer;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.Fuzziness;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Builds the queries between the operators of a query string, and converts what Lucene's parsers
 * make of them. Not thread-safe.
 */
final class OperandBuilder {
  /**
   * Lucene's parsers take quadratic time on unbalanced parentheses, and recurse on balanced ones.
   */
  private static final int MAX_PARENTHESIS_COUNT = 256;

  private static final int MAX_TEXT_LENGTH = 10_000;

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
    private final SearchQuery query;

    Operand(SearchQuery query) {
      this.query = query;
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
    return new Operand(query);
  }

  /** Returns the fields that {@code patterns} name, with their boosts. */
  Map<FieldMapping, Float> resolveFields(List<BoostedField> patterns) {
    Map<FieldMapping, Float> boostsByField = new LinkedHashMap<>();
    for (BoostedField boosted : patterns) {
      for (FieldMapping field : FieldPatterns.listFields(mapping, boosted.pattern())) {
        if (!boosted.pattern().contains("*") || ValueQueryCompiler.isSearchable(field)) {
          boostsByField.merge(field, boosted.boost(), (left, right) -> left * right);
        }
      }
    }
    return boostsByField;
  }

  /** Returns null if no field has a term for {@code text}, so that a stop word is no condition. */
  @Nullable Query matchText(
      Map<FieldMapping, Float> boostsByField, String text, MultiMatchType type, int slop) {
    clauses.addClauses(Math.max(1, boostsByField.size()));
    List<BoostedField> fields = new ArrayList<>();
    boostsByField.forEach(
        (field, boost) -> {
          FieldMapping quoted =
              type == MultiMatchType.PHRASE
                  ? mapping.findField(field.name() + quoteFieldSuffix)
                  : null;
          FieldMapping searched = requireNonNullElse(quoted, field);
          if (!texts.getAnalyzer(searched, options).listTokens(List.of(text)).isEmpty()) {
            fields.add(new BoostedField(searched.name(), boost));
          }
        });
    MatchOptions wordOptions =
        new MatchOptions(
            type == MultiMatchType.BOOL_PREFIX ? Operator.AND : options.operator(),
            null,
            options.analyzer(),
            null,
            options.lenient(),
            false,
            options.synonymPhrases());
    float tieBreaker =
        type == MultiMatchType.PHRASE && words.type() == MultiMatchType.MOST_FIELDS
            ? 0
            : words.tieBreaker();
    return fields.isEmpty() && !boostsByField.isEmpty()
        ? null
        : new Operand(
            new SearchQuery.MultiMatch(fields, text, type, tieBreaker, slop, wordOptions, 1));
  }

  @Nullable Query matchPrefix(
      Map<FieldMapping, Float> boostsByField, String text, boolean isAnalyzed) {
    return isAnalyzed
        ? matchText(boostsByField, text, MultiMatchType.BOOL_PREFIX, 0)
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

  /** Matches a pattern, which a lenient query does not try in numeric fields. */
  Query matchPattern(Map<FieldMapping, Float> boostsByField, FieldQueryFactory factory) {
    return matchAnyField(
        Maps.filterKeys(boostsByField, field -> !field.type().isNumeric() || !options.lenient()),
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
    return new Operand(new SearchQuery.DisMax(queries, words.tieBreaker(), 1));
  }

  /** Converts the result of a parser whose operands this builder has made. */
  SearchQuery convertQuery(Query parsed) {
    return convertQuery(parsed, 0);
  }

  private SearchQuery convertQuery(Query parsed, int depth) {
    if (depth > QueryParser.MAX_DEPTH) {
      throw ErrorType.INVALID_QUERY.createException(
          "the operators of a query string may nest at most %d levels deep", QueryParser.MAX_DEPTH);
    }
    return switch (parsed) {
      case Operand operand -> operand.query;
      case MatchAllDocsQuery _ -> SearchQuery.MATCH_ALL;
      case BoostQuery boosted ->
          new SearchQuery.DisMax(
              List.of(convertQuery(boosted.getQuery(), depth + 1)), 0, boosted.getBoost());
      case BooleanQuery bool when !bool.clauses().isEmpty() -> {
        Function<BooleanClause.Occur, List<SearchQuery>> converter =
            occur ->
                bool.clauses().stream()
                    .filter(clause -> clause.occur() == occur)
                    .map(clause -> convertQuery(clause.query(), depth + 1))
                    .toList();
        yield new SearchQuery.Bool(
            converter.apply(BooleanClause.Occur.MUST),
            List.of(),
            converter.apply(BooleanClause.Occur.SHOULD),
            converter.apply(BooleanClause.Occur.MUST_NOT),
            depth == 0 ? options.minimumShouldMatch() : null,
            1);
      }
      default -> new SearchQuery.MatchNone(1);
    };
  }
}
