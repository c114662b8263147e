package com.kavra.search.engine.search.plan;

import com.google.common.collect.Maps;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Operator;
import com.kavra.search.model.query.QueryOperator;
import com.kavra.search.model.query.SearchQuery;
import java.util.Map;
import org.apache.lucene.queryparser.simple.SimpleQueryParser;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Compiles one {@code simple_query_string} query. Lucene parses its syntax. */
final class SimpleQueryExpander extends SimpleQueryParser {
  private final SearchQuery.SimpleQueryString query;
  private final OperandBuilder operands;
  private final Map<FieldMapping, Float> fields;

  SimpleQueryExpander(
      SearchQuery.SimpleQueryString query, Mapping mapping, TextQueryCompiler texts) {
    super(null, Map.of(), query.operators().stream().mapToInt(SimpleQueryExpander::getFlag).sum());
    this.query = query;
    operands = new OperandBuilder(query.words(), query.quoteFieldSuffix(), mapping, texts);
    fields = operands.resolveFields(query.words().fields());
  }

  QueryPlan compileText(QueryCompiler compiler, Boost boost) {
    setDefaultOperator(
        query.words().options().operator() == Operator.AND
            ? BooleanClause.Occur.MUST
            : BooleanClause.Occur.SHOULD);
    Query parsed = parse(query.words().text());
    // As in OpenSearch, minimum_should_match does not count the parts of a word in a boosted field.
    return OperandBuilder.compileQuery(
        parsed,
        parsed instanceof BoostQuery ? null : query.words().options().minimumShouldMatch(),
        compiler,
        boost);
  }

  @Override
  protected @Nullable Query newDefaultQuery(String text) {
    return operands.matchText(fields, text, MultiMatchType.MOST_FIELDS, 0);
  }

  @Override
  protected @Nullable Query newPhraseQuery(String text, int slop) {
    return operands.matchPhrase(fields, text, /* tieBreaker= */ 0, slop);
  }

  @Override
  protected Query newPrefixQuery(String text) {
    Query prefix =
        operands.matchPrefix(
            query.analyzesWildcards() ? Maps.filterKeys(fields, FieldPatterns::hasTerms) : fields,
            text,
            query.analyzesWildcards());
    // Unlike a word without tokens, such a prefix is a condition that nothing meets.
    return prefix != null ? prefix : OperandBuilder.wrapQuery(new SearchQuery.MatchNone(1));
  }

  @Override
  protected Query newFuzzyQuery(String text, int maxEdits) {
    return operands.matchFuzzy(fields, text, query.fuzziness().withMaxEdits(maxEdits));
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
