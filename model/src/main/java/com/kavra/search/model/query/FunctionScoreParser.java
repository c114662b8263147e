package com.kavra.search.model.query;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.util.Objects.requireNonNullElse;

import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.ScoreFunction.BoostMode;
import com.kavra.search.model.query.ScoreFunction.FieldValueFactor;
import com.kavra.search.model.query.ScoreFunction.Modifier;
import com.kavra.search.model.query.ScoreFunction.ScoreMode;
import com.kavra.search.model.script.ScriptRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses {@code function_score}, and the queries that are special cases of it. */
final class FunctionScoreParser {
  private static final int MAX_FUNCTION_COUNT = 128;

  private final JsonCursor cursor;
  private final QueryParser queryParser;

  FunctionScoreParser(JsonCursor cursor, QueryParser queryParser) {
    this.cursor = cursor;
    this.queryParser = queryParser;
  }

  SearchQuery readFunctionScore() {
    SearchQuery query = SearchQuery.MATCH_ALL;
    List<ScoreFunction> functions = List.of();
    Float weight = null;
    ScoreFunction factor = null;
    ScoreMode scoreMode = ScoreMode.MULTIPLY;
    BoostMode boostMode = BoostMode.MULTIPLY;
    float maxBoost = Float.MAX_VALUE;
    Float minScore = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "query" -> query = queryParser.readQuery();
        case "functions" -> functions = cursor.readArray(this::readFunction);
        case "weight" -> weight = QueryParser.readNonNegativeFloat(cursor);
        case "field_value_factor", "gauss", "exp", "linear", "random_score", "script_score" ->
            factor = readFactor(key, factor);
        case "score_mode" -> scoreMode = cursor.readEnum(ScoreMode.values());
        case "boost_mode" -> boostMode = cursor.readEnum(BoostMode.values());
        case "max_boost" -> maxBoost = QueryParser.readNonNegativeFloat(cursor);
        case "min_score" -> minScore = cursor.readFloat();
        default -> boost = queryParser.readCommonOption("function_score", key, boost);
      }
    }
    if (weight != null || factor != null) {
      if (!functions.isEmpty()) {
        throw createError("[function_score] may have either [functions] or a single function");
      }
      functions = List.of(createFunction(null, weight, factor));
    }
    if (functions.size() > MAX_FUNCTION_COUNT) {
      throw createError(
          "[functions] may have at most %d entries, got %d", MAX_FUNCTION_COUNT, functions.size());
    }
    if (functions.size() == 1
        && requireNonNullElse(functions.getFirst().filter(), SearchQuery.MATCH_ALL)
            instanceof SearchQuery.MatchAll) {
      // There is nothing to combine, and an average would cancel the weight.
      scoreMode = ScoreMode.MULTIPLY;
    }
    return new SearchQuery.FunctionScore(
        query,
        functions,
        scoreMode,
        boostMode,
        maxBoost,
        minScore,
        /* boostsResult= */ false,
        boost);
  }

  SearchQuery readScriptScore() {
    SearchQuery query = null;
    ScriptRequest script = null;
    Float minScore = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "query" -> query = queryParser.readQuery();
        case "script" -> script = ScriptRequest.read(cursor);
        case "min_score" -> minScore = cursor.readFloat();
        default -> boost = queryParser.readCommonOption("script_score", key, boost);
      }
    }
    DocumentFunction function =
        new DocumentFunction.ScriptScore(require(script, "script_score", "script"));
    return SearchQuery.FunctionScore.replaceScore(
        require(query, "script_score", "query"),
        new ScoreFunction(null, 1, null, function),
        minScore,
        boost);
  }

  SearchQuery readBoosting() {
    SearchQuery positive = null;
    SearchQuery negative = null;
    Float negativeBoost = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "positive" -> positive = queryParser.readQuery();
        case "negative" -> negative = queryParser.readQuery();
        case "negative_boost" -> negativeBoost = QueryParser.readNonNegativeFloat(cursor);
        default -> boost = queryParser.readCommonOption("boosting", key, boost);
      }
    }
    ScoreFunction demotion =
        new ScoreFunction(
            require(negative, "boosting", "negative"),
            require(negativeBoost, "boosting", "negative_boost"),
            null);
    return new SearchQuery.FunctionScore(
        require(positive, "boosting", "positive"),
        List.of(demotion),
        ScoreMode.MULTIPLY,
        BoostMode.MULTIPLY,
        Float.MAX_VALUE,
        null,
        /* boostsResult= */ true,
        boost);
  }

  SearchQuery readRankFeature() {
    String field = null;
    FeatureFunction function = null;
    float boost = 1;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> field = cursor.readString();
        case "saturation", "sigmoid", "log", "linear" -> {
          if (function != null) {
            throw createError("[rank_feature] has [%s] and another function", key);
          }
          function = FeatureFunction.read(cursor, key);
        }
        default -> boost = queryParser.readCommonOption("rank_feature", key, boost);
      }
    }
    function =
        requireNonNullElse(function, FeatureFunction.createSaturation())
            .withField(require(field, "rank_feature", "field"), false);
    return new SearchQuery.FunctionScore(
        new SearchQuery.Exists(function.field(), 1),
        List.of(new ScoreFunction(null, 1, function)),
        ScoreMode.MULTIPLY,
        BoostMode.MULTIPLY,
        Float.MAX_VALUE,
        null,
        /* boostsResult= */ false,
        boost);
  }

  private ScoreFunction readFunction() {
    SearchQuery filter = null;
    Float weight = null;
    ScoreFunction factor = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "filter" -> filter = readFilter();
        case "weight" -> weight = QueryParser.readNonNegativeFloat(cursor);
        case "field_value_factor", "gauss", "exp", "linear", "random_score", "script_score" ->
            factor = readFactor(key, factor);
        default -> throw rejectField("functions", key);
      }
    }
    if (weight == null && factor == null) {
      throw createError("each entry of [functions] requires [weight] or a function");
    }
    return createFunction(filter, weight, factor);
  }

  private static ScoreFunction createFunction(
      @Nullable SearchQuery filter, @Nullable Float weight, @Nullable ScoreFunction factor) {
    return new ScoreFunction(
        filter,
        weight == null ? 1 : weight,
        factor == null ? null : factor.valueFunction(),
        factor == null ? null : factor.documentFunction());
  }

  /** Reads a function, without the filter and the weight beside it. */
  private ScoreFunction readFactor(String name, @Nullable ScoreFunction previous) {
    if (previous != null) {
      throw createError("[%s] is beside another function; give each an entry of [functions]", name);
    }
    return switch (name) {
      case "random_score" ->
          new ScoreFunction(null, 1, null, DocumentFunction.RandomScore.read(cursor));
      case "script_score" ->
          new ScoreFunction(null, 1, null, DocumentFunction.ScriptScore.read(cursor));
      case "field_value_factor" -> new ScoreFunction(null, 1, readFieldValueFactor());
      default -> new ScoreFunction(null, 1, DecayFunction.read(cursor, name));
    };
  }

  private FieldValueFactor readFieldValueFactor() {
    String field = null;
    float factor = 1;
    Modifier modifier = Modifier.NONE;
    Double missing = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "field" -> field = cursor.readString();
        case "factor" -> factor = cursor.readFloat();
        case "modifier" ->
            modifier = cursor.isNull() ? modifier : cursor.readEnum(Modifier.values());
        case "missing" -> missing = cursor.readDouble();
        default -> throw rejectField("field_value_factor", key);
      }
    }
    return new FieldValueFactor(
        require(field, "field_value_factor", "field"), factor, modifier, missing);
  }

  /** Searchkick sends the filter of a function in an array. */
  private SearchQuery readFilter() {
    List<SearchQuery> filters = cursor.readList(queryParser::readQuery);
    return filters.size() == 1
        ? filters.getFirst()
        : new SearchQuery.Bool(List.of(), filters, List.of(), List.of(), null, 1);
  }
}
