package com.kavra.search.engine.search.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.MatchOptions;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.QueryOperator;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Rewrites one {@code simple_query_string} query as other queries. Lucene parses its syntax. */
final class SimpleQueryExpander extends SimpleQueryParser {
  /**
   * Lucene's parser takes quadratic time on unbalanced parentheses, and recurses on balanced ones.
   */
  private static final int MAX_PARENTHESIS_COUNT = 256;

  private static final int MAX_TEXT_LENGTH = 10_000;

  private final SearchQuery.SimpleQueryString query;
  private final MatchOptions options;
  private final Mapping mapping;
  private final TextQueryCompiler texts;
  private final Map<FieldMapping, Float> boostsByField = new LinkedHashMap<>();
  private final ClauseCounter clauses = new ClauseCounter();

  /** Carries a query through Lucene's parser. */
  private static final class Operand extends MatchNoDocsQuery {
    private final SearchQuery query;

    Operand(SearchQuery query) {
      this.query = query;
    }
  }

  SimpleQueryExpander(
      SearchQuery.SimpleQueryString query, Mapping mapping, TextQueryCompiler texts) {
    super(null, Map.of(), query.operators().stream().mapToInt(SimpleQueryExpander::getFlag).sum());
    this.query = query;
    this.options = query.words().options();
    this.mapping = mapping;
    this.texts = texts;
  }

  SearchQuery expandText() {
    String text = query.words().text();
    if (text.length() > MAX_TEXT_LENGTH
        || CharMatcher.is('(').countIn(text) > MAX_PARENTHESIS_COUNT) {
      throw ErrorType.INVALID_QUERY.createException(
          "[simple_query_string] may have at most %d characters and %d parentheses",
          MAX_TEXT_LENGTH, MAX_PARENTHESIS_COUNT);
    }
    for (BoostedField boosted : query.words().fields()) {
      for (FieldMapping field : FieldPatterns.listFields(mapping, boosted.pattern())) {
        if (!boosted.pattern().contains("*") || ValueQueryCompiler.isSearchable(field)) {
          boostsByField.merge(field, boosted.boost(), (left, right) -> left * right);
        }
      }
    }
    setDefaultOperator(
        options.operator() == Operator.AND ? BooleanClause.Occur.MUST : BooleanClause.Occur.SHOULD);
    return convertQuery(parse(text), 0);
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    return matchText(text, MultiMatchType.MOST_FIELDS, options.operator(), 0);
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    return matchText(text, MultiMatchType.PHRASE, options.operator(), slop);
  }

  @Override
  protected @Nullable Query newPrefixQuery(String text) {
    return query.analyzesWildcards()
        ? matchText(text, MultiMatchType.BOOL_PREFIX, Operator.AND, 0)
        : matchTerm(
            text, (field, term, boost) -> new SearchQuery.Prefix(field, term, false, boost));
  }

  @Override
  protected Query newFuzzyQuery(String text, int maxEdits) {
    return matchTerm(
        text,
        (field, term, boost) ->
            new SearchQuery.Fuzzy(field, term, query.fuzziness().withMaxEdits(maxEdits), boost));
  }

  /** Returns null if no field has a term for {@code text}, so that a stop word is no condition. */
  private @Nullable Query matchText(String text, MultiMatchType type, Operator operator, int slop) {
    clauses.addClauses(Math.max(1, boostsByField.size()));
    List<BoostedField> fields = new ArrayList<>();
    boostsByField.forEach(
        (field, boost) -> {
          FieldMapping quoted =
              type == MultiMatchType.PHRASE
                  ? mapping.findField(field.name() + query.quoteFieldSuffix())
                  : null;
          FieldMapping searched = requireNonNullElse(quoted, field);
          if (!texts.getAnalyzer(searched, options).listTokens(List.of(text)).isEmpty()) {
            fields.add(new BoostedField(searched.name(), boost));
          }
        });
    MatchOptions wordOptions =
        new MatchOptions(
            operator,
            null,
            options.analyzer(),
            null,
            options.lenient(),
            false,
            options.synonymPhrases());
    return fields.isEmpty() && !boostsByField.isEmpty()
        ? null
        : new Operand(
            new SearchQuery.MultiMatch(
                fields, text, type, type == MultiMatchType.PHRASE ? 0 : 1, slop, wordOptions, 1));
  }

  private interface TermQueryFactory {
    SearchQuery createQuery(String field, String term, float boost);
  }

  private Query matchTerm(String text, TermQueryFactory factory) {
    clauses.addClauses(Math.max(1, boostsByField.size()));
    List<SearchQuery> queries = new ArrayList<>();
    boostsByField.forEach(
        (field, boost) -> {
          if (!field.type().isNumeric() || !options.lenient()) {
            queries.add(
                factory.createQuery(
                    field.name(), texts.getAnalyzer(field, options).normalizeTerm(text), boost));
          }
        });
    return new Operand(new SearchQuery.DisMax(queries, 1, 1));
  }

  private SearchQuery convertQuery(Query parsed, int depth) {
    if (depth > QueryParser.MAX_DEPTH) {
      throw ErrorType.INVALID_QUERY.createException(
          "the operators of [simple_query_string] may nest at most %d levels deep",
          QueryParser.MAX_DEPTH);
    }
    return switch (parsed) {
      case Operand operand -> operand.query;
      case MatchAllDocsQuery _ -> SearchQuery.MATCH_ALL;
      case BooleanQuery bool -> {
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

  private static int getFlag(QueryOperator operator) {
    return switch (operator) {
      case AND -> AND_OPERATOR;
      case OR -> OR_OPERATOR;
      case NOT -> NOT_OPERATOR;
      case PREFIX -> PREFIX_OPERATOR;
      case PHRASE -> PHRASE_OPERATOR;
      case PRECEDENCE -> PRECEDENCE_OPERATORS;
      case ESCAPE -> ESCAPE_OPERATOR;
      case WHITESPACE -> WHITESPACE_OPERATOR;
      case FUZZY -> FUZZY_OPERATOR;
      case NEAR -> NEAR_OPERATOR;
    };
  }
}
