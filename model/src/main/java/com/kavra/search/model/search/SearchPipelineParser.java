package com.kavra.search.model.search;

import static com.kavra.search.model.codec.JsonCursor.rejectField;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.query.HybridClause;
import com.kavra.search.model.search.ScoreFusion.Bound;
import com.kavra.search.model.search.ScoreFusion.BoundMode;
import com.kavra.search.model.search.ScoreFusion.Combination;
import com.kavra.search.model.search.ScoreFusion.Normalization;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Parses a search pipeline, whose only effect is the fusion of a {@code hybrid} query. */
public final class SearchPipelineParser {
  private static final String NORMALIZATION_PROCESSOR = "normalization-processor";
  private static final String RANKER_PROCESSOR = "score-ranker-processor";
  private static final String EXPLANATION_PROCESSOR = "hybrid_score_explanation";
  private static final int MAX_RANK_CONSTANT = 10_000;
  private static final float MAX_BOUND = 10_000;
  private static final float WEIGHT_SUM_TOLERANCE = 0.01f;

  private final JsonCursor cursor;
  private boolean hasFusion;
  private Normalization normalization = ScoreFusion.DEFAULT.normalization();
  private Combination combination = ScoreFusion.DEFAULT.combination();
  private List<Float> weights = List.of();
  private List<Bound> lowerBounds = List.of();
  private List<Bound> upperBounds = List.of();
  private int rankConstant = ScoreFusion.DEFAULT_RANK_CONSTANT;

  private SearchPipelineParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  /** Reads the pipeline on which {@code cursor} stands, or throws a 400. */
  public static ScoreFusion readPipeline(JsonCursor cursor) {
    SearchPipelineParser parser = new SearchPipelineParser(cursor);
    parser.visitFields(
        key -> {
          switch (key) {
            case "description" -> cursor.readString();
            case "version" -> cursor.readLong();
            case "request_processors", "phase_results_processors", "response_processors" ->
                cursor.visitList(() -> parser.visitFields(type -> parser.readProcessor(key, type)));
            default -> throw rejectField("search_pipeline", key);
          }
        });
    return parser.buildFusion();
  }

  private ScoreFusion buildFusion() {
    if (normalization != Normalization.MIN_MAX
        && !(lowerBounds.isEmpty() && upperBounds.isEmpty())) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[lower_bounds] and [upper_bounds] require the normalization [min_max]");
    }
    if (normalization == Normalization.Z_SCORE && combination != Combination.ARITHMETIC_MEAN) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the normalization [z_score] requires the combination [arithmetic_mean]");
    }
    double weightSum = weights.stream().mapToDouble(Float::doubleValue).sum();
    if (!weights.isEmpty() && Math.abs((float) weightSum - 1) > WEIGHT_SUM_TOLERANCE) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the sum of [weights] must be 1, got %s", weights);
    }
    return new ScoreFusion(
        normalization, combination, weights, lowerBounds, upperBounds, rankConstant);
  }

  private void readProcessor(String listName, String type) {
    // [explain] shows the fusion with or without this processor.
    if (listName.equals("response_processors") && type.equals(EXPLANATION_PROCESSOR)) {
      visitFields(key -> readCommonOption(type, key));
      return;
    }
    boolean isRanker = type.equals(RANKER_PROCESSOR);
    if (!listName.equals("phase_results_processors")
        || !(isRanker || type.equals(NORMALIZATION_PROCESSOR))) {
      throw JsonCursor.createError("unknown or unsupported processor [%s] in [%s]", type, listName);
    }
    if (hasFusion) {
      throw JsonCursor.createError("[%s] may have only one processor", listName);
    }
    hasFusion = true;
    if (isRanker) {
      normalization = Normalization.RRF;
      combination = Combination.RRF;
    }
    visitFields(
        key -> {
          if (key.equals("combination")) {
            visitFields(option -> readCombinationOption(option, isRanker));
          } else if (key.equals("normalization") && !isRanker) {
            visitFields(this::readNormalizationOption);
          } else {
            readCommonOption(type, key);
          }
        });
  }

  private void readCommonOption(String type, String key) {
    switch (key) {
      case "tag", "description" -> cursor.readString();
      case "ignore_failure" -> cursor.readBoolean();
      default -> throw rejectField(type, key);
    }
  }

  private void readNormalizationOption(String key) {
    switch (key) {
      case "technique" -> normalization = cursor.readEnum(Normalization.values());
      case "parameters" ->
          visitFields(
              name -> {
                switch (name) {
                  case "lower_bounds" ->
                      lowerBounds = readList(name, () -> readBound("min_score", 0));
                  case "upper_bounds" ->
                      upperBounds = readList(name, () -> readBound("max_score", 1));
                  case "rank_constant" -> rankConstant = cursor.readInt(1, MAX_RANK_CONSTANT);
                  default -> throw rejectField("parameters", name);
                }
              });
      default -> throw rejectField("normalization", key);
    }
  }

  private void readCombinationOption(String key, boolean isRanker) {
    if (key.equals("technique")) {
      combination =
          cursor.readEnum(
              isRanker
                  ? new Combination[] {Combination.RRF}
                  : new Combination[] {
                    Combination.ARITHMETIC_MEAN,
                    Combination.GEOMETRIC_MEAN,
                    Combination.HARMONIC_MEAN
                  });
    } else if (key.equals("rank_constant") && isRanker) {
      rankConstant = cursor.readInt(1, MAX_RANK_CONSTANT);
    } else if (key.equals("parameters")) {
      visitFields(
          name -> {
            if (!name.equals("weights")) {
              throw rejectField("parameters", name);
            }
            weights = readList(name, () -> readFloat(0, 1));
          });
    } else {
      throw rejectField("combination", key);
    }
  }

  private Bound readBound(String scoreKey, float defaultScore) {
    BoundMode mode = BoundMode.APPLY;
    float score = defaultScore;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (key.equals("mode")) {
        mode = cursor.readEnum(BoundMode.values());
      } else if (key.equals(scoreKey)) {
        score = readFloat(-MAX_BOUND, MAX_BOUND);
      } else {
        throw rejectField("bounds", key);
      }
    }
    return new Bound(mode, score);
  }

  private float readFloat(float minimum, float maximum) {
    float value = cursor.readFloat();
    if (value < minimum || value > maximum) {
      throw cursor.rejectValue("from %s to %s".formatted(minimum, maximum));
    }
    return value;
  }

  /** Reads one element for each query of a {@code hybrid} query. */
  private <T> List<T> readList(String name, Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    cursor.visitList(
        () -> {
          if (elements.size() == HybridClause.MAX_QUERY_COUNT) {
            throw JsonCursor.createError(
                "[%s] may have at most %d entries", name, HybridClause.MAX_QUERY_COUNT);
          }
          elements.add(elementReader.get());
        });
    return elements;
  }

  private void visitFields(Consumer<String> valueReader) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      valueReader.accept(key);
    }
  }
}
