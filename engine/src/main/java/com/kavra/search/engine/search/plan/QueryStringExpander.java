package com.kavra.search.engine.search.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.model.query.QueryParser.checkSearchable;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.kavra.search.engine.analysis.PatternNormalizer;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.RequestStrings;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.query.BoostedField;
import com.kavra.search.model.query.MultiMatchType;
import com.kavra.search.model.query.Scalar;
import com.kavra.search.model.query.SearchQuery;
import java.time.DateTimeException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.queryparser.charstream.CharStream;
import org.apache.lucene.queryparser.classic.ParseException;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.apache.lucene.queryparser.classic.Token;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one {@code query_string} query. Lucene parses its syntax, and passes a null field name
 * for a term that names none.
 */
final class QueryStringExpander extends QueryParser {
  private static final Pattern COMPARISON = Pattern.compile("([<>])(=?)(.+)");

  /** An escape sequence, whose group has the length of its value. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u...)?(.)", Pattern.DOTALL);

  private static final int MAX_PATTERN_LENGTH = 1000;

  private final SearchQuery.QueryString query;

  private final OperandBuilder operands;
  private final Map<FieldMapping, Float> defaultFields;

  /** Precedes the tokens that {@link #splitTerms} has not read. */
  private Token splitToken = token;

  /** The query of several adjacent terms that the parser is about to add. */
  private @Nullable BooleanQuery joinedTerms;

  QueryStringExpander(SearchQuery.QueryString query, Mapping mapping, TextQueryCompiler texts) {
    super(null, null);

    this.query = query;
    operands = new OperandBuilder(query.words(), query.quoteFieldSuffix(), mapping, texts);
    defaultFields = operands.resolveFields(query.words().fields());
  }

  QueryPlan compileText(QueryCompiler compiler, Boost boost) {
    return OperandBuilder.compileQuery(
        parseText(), query.words().options().minimumShouldMatch(), compiler, boost);
  }

  private Query parseText() {
    SearchQuery.MultiMatch words = query.words();
    setDefaultOperator(QueryParser.Operator.valueOf(words.options().operator().name()));
    setPhraseSlop(words.slop());

    try {
      return words.text().isBlank()
          ? OperandBuilder.wrapQuery(new SearchQuery.MatchNone(1))
          : parse(words.text());
    } catch (ParseException | IllegalArgumentException e) {
      throw ErrorType.INVALID_QUERY.createException(
          "Failed to parse query [%.200s]: %.200s",
          words.text(),
          String.valueOf(Throwables.getRootCause(e).getMessage()).lines().findFirst().orElse(""));
    }
  }

  @Override
  public void ReInit(CharStream stream) {
    super.ReInit(stream);
    splitToken = token;
  }

  @Override
  protected @Nullable Query getFieldQuery(
      @Nullable String fieldName, String text, boolean isQuoted) {
    Matcher comparison = COMPARISON.matcher(text);
    if ((fieldName != null || !query.hasFieldList()) && comparison.matches()) {
      boolean isLower = comparison.group(1).equals(">");
      boolean isInclusive = !comparison.group(2).isEmpty();
      return getRangeQuery(
          fieldName,
          isLower ? comparison.group(3) : null,
          isLower ? null : comparison.group(3),
          isInclusive,
          isInclusive);
    }
    MultiMatchType type = query.words().type();
    boolean isPhrase = type == MultiMatchType.PHRASE || type == MultiMatchType.PHRASE_PREFIX;
    Query match = matchText(fieldName, text, /* isQuoted= */ false, isPhrase ? getPhraseSlop() : 0);
    if (match instanceof BooleanQuery words && text.contains(" ") && splitTerms(text).size() > 1) {
      joinedTerms = words;
    }
    return match;
  }

  /** Adjacent terms are analyzed together, but {@code minimum_should_match} counts each word. */
  @Override
  protected void addClause(
      List<BooleanClause> clauses, int conjunction, int modifiers, @Nullable Query clause) {
    if (joinedTerms != null && clause == joinedTerms) {
      clauses.addAll(joinedTerms.clauses());
    } else {
      super.addClause(clauses, conjunction, modifiers, clause);
    }
    joinedTerms = null;
  }

  @Override
  protected @Nullable Query getFieldQuery(@Nullable String fieldName, String text, int slop) {
    return matchText(fieldName, text, /* isQuoted= */ true, slop);
  }

  @Override
  protected Query getRangeQuery(
      @Nullable String fieldName,
      @Nullable String lower,
      @Nullable String upper,
      boolean includeLower,
      boolean includeUpper) {
    return operands.matchAnyField(
        Maps.filterKeys(
            resolveFields(fieldName),
            mapped ->
                !query.words().options().lenient()
                    || (mapped.isSearchable() && acceptsBounds(mapped, lower, upper))),
        (name, normalizer, boost) ->
            new SearchQuery.Range(
                name,
                lower == null ? null : new Scalar.Text(normalizer.normalizeTerm(lower)),
                includeLower,
                upper == null ? null : new Scalar.Text(normalizer.normalizeTerm(upper)),
                includeUpper,
                null,
                boost));
  }

  @Override
  protected @Nullable Query getPrefixQuery(@Nullable String fieldName, String text) {
    return operands.matchPrefix(resolveFields(fieldName), text, query.analyzesWildcards());
  }

  @Override
  protected Query getWildcardQuery(@Nullable String fieldName, String text) {
    checkArgument(
        text.length() <= MAX_PATTERN_LENGTH,
        "a wildcard pattern may have at most %s characters",
        MAX_PATTERN_LENGTH);
    if (!text.equals("*")) {
      return operands.matchPattern(
          resolveFields(fieldName),
          (name, normalizer, boost) ->
              new SearchQuery.Wildcard(
                  name, new PatternNormalizer(normalizer).normalizeWildcard(text), false, boost));
    }
    List<BoostedField> patterns = query.words().fields();
    if (fieldName == null
        && query.hasFieldList()
        && !patterns.equals(List.of(new BoostedField("*", 1)))) {
      return operands.matchAnyField(
          defaultFields, (name, _, boost) -> new SearchQuery.Exists(name, boost));
    }
    String pattern = requireNonNullElse(fieldName, patterns.getFirst().pattern());
    return OperandBuilder.wrapQuery(
        pattern.equals("*") ? SearchQuery.MATCH_ALL : new SearchQuery.Exists(pattern, 1));
  }

  @Override
  protected Query getRegexpQuery(@Nullable String fieldName, String text) {
    return operands.matchPattern(
        resolveFields(fieldName),
        (name, normalizer, boost) ->
            new SearchQuery.Regexp(
                name,
                new PatternNormalizer(normalizer).normalizeRegexp(text, true),
                true,
                false,
                boost));
  }

  @Override
  protected float getFuzzyDistance(Token fuzzyToken, String text) {
    return fuzzyToken.image.length() == 1
        ? query.fuzziness().getMaxEdits(text)
        : super.getFuzzyDistance(fuzzyToken, text);
  }

  @Override
  protected Query getFuzzyQuery(@Nullable String fieldName, String text, float distance) {
    return operands.matchFuzzy(
        resolveFields(fieldName),
        text,
        query.fuzziness().withMaxEdits(Math.min((int) distance, 2)));
  }

  private @Nullable Query matchText(
      @Nullable String fieldName, String text, boolean isQuoted, int slop) {
    // Lucene's syntax has Unicode escapes of its own.
    RequestStrings.checkSurrogates("query", text);
    return switch (fieldName) {
      case "_exists_" ->
          OperandBuilder.wrapQuery(new SearchQuery.Exists(checkSearchable("exists", text), 1));
      case "_id" ->
          OperandBuilder.wrapQuery(
              new SearchQuery.Ids(
                  isQuoted || !text.contains(" ") ? List.of(text) : splitTerms(text), 1));
      case null, default ->
          isQuoted
              ? operands.matchPhrase(
                  resolveFields(fieldName), text, query.words().tieBreaker(), slop)
              : operands.matchText(resolveFields(fieldName), text, query.words().type(), slop);
    };
  }

  /**
   * Returns the terms that the parser has just joined into {@code text}. An escaped space is part
   * of its term.
   */
  private List<String> splitTerms(String text) {
    Deque<String> escapedTerms = new ArrayDeque<>();
    while (!splitToken.equals(token)) {
      splitToken = splitToken.next;
      if (splitToken.kind == TERM) {
        escapedTerms.push(splitToken.image);
      }
    }
    Deque<String> terms = new ArrayDeque<>();
    for (int end = text.length(); end > 0; end -= terms.getFirst().length() + 1) {
      int length = ESCAPE.matcher(escapedTerms.pop()).replaceAll("$1").length();
      // The parser has appended the other terms to the token of the first.
      terms.addFirst(text.substring(Math.max(0, end - length), end));
    }
    return List.copyOf(terms);
  }

  private Map<FieldMapping, Float> resolveFields(@Nullable String fieldName) {
    checkArgument(!"_id".equals(fieldName), "field [_id] supports only whole values");
    return fieldName == null
        ? defaultFields
        : operands.resolveFields(
            List.of(new BoostedField(checkSearchable("query_string", fieldName), 1)));
  }

  private static boolean acceptsBounds(
      FieldMapping mapped, @Nullable String lower, @Nullable String upper) {
    try {
      if (mapped.type().isNumeric()) {
        mapped.encodeRange(lower, true, upper, true, 0);
        return true;
      }
      return FieldPatterns.hasTerms(mapped);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      return false;
    }
  }
}
