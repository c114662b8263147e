package com.kavra.search.model.search;

import com.google.common.math.StatsAccumulator;
import com.kavra.search.model.ErrorType;
import java.util.List;

/**
 * Turns the scores of the queries of a {@code hybrid} query into one, by the formulas of
 * OpenSearch.
 *
 * @param weights empty, or one for each query; likewise the bounds
 * @param rankConstant what {@link Normalization#RRF} adds to a rank
 */
public record ScoreFusion(
    Normalization normalization,
    Combination combination,
    List<Float> weights,
    List<Bound> lowerBounds,
    List<Bound> upperBounds,
    int rankConstant) {
  static final int DEFAULT_RANK_CONSTANT = 60;

  /** The fusion of a search without a pipeline. */
  public static final ScoreFusion DEFAULT =
      new ScoreFusion(
          Normalization.MIN_MAX,
          Combination.ARITHMETIC_MEAN,
          List.of(),
          List.of(),
          List.of(),
          DEFAULT_RANK_CONSTANT);

  /** Keeps the last hit of a ranking ahead of the documents that it lacks, which score 0. */
  private static final float MIN_NORMALIZED_SCORE = 0.001f;

  private static final Bound NO_BOUND = new Bound(BoundMode.IGNORE, 0);

  /** How the scores of one ranking are scaled. */
  public enum Normalization {
    MIN_MAX,
    L2,
    Z_SCORE,
    RRF
  }

  /** How the scaled scores of one document are combined. {@code RRF} is their weighted sum. */
  public enum Combination {
    ARITHMETIC_MEAN,
    GEOMETRIC_MEAN,
    HARMONIC_MEAN,
    RRF
  }

  /** Whether a score beyond a bound is scaled without it, or is moved to it. */
  public enum BoundMode {
    APPLY,
    CLIP,
    IGNORE
  }

  /** A constant in place of the lowest or the highest score in {@link Normalization#MIN_MAX}. */
  public record Bound(BoundMode mode, float score) {}

  /** Throws a 400 unless the lists suit a {@code hybrid} query of {@code queryCount} queries. */
  public void checkQueryCount(int queryCount) {
    checkLength("weights", weights, queryCount);
    checkLength("lower_bounds", lowerBounds, queryCount);
    checkLength("upper_bounds", upperBounds, queryCount);
  }

  /** Scales the descending {@code scores} of the query at {@code queryIndex}. */
  public float[] normalizeScores(int queryIndex, float[] scores) {
    StatsAccumulator statistics = new StatsAccumulator();
    double squareSum = 0;
    for (float score : scores) {
      statistics.add(score);
      squareSum += (double) score * score;
    }
    float[] normalized = new float[scores.length];
    for (int rank = 0; rank < scores.length; rank++) {
      float score = scores[rank];
      normalized[rank] =
          switch (normalization) {
            case MIN_MAX -> scaleToRange(queryIndex, score, scores[scores.length - 1], scores[0]);
            case L2 -> squareSum == 0 ? 0 : (float) (score / Math.sqrt(squareSum));
            case Z_SCORE -> computeZScore(score, statistics);
            case RRF -> (float) (1.0 / (rankConstant + rank + 1));
          };
    }
    return normalized;
  }

  /** Combines the scaled scores of one document, which are 0 where a ranking lacks it. */
  public float combineScores(float[] scores) {
    boolean ignoresZero =
        combination == Combination.GEOMETRIC_MEAN || combination == Combination.HARMONIC_MEAN;
    double sum = 0;
    double weightSum = 0;
    for (int i = 0; i < scores.length; i++) {
      if (scores[i] > 0 || (scores[i] == 0 && !ignoresZero)) {
        double weight = weights.isEmpty() ? 1 : weights.get(i);
        weightSum += weight;
        sum +=
            switch (combination) {
              case ARITHMETIC_MEAN, RRF -> weight * scores[i];
              case GEOMETRIC_MEAN -> weight * StrictMath.log(scores[i]);
              case HARMONIC_MEAN -> weight / scores[i];
            };
      }
    }
    if (weightSum == 0) {
      return 0;
    }
    return (float)
        switch (combination) {
          case ARITHMETIC_MEAN -> sum / weightSum;
          case GEOMETRIC_MEAN -> StrictMath.exp(sum / weightSum);
          case HARMONIC_MEAN -> weightSum / sum;
          case RRF -> sum;
        };
  }

  private float scaleToRange(int queryIndex, float score, float lowest, float highest) {
    if (lowest == highest) {
      return 1;
    }
    Bound lower = lowerBounds.isEmpty() ? NO_BOUND : lowerBounds.get(queryIndex);
    Bound upper = upperBounds.isEmpty() ? NO_BOUND : upperBounds.get(queryIndex);
    float start =
        switch (lower.mode) {
          case APPLY -> score > lower.score ? lower.score : lowest;
          case CLIP -> highest < lower.score ? lowest : lower.score;
          case IGNORE -> lowest;
        };
    float end =
        switch (upper.mode) {
          case APPLY -> score < upper.score ? upper.score : highest;
          case CLIP -> lowest > upper.score ? highest : upper.score;
          case IGNORE -> highest;
        };
    if (score < start) {
      return MIN_NORMALIZED_SCORE;
    }
    if (score > end || start == end) {
      return 1;
    }
    return score == start ? MIN_NORMALIZED_SCORE : (score - start) / (end - start);
  }

  private static float computeZScore(float score, StatsAccumulator statistics) {
    if (statistics.min() == statistics.max()) {
      return score;
    }
    double deviationCount = (score - statistics.mean()) / statistics.sampleStandardDeviation();
    return deviationCount <= 0 ? MIN_NORMALIZED_SCORE : (float) deviationCount;
  }

  private static void checkLength(String name, List<?> values, int queryCount) {
    if (!values.isEmpty() && values.size() != queryCount) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "the search pipeline has %d [%s], but [hybrid] has %d queries",
          values.size(), name, queryCount);
    }
  }
}
