package com.kavra.search.model.mapping;

import com.google.common.primitives.Floats;
import com.kavra.search.model.ErrorType;
import java.util.Set;

/**
 * The parameters of BM25.
 *
 * @param k1 how slowly the score saturates with the frequency of a term
 * @param b how much the length of a field lowers the score, from 0 to 1
 */
public record Similarity(float k1, float b) {
  public static final Similarity DEFAULT = new Similarity(1.2f, 0.75f);

  /** The range of {@link #k1} in which saturations stay finite and distinct. */
  private static final float MIN_K1 = 1e-6f;

  private static final float MAX_K1 = 1000;

  /** Parses {@code index.similarity.NAME}, or throws a 400. */
  static Similarity parse(String name, AnalysisSettings.Definition definition) {
    Float k1 = Floats.tryParse(definition.getValue("k1", Float.toString(DEFAULT.k1)));
    Float b = Floats.tryParse(definition.getValue("b", Float.toString(DEFAULT.b)));
    if (definition.getValue("type", "").equals("BM25")
        && Set.of("type", "k1", "b").containsAll(definition.parameters().keySet())
        && k1 != null
        && k1 >= 0
        && k1 <= MAX_K1
        && b != null
        && b >= 0
        && b <= 1) {
      return new Similarity(Math.max(k1, MIN_K1), b);
    }
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "similarity [%s] must have [type] BM25, and may have [k1] from 0 to %.0f and [b] from 0 to 1, got %.200s",
        name, MAX_K1, definition.parameters());
  }
}
