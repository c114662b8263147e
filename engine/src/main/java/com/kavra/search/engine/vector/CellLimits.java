package com.kavra.search.engine.vector;

import com.kavra.search.model.vector.SpaceType;

/**
 * For one query, the function from the similarity of a centroid to the limit of its cell. A wide
 * cell has rows that are much nearer to a distant query than its centroid is, so its similarity is
 * <em>shifted</em> up, and that of a narrow cell down. See journal/vector-search.md.
 *
 * @param offsetUnit the similarity that a calibrated offset of 1 stands for
 * @param radiusWeight the shift for each unit by which a cell's radius exceeds the mean
 */
public record CellLimits(float gain, float intercept, float offsetUnit, float radiusWeight) {
  /** Relative to the norm of the query. */
  private static final double RADIUS_WEIGHT = 0.27;

  /** In offset units. Keeps the limit of a cell of duplicates above their similarity. */
  private static final float MIN_SHIFT = -0.07f;

  /** The mean similarity of the parents is the origin of the limits, in any space. */
  static CellLimits create(Codebook codebook, DecodedRow query, float[] parentCosines) {
    SpaceType space = codebook.getFormat().getSpace().type();
    Centroids parents = codebook.getParents();
    double sum = 0;
    double normSum = 0;
    for (int parent = 0; parent < parents.getCount(); parent++) {
      int cellCount = codebook.getParentStart(parent + 1) - codebook.getParentStart(parent);
      sum +=
          (double) query.toSimilarity(space, parentCosines[parent], parents.getNorm(parent))
              * cellCount;
      normSum += (double) parents.getNorm(parent) * cellCount;
    }
    double mean = sum / codebook.getCellCount();
    // The distance from the mean to the similarity of a row that has the query's direction.
    double range =
        space == SpaceType.L2 ? -mean : query.getNorm() * normSum / codebook.getCellCount() - mean;
    Codebook.Calibration calibration = codebook.getCalibration();
    // Rows that differ mainly in their norms have almost no such range.
    double offsetUnit =
        Math.max(
            range,
            space == SpaceType.INNERPRODUCT
                ? query.getNorm() * Math.sqrt(calibration.distortion())
                : 0);
    return new CellLimits(
        calibration.gain(),
        (float) (mean - calibration.gain() * mean + calibration.offset() * offsetUnit),
        (float) offsetUnit,
        (float)
            (RADIUS_WEIGHT
                * (space == SpaceType.L2 ? Math.sqrt(2 * offsetUnit) : query.getNorm())));
  }

  float shiftSimilarity(float centroidSimilarity, float excessRadius) {
    return centroidSimilarity + Math.max(radiusWeight * excessRadius, MIN_SHIFT * offsetUnit);
  }

  float toLimit(float shiftedSimilarity) {
    return shiftedSimilarity * gain + intercept;
  }
}
