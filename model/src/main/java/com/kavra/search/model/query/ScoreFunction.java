package com.kavra.search.model.query;

import org.jspecify.annotations.Nullable;

/**
 * One function of a {@code function_score} query: {@code weight} times {@code valueFunction} or
 * {@code documentFunction}, or {@code weight} alone if there is none.
 *
 * @param filter if not null, the function applies only to documents that match it
 * @param weight 1 by default; also the function's weight in {@link ScoreMode#AVG}
 */
public record ScoreFunction(
    @Nullable SearchQuery filter,
    float weight,
    @Nullable ValueFunction valueFunction,
    @Nullable DocumentFunction documentFunction) {
  public ScoreFunction(
      @Nullable SearchQuery filter, float weight, @Nullable ValueFunction valueFunction) {
    this(filter, weight, valueFunction, null);
  }

  public ScoreFunction withValueFunction(@Nullable ValueFunction function) {
    return new ScoreFunction(filter, weight, function, documentFunction);
  }

  /**
   * Computes {@code modifier(factor * value)} from the smallest value of a numeric field.
   *
   * @param missing the value of documents without one; if null, such a document fails the search
   */
  public record FieldValueFactor(
      String field, float factor, Modifier modifier, @Nullable Double missing)
      implements ValueFunction {
    @Override
    public @Nullable Double computeMissingResult() {
      return missing == null ? null : computeResult(missing);
    }

    @Override
    public double computeResult(double value) {
      return modifier.apply(value * factor);
    }
  }

  /** The function that {@link FieldValueFactor} applies. */
  public enum Modifier {
    NONE,
    LOG,
    LOG1P,
    LOG2P,
    LN,
    LN1P,
    LN2P,
    SQUARE,
    SQRT,
    RECIPROCAL;

    /** Returns this function of {@code value}. */
    public double apply(double value) {
      return switch (this) {
        case NONE -> value;
        case LOG -> Math.log10(value);
        case LOG1P -> Math.log10(value + 1);
        case LOG2P -> Math.log10(value + 2);
        case LN -> Math.log(value);
        case LN1P -> Math.log1p(value);
        case LN2P -> Math.log1p(value + 1);
        case SQUARE -> value * value;
        case SQRT -> Math.sqrt(value);
        case RECIPROCAL -> 1 / value;
      };
    }
  }

  /** How the results of several functions are combined. */
  public enum ScoreMode {
    MULTIPLY,
    SUM,
    AVG,
    FIRST,
    MAX,
    MIN
  }

  /** How the query's score and the functions' result are combined. */
  public enum BoostMode {
    MULTIPLY,
    REPLACE,
    SUM,
    AVG,
    MAX,
    MIN
  }
}
