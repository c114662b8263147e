package com.kavra.search.engine.vector;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.model.vector.SpaceType;

/**
 * Gives each vector its two cells: a near one, and one in which its residual has another direction,
 * so that a query which misses the first is likely to probe the second. The result is a function of
 * the row and the codebook, so its constants are a format. Not thread-safe.
 */
public final class CellAssigner {
  private static final int SEARCHED_PARENT_COUNT = 12;
  private static final int CANDIDATE_COUNT = 16;

  /** The cost of parallel residuals, relative to that of distance: lambda in the SOAR loss. */
  private static final float OVERLAP_WEIGHT = 1.8f;

  private static final float MIN_SQUARED_RESIDUAL = 1e-6f;

  private final Codebook codebook;
  private final Centroids cells;
  private final EntryEstimator estimator;
  private final DecodedRow firstCentroid;
  private final float[] parentCosines;
  private final float[] cosines = new float[CANDIDATE_COUNT];
  private final ScoredList parents = new ScoredList();
  private final ScoredList candidates = new ScoredList();
  private int nearestIndex;
  private float nearestProximity;

  public CellAssigner(Codebook codebook) {
    this.codebook = codebook;
    cells = codebook.getCells();
    estimator = new EntryEstimator(codebook.getFormat());
    firstCentroid = new DecodedRow(codebook.getFormat());
    parentCosines = new float[codebook.getParents().getCount()];
  }

  /**
   * Returns the {@link CellPair} of {@code vector}. Its cells are equal only if there is no other.
   */
  public long assignCells(DecodedRow vector) {
    int firstCell = findFirstCell(vector);
    cells.decodeRow(firstCell, firstCentroid);
    float firstCosine = cosines[nearestIndex];
    float squaredResidual = Math.max(MIN_SQUARED_RESIDUAL, 1 - firstCosine * firstCosine);
    float weight = OVERLAP_WEIGHT * vector.getNorm() * vector.getNorm() / squaredResidual;
    int secondCell = firstCell;
    float lowestLoss = Float.POSITIVE_INFINITY;
    for (int i = 0; i < candidates.getSize(); i++) {
      int cell = candidates.getNumber(i);
      float cosine = cosines[i];
      float overlap =
          squaredResidual
              - cosine * (cosine - firstCosine * cells.computeCosine(firstCentroid, cell));
      float loss = weight * overlap * overlap - cells.computeProximity(vector, cell, cosine);
      if (cell != firstCell && loss < lowestLoss) {
        lowestLoss = loss;
        secondCell = cell;
      }
    }
    return CellPair.packCells(firstCell, secondCell);
  }

  /** Returns the first cell of {@link #assignCells}. */
  int findFirstCell(DecodedRow vector) {
    findCandidates(vector);
    int sum = 0;
    for (int i = 0; i < candidates.getSize(); i++) {
      sum += cells.touchRow(candidates.getNumber(i));
    }
    Prefetch.consume(sum);
    nearestIndex = 0;
    nearestProximity = Float.NEGATIVE_INFINITY;
    for (int i = 0; i < candidates.getSize(); i++) {
      cosines[i] = cells.computeCosine(vector, candidates.getNumber(i));
      float proximity = cells.computeProximity(vector, candidates.getNumber(i), cosines[i]);
      if (proximity > nearestProximity) {
        nearestProximity = proximity;
        nearestIndex = i;
      }
    }
    return candidates.getNumber(nearestIndex);
  }

  /** Returns a copy of the cosines of the last vector to each parent. */
  float[] copyParentCosines() {
    return parentCosines.clone();
  }

  /** Returns the squared distance of {@code vector} to its first cell. */
  public float measureDistortion(DecodedRow vector) {
    var _ = findFirstCell(vector);
    return getLastDistortion();
  }

  /** Returns {@link #measureDistortion} of the last vector. */
  float getLastDistortion() {
    return -nearestProximity;
  }

  private void findCandidates(DecodedRow vector) {
    Centroids parentCentroids = codebook.getParents();
    parents.truncate(0);
    for (int parent = 0; parent < parentCosines.length; parent++) {
      parentCosines[parent] = parentCentroids.computeCosine(vector, parent);
      parents.add(parentCentroids.computeProximity(vector, parent, parentCosines[parent]), parent);
    }
    int firstIndex = parents.moveBestToEnd(SEARCHED_PARENT_COUNT);
    parents.sortFrom(firstIndex);
    estimator.setQuery(vector, SpaceType.L2);
    candidates.truncate(0);
    float threshold = Float.NEGATIVE_INFINITY;
    for (int i = parents.getSize() - 1; i >= firstIndex; i--) {
      int parent = parents.getNumber(i);
      estimator.setCentroid(parentCosines[parent], /* marginDeviations= */ 0);
      codebook
          .getCellEntries()
          .collectEntries(
              codebook.getParentStart(parent),
              codebook.getParentStart(parent + 1),
              estimator,
              threshold,
              Float.POSITIVE_INFINITY,
              candidates);
      if (candidates.getSize() > 2 * CANDIDATE_COUNT) {
        candidates.retainBest(CANDIDATE_COUNT);
        threshold = candidates.getScore(0);
      }
    }
    candidates.retainBest(CANDIDATE_COUNT);
  }
}
