package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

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
  private static final int MAX_EXPANSIONS = QueryParser.MAX_CLAUSE_COUNT;
  private static final int NEVER = Integer.MAX_VALUE;
  private static final Pattern AUTO_FUZZINESS = Pattern.compile("AUTO:(\\d{1,9}),(\\d{1,9})");
  private static final List<BoostedField> ALL_FIELDS = List.of(new BoostedField("*", 1));

  /** The options that only some query types have, with those types. */
  private static final Map<String, Set<String>> TYPES_BY_OPTION =
      Map.ofEntries(
          Map.entry("fields", Set.of("multi_match")),
          Map.entry("type", Set.of("multi_match")),
          Map.entry("tie_breaker", Set.of("multi_match")),
          Map.entry("slop", Set.of("multi_match", "match_phrase", "match_phrase_prefix")),
          Map.entry("max_expansions", Set.of("multi_match", "match", "match_phrase_prefix")),
          Map.entry("operator", Set.of("multi_match", "match")),
          Map.entry("minimum_should_match", Set.of("multi_match", "match")),
          Map.entry("fuzziness", Set.of("multi_match", "match")),
          Map.entry("prefix_length", Set.of("multi_match", "match")),
          Map.entry("fuzzy_transpositions", Set.of("multi_match", "match")),
          Map.entry("lenient", Set.of("multi_match", "match")),
          Map.entry("auto_generate_synonyms_phrase_query", Set.of("multi_match", "match")));

  private final JsonCursor cursor;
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
  private int maxExpansions = MatchOptions.DEFAULT_MAX_EXPANSIONS;
  private boolean transpositions = true;
  private boolean synonymPhrases = true;
  private boolean zeroTermsMatchAll;
  private float boost = 1;

  TextQueryParser(JsonCursor cursor, String type) {
    this.cursor = cursor;
    this.type = type;
  }

  /** Reads a {@code match}, {@code match_phrase} or {@code match_phrase_prefix} query. */
  SearchQuery readSingleFieldQuery() {
    String field = QueryParser.enterField(cursor, type);
    if (cursor.isObject()) {
      readOptions();
    } else {
      text = cursor.readString();
    }
    QueryParser.leaveField(cursor, type, field);
    String query = require(text, type, "query");
    return switch (type) {
      case "match_phrase" ->
          new SearchQuery.MatchPhrase(field, query, analyzer, slop, zeroTermsMatchAll, boost);
      case "match_phrase_prefix" ->
          new SearchQuery.MatchPhrasePrefix(
              field, query, analyzer, slop, maxExpansions, zeroTermsMatchAll, boost);
      default -> new SearchQuery.Match(field, query, buildOptions(false), boost);
    };
  }

  SearchQuery readMultiMatch() {
    readOptions();
    boolean isMostFields = multiMatchType == MultiMatchType.MOST_FIELDS;
    if (fuzziness != null && multiMatchType != MultiMatchType.BEST_FIELDS && !isMostFields) {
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
      Set<String> types = TYPES_BY_OPTION.get(key);
      if (types != null && !types.contains(type)) {
        throw rejectField(type, key);
      }
      switch (key) {
        case "query" -> text = cursor.readString();
        case "fields" -> fields = cursor.readList(this::readBoostedField);
        case "type" -> multiMatchType = cursor.readEnum(MultiMatchType.values());
        case "tie_breaker" -> tieBreaker = QueryParser.readTieBreaker(cursor);
        case "analyzer" -> analyzer = cursor.readString();
        case "operator" -> operator = cursor.readEnum(Operator.values());
        case "minimum_should_match" ->
            minimumShouldMatch = MinimumShouldMatch.parse(cursor.readString());
        case "fuzziness" -> fuzziness = cursor.readString();
        case "prefix_length" -> prefixLength = cursor.readInt(0, Integer.MAX_VALUE);
        case "fuzzy_transpositions" -> transpositions = cursor.readBoolean();
        case "max_expansions" -> maxExpansions = cursor.readInt(1, MAX_EXPANSIONS);
        case "slop" -> slop = cursor.readInt(0, Integer.MAX_VALUE);
        case "lenient" -> lenient = cursor.readBoolean();
        case "zero_terms_query" -> zeroTermsMatchAll = cursor.readChoice("none", "all");
        case "auto_generate_synonyms_phrase_query" -> synonymPhrases = cursor.readBoolean();
        default -> boost = QueryParser.readBoost(cursor, type, key);
      }
    }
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
        maxExpansions,
        lenient == null ? lenientByDefault : lenient,
        zeroTermsMatchAll,
        synonymPhrases);
  }

  private Fuzziness parseFuzziness(String value) {
    String normalized = value.toUpperCase(Locale.ROOT);
    return switch (normalized) {
      case "AUTO" -> new Fuzziness(3, 6, prefixLength, transpositions);
      case "0" -> new Fuzziness(NEVER, NEVER, prefixLength, transpositions);
      case "1" -> new Fuzziness(0, NEVER, prefixLength, transpositions);
      case "2" -> new Fuzziness(0, 0, prefixLength, transpositions);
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
