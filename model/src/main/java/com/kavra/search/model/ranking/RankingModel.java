package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;
import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.codec.JsonCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/** A trained model, with its own copy of the feature set. */
public final class RankingModel implements RankingDefinition {
  private final FeatureSet featureSet;
  private final Ranker ranker;
  private final Map<Integer, Normalizer> normalizersByFeature;

  private record Normalizer(float offset, float scale) {}

  private RankingModel(
      FeatureSet featureSet, Ranker ranker, Map<Integer, Normalizer> normalizersByFeature) {
    this.featureSet = featureSet;
    this.ranker = ranker;
    this.normalizersByFeature = normalizersByFeature;
  }

  /** Parses an object with {@code type} and {@code definition}, or throws a 400. */
  static RankingModel parse(byte[] json, FeatureSet set) {
    if (set.features().isEmpty()) {
      throw createError("the feature set [%s] of a model must have a feature", set.name());
    }
    return JsonCursor.parsePage(
        json,
        cursor -> {
          String type = null;
          byte[] definition = null;
          Map<Integer, Normalizer> normalizers = new TreeMap<>();
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            switch (key) {
              case "type" -> type = cursor.readString();
              case "definition" ->
                  definition =
                      cursor.getToken().isStructStart()
                          ? RankingFile.copyValue(cursor)
                          : cursor.readString().getBytes(UTF_8);
              case "feature_normalizers" -> {
                for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
                  normalizers.put(set.getIndex(name), readNormalizer(cursor));
                }
              }
              default -> throw rejectField("model", key);
            }
          }
          return new RankingModel(
              set,
              parseRanker(
                  require(type, "model", "type"), require(definition, "model", "definition"), set),
              normalizers);
        });
  }

  /**
   * Returns the finite score of each of {@code count} documents.
   *
   * @param columns by feature, its value in each document, or NaN; they are overwritten
   * @param preemptionPoll runs between steps, and may throw
   */
  public float[] predictScores(float[][] columns, int count, Runnable preemptionPoll) {
    if (ranker.readsMissingAsZero()) {
      for (float[] column : columns) {
        for (int i = 0; i < count; i++) {
          column[i] = Float.isNaN(column[i]) ? 0 : column[i];
        }
      }
    }
    normalizersByFeature.forEach(
        (feature, normalizer) -> {
          float[] column = columns[feature];
          for (int i = 0; i < count; i++) {
            column[i] = (column[i] - normalizer.offset) / normalizer.scale;
          }
        });
    float[] scores = ranker.predictScores(columns, count, preemptionPoll);
    for (float score : scores) {
      if (!Float.isFinite(score)) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "the model must produce a finite score, got [%s]", score);
      }
    }
    return scores;
  }

  @Override
  public FeatureSet getFeatureSet() {
    return featureSet;
  }

  @Override
  public long estimateMemoryBytes() {
    return featureSet.estimateMemoryBytes() + ranker.estimateMemoryBytes();
  }

  private static Ranker parseRanker(String type, byte[] definition, FeatureSet set) {
    BiFunction<JsonCursor, FeatureSet, Ranker> reader =
        switch (type) {
          case "model/linear" -> LinearRanker::read;
          case "model/xgboost+json" -> XgboostDumpParser::readModel;
          case "model/xgboost+json+raw" -> XgboostModelParser::readModel;
          default ->
              throw createError(
                  "[type] of a model must be [model/linear], [model/xgboost+json] or [model/xgboost+json+raw], got [%.100s]",
                  type);
        };
    return JsonCursor.parsePage(definition, cursor -> reader.apply(cursor, set));
  }

  private static Normalizer readNormalizer(JsonCursor cursor) {
    String type = cursor.firstField();
    List<String> keys =
        switch (type) {
          case "standard" -> List.of("mean", "standard_deviation");
          case "min_max" -> List.of("minimum", "maximum");
          case null, default ->
              throw createError("a feature normalizer must be [standard] or [min_max]");
        };
    Map<String, Float> values = new HashMap<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!keys.contains(key)) {
        throw rejectField(type, key);
      }
      values.put(key, cursor.readFloat());
    }
    float offset = require(values.get(keys.getFirst()), type, keys.getFirst());
    float scale =
        require(values.get(keys.getLast()), type, keys.getLast())
            - (type.equals("min_max") ? offset : 0);
    if (scale <= 0 || cursor.nextField() != null) {
      throw createError(
          "a feature needs one normalizer with a positive [standard_deviation], or a [maximum] above its [minimum]");
    }
    return new Normalizer(offset, scale);
  }
}
