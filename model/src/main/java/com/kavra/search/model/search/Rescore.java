package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;

import com.google.common.math.IntMath;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.QueryParser;
import com.kavra.search.model.query.SearchQuery;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Scores the first hits of a search again, and selects the page from the new order.
 *
 * @param stages applied one after another
 * @param from the client's {@code from}; likewise {@code size}
 */
public record Rescore(List<Stage> stages, int from, int size) {
  private static final int MAX_STAGE_COUNT = 16;
  private static final int MAX_WINDOW_SIZE = 10_000;

  /** How the weighted scores of a hit that matches a stage's query are combined. */
  public enum Mode {
    TOTAL,
    MULTIPLY,
    AVG,
    MAX,
    MIN
  }

  /** Combines the scores of the first {@code windowSize} hits with those of {@code query}. */
  public record Stage(
      int windowSize, SearchQuery query, float originalWeight, float queryWeight, Mode mode) {
    /** Returns the new score; {@code queryScore} is NaN for a hit that the stage does not match. */
    public float combineScores(float originalScore, float queryScore) {
      float first = originalScore * originalWeight;
      float second = queryScore * queryWeight;
      if (Float.isNaN(second)) {
        return first;
      }
      return switch (mode) {
        case TOTAL -> first + second;
        case MULTIPLY -> first * second;
        case AVG -> (first + second) / 2;
        case MAX -> Math.max(first, second);
        case MIN -> Math.min(first, second);
      };
    }
  }

  /** Returns how many of the first hits, in their original order, decide the page. */
  int getHitCount() {
    return size == 0
        ? 0
        : stages.stream()
            .mapToInt(Stage::windowSize)
            .reduce(IntMath.saturatedAdd(from, size), Math::max);
  }

  static List<Stage> readStages(JsonCursor cursor, QueryParser queryParser) {
    List<Stage> stages = cursor.readList(() -> readStage(cursor, queryParser));
    if (stages.size() > MAX_STAGE_COUNT) {
      throw createError(
          "[rescore] may have at most %d entries, got %d", MAX_STAGE_COUNT, stages.size());
    }
    return stages;
  }

  private static Stage readStage(JsonCursor cursor, QueryParser queryParser) {
    int windowSize = SearchRequest.DEFAULT_SIZE;
    IntFunction<Stage> factory = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "window_size" -> windowSize = cursor.readInt(0, MAX_WINDOW_SIZE);
        case "query" -> factory = readQueryOptions(cursor, queryParser);
        default -> throw rejectField("rescore", key);
      }
    }
    return require(factory, "rescore", "query").apply(windowSize);
  }

  private static IntFunction<Stage> readQueryOptions(JsonCursor cursor, QueryParser queryParser) {
    var options =
        new Object() {
          @Nullable SearchQuery query;
          float originalWeight = 1;
          float queryWeight = 1;
          Mode mode = Mode.TOTAL;
        };
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "rescore_query" -> options.query = queryParser.readQuery();
        case "query_weight" -> options.originalWeight = cursor.readFloat();
        case "rescore_query_weight" -> options.queryWeight = cursor.readFloat();
        case "score_mode" -> options.mode = cursor.readEnum(Mode.values());
        default -> throw rejectField("rescore", key);
      }
    }
    SearchQuery query = require(options.query, "rescore", "rescore_query");
    return windowSize ->
        new Stage(windowSize, query, options.originalWeight, options.queryWeight, options.mode);
  }
}
