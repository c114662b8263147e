package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.kavra.search.model.codec.JsonCursor;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one query of the {@code match} family. An instance collects that query's options. */
final class TextQueryParser {

  private static final Pattern AUTO_FUZZINESS = Pattern.compile("AUTO:(\\d{1,9}),(\\d{1,9})");
  private static final Set<QueryOperator> ALL_OPERATORS = Set.of(QueryOperator.values());
  private static final List<BoostedField> ALL_FIELDS = List.of(new BoostedField("*", 1));

  private static final String COMMON_OPTIONS = "query analyzer zero_terms_query ";
  private static final String WORD_OPTIONS =
      "operator minimum_should_match fuzziness prefix_length fuzzy_transpositions max_expansions ";
  private static final String MATCH_OPTIONS =
      COMMON_OPTIONS + WORD_OPTIONS + "lenient auto_generate_synonyms_phrase_query ";

  private static final String SYNTAX_OPTIONS =
      "query analyzer fields default_operator minimum_should_match lenient analyze_wildcard quote_field_suffix"
          + " auto_generate_synonyms_phrase_query fuzzy_prefix_length fuzzy_transpositions fuzzy_max_expansions ";
  private static final Map<String, Set<String>> OPTIONS_BY_TYPE =
      Map.of(
          "match", splitNames(MATCH_OPTIONS),
          "multi_match", splitNames(MATCH_OPTIONS + "fields type tie_breaker slop"),
          "match_bool_prefix", splitNames(COMMON_OPTIONS + WORD_OPTIONS),
          "match_phrase", splitNames(COMMON_OPTIONS + "slop"),
          "match_phrase_prefix", splitNames(COMMON_OPTIONS + "slop max_expansions"),
          "fuzzy", splitNames("value fuzziness prefix_length transpositions max_expansions"),
          "simple_query_string", splitNames(SYNTAX_OPTIONS + "flags"),
          "query_string",
              splitNames(
                  SYNTAX_OPTIONS
                      + "default_field type tie_breaker phrase_slop fuzziness allow_leading_wildcard enable_position_increments escape max_determinized_states"));

  private final JsonCursor cursor;
  private final QueryParser queryParser;
  private final String type;

  private @Nullable String text;
  private @Nullable String analyzer;
  private @Nullable MinimumShouldMatch minimumShouldMatch;
  private @Nullable String fuzziness;
  private @Nullable Float tieBreaker;
  private @Nullable Boolean lenient;
  private List<BoostedField> fields = List.of();
  private MultiMatchType multiMatchType = MultiMatchType.BEST_FIELDS;
  private Operator operator = Operator.OR;
  private int slop;
  private int prefixLength;

  private boolean transpositions = true;
  private boolean synonymPhrases = true;
  private boolean zeroTermsMatchAll;
  private float boost = 1;
  private Set<QueryOperator> operators = ALL_OPERATORS;
  private boolean analyzesWildcards;
  private boolean hasFieldList;
  private String quoteFieldSuffix = "";

  TextQueryParser(JsonCursor cursor, QueryParser queryParser, String type) {
    this.queryParser = queryParser;
    this.cursor = cursor;
    this.type = type;
  }

  /** Reads a query whose body has the field as its key. */
  SearchQuery readSingleFieldQuery() {
    String field = QueryParser.enterField(cursor, type);
    if (cursor.isObject()) {
      readOptions();
    } else {
      text = cursor.readString();
    }
    QueryParser.leaveField(cursor, type, field);
    String query = require(text, type, type.equals("fuzzy") ? "value" : "query");
    return switch (type) {
      case "match_phrase" ->
          new SearchQuery.MatchPhrase(field, query, analyzer, slop, zeroTermsMatchAll, boost);
      case "match_phrase_prefix" ->
          new SearchQuery.MatchPhrasePrefix(field, query, analyzer, slop, zeroTermsMatchAll, boost);
      case "match_bool_prefix" ->
          new SearchQuery.MultiMatch(
              List.of(new BoostedField(field, 1)),
              query,
              MultiMatchType.BOOL_PREFIX,
              1,
              0,
              buildOptions(false),
              boost);
      case "fuzzy" ->
          new SearchQuery.Fuzzy(
              field, query, parseFuzziness(fuzziness == null ? "AUTO" : fuzziness), boost);
      default -> new SearchQuery.Match(field, query, buildOptions(false), boost);
    };
  }

  SearchQuery readSimpleQueryString() {
    multiMatchType = MultiMatchType.MOST_FIELDS;
    SearchQuery.MultiMatch words = readMultiMatch();
    return new SearchQuery.SimpleQueryString(
        words, operators, analyzesWildcards, quoteFieldSuffix, parseFuzziness("AUTO"), boost);
  }

  SearchQuery readQueryString() {
    SearchQuery.MultiMatch words = readMultiMatch();
    return new SearchQuery.QueryString(
        words,
        hasFieldList,
        analyzesWildcards,
        quoteFieldSuffix,
        parseFuzziness(requireNonNullElse(fuzziness, "AUTO")),
        boost);
  }

  SearchQuery.MultiMatch readMultiMatch() {
    readOptions();
    boolean isMostFields =
        multiMatchType == MultiMatchType.MOST_FIELDS
            || multiMatchType == MultiMatchType.BOOL_PREFIX;
    if (slop != 0 && type.equals("multi_match") && multiMatchType == MultiMatchType.BOOL_PREFIX) {
      throw createError("[slop] not allowed for type [bool_prefix]");
    }
    if (fuzziness != null
        && type.equals("multi_match")
        && multiMatchType != MultiMatchType.BEST_FIELDS
        && !isMostFields) {
      throw createError(
          "[fuzziness] is not allowed for [multi_match] of type [%s]",
          multiMatchType.name().toLowerCase(Locale.ROOT));
    }
    if (fields.size() > QueryParser.MAX_CLAUSE_COUNT) {
      throw createError(
          "[fields] may have at most %d entries, got %d",
          QueryParser.MAX_CLAUSE_COUNT, fields.size());
    }
    List<BoostedField> targets = fields.isEmpty() ? ALL_FIELDS : fields;
    boolean searchesAllFields = false;
    for (BoostedField target : targets) {
      searchesAllFields |= target.pattern().equals("*");
    }
    return new SearchQuery.MultiMatch(
        targets,
        require(text, type, "query"),
        multiMatchType,
        tieBreaker != null ? tieBreaker : isMostFields ? 1 : 0,
        slop,
        buildOptions(searchesAllFields),
        boost);
  }

  private void readOptions() {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!requireNonNull(OPTIONS_BY_TYPE.get(type)).contains(key)) {
        throw rejectField(type, key);
      }
      switch (key) {
        case "flags" -> operators = QueryOperator.readFlags(cursor);
        case "analyze_wildcard" -> analyzesWildcards = cursor.readBoolean();
        case "quote_field_suffix" -> quoteFieldSuffix = cursor.readString();
        case "query", "value" -> text = cursor.readString();
        case "fields" -> {
          fields = cursor.readList(this::readBoostedField);
          hasFieldList = !fields.isEmpty();
        }
        case "type" -> multiMatchType = cursor.readEnum(MultiMatchType.values());
        case "tie_breaker" -> tieBreaker = QueryParser.readTieBreaker(cursor);
        case "analyzer" -> analyzer = cursor.readString();
        case "operator", "default_operator" -> operator = cursor.readEnum(Operator.values());
        case "minimum_should_match" ->
            minimumShouldMatch = MinimumShouldMatch.parse(cursor.readString());
        case "fuzziness" -> fuzziness = cursor.readString();
        case "prefix_length", "fuzzy_prefix_length" ->
            prefixLength = cursor.readInt(0, Integer.MAX_VALUE);
        case "fuzzy_transpositions", "transpositions" -> transpositions = cursor.readBoolean();
        // A limit on each shard would make the hits depend on placement, so every expansion
        // matches.
        case "max_expansions", "fuzzy_max_expansions", "max_determinized_states" ->
            cursor.readInt(1, Integer.MAX_VALUE);
        case "default_field" -> fields = List.of(readBoostedField());
        case "allow_leading_wildcard", "enable_position_increments" -> cursor.readConstant("true");
        case "escape" -> cursor.readConstant("false");
        case "slop", "phrase_slop" -> slop = cursor.readInt(0, Integer.MAX_VALUE);
        case "lenient" -> lenient = cursor.readBoolean();
        case "zero_terms_query" -> zeroTermsMatchAll = cursor.readChoice("none", "all");
        case "auto_generate_synonyms_phrase_query" -> synonymPhrases = cursor.readBoolean();
        default -> boost = queryParser.readCommonOption(type, key, boost);
      }
    }
  }

  private static Set<String> splitNames(String names) {
    return Set.copyOf(Splitter.on(' ').omitEmptyStrings().splitToList("boost _name " + names));
  }

  private BoostedField readBoostedField() {
    String entry = cursor.readString();
    int caretIndex = entry.indexOf('^');
    if (caretIndex < 0) {
      return new BoostedField(entry, 1);
    }
    float fieldBoost;
    try {
      fieldBoost = Float.parseFloat(entry.substring(caretIndex + 1));
    } catch (NumberFormatException e) {
      fieldBoost = Float.NaN;
    }
    if (!Float.isFinite(fieldBoost) || fieldBoost < 0) {
      throw cursor.rejectValue("a field name with an optional ^boost of at least 0");
    }
    return new BoostedField(entry.substring(0, caretIndex), fieldBoost);
  }

  private MatchOptions buildOptions(boolean lenientByDefault) {
    return new MatchOptions(
        operator,
        minimumShouldMatch,
        analyzer,
        fuzziness == null ? null : parseFuzziness(fuzziness),
        lenient == null ? lenientByDefault : lenient,
        zeroTermsMatchAll,
        synonymPhrases);
  }

  private Fuzziness parseFuzziness(String value) {
    String normalized = value.toUpperCase(Locale.ROOT);
    return switch (normalized) {
      case "AUTO" -> new Fuzziness(3, 6, prefixLength, transpositions);
      case "0", "1", "2" -> parseFuzziness("AUTO").withMaxEdits(Integer.parseInt(normalized));
      default -> {
        Matcher matcher = AUTO_FUZZINESS.matcher(normalized);
        if (!matcher.matches()) {
          throw createError("[fuzziness] must be 0, 1, 2, AUTO or AUTO:low,high, got [%s]", value);
        }
        yield new Fuzziness(
            Integer.parseInt(matcher.group(1)),
            Integer.parseInt(matcher.group(2)),
            prefixLength,
            transpositions);
      }
    };
  }
}
