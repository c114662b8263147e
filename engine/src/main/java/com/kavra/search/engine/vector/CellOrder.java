package com.kavra.search.engine.vector;

import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a codebook by the shifted bounds of their centroids' similarities to one query. It
 * scans the codebook only when it has no {@link CellRoute}, or needs more than that has. Not
 * thread-safe.
 */
final class CellOrder {
  private static final float MARGIN_DEVIATIONS = 0.5f;
  private static final int FIRST_SELECTION_COUNT = 128;
  private static final int SELECTION_GROWTH = 4;

  private final Codebook codebook;
  private final DecodedRow query;
  private final EntryEstimator estimator;
  private final CellLimits limits;

  /** The first cell of a row that equals the query. It has no limit, so a vector finds itself. */
  private final int ownCell;

  /** By parent, its cosine to the query, or NaN until that is needed. */
  private final float[] parentCosines;

  /** By cell, once the codebook was scanned. */
  private float @Nullable [] bounds;

  /** The best cells that were not taken, in ascending order of their bounds. */
  private final ScoredList selection = new ScoredList();

  private int takenCount;

  // The last cell that was taken, and its bound. All that were taken rank before the others.
  private int lastCell = Integer.MAX_VALUE;
  private float lastBound = Float.POSITIVE_INFINITY;

  /** Starts from {@code route}. {@code estimator} has the query, and may be used by others too. */
  CellOrder(Codebook codebook, DecodedRow query, EntryEstimator estimator, CellRoute route) {
    this(
        codebook,
        query,
        estimator,
        route.limits(),
        route.ownCell(),
        new float[codebook.getParents().getCount()]);
    Arrays.fill(parentCosines, Float.NaN);
    for (int i = 0; i < route.cells().length; i++) {
      selection.add(route.bounds()[i], route.cells()[i]);
    }
  }

  CellOrder(
      Codebook codebook,
      DecodedRow query,
      EntryEstimator estimator,
      CellLimits limits,
      int ownCell,
      float[] parentCosines) {
    this.limits = limits;
    this.codebook = codebook;
    this.query = query;
    this.estimator = estimator;
    this.ownCell = ownCell;
    this.parentCosines = parentCosines;
  }

  /** Returns the route with the first {@code count} cells. None may have been taken. */
  CellRoute createRoute(int count) {
    selectCells(count);
    int[] cells = new int[selection.getSize()];
    float[] cellBounds = new float[cells.length];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = selection.getNumber(i);
      cellBounds[i] = selection.getScore(i);
    }
    return new CellRoute(ownCell, limits, cells, cellBounds);
  }

  int getOwnCell() {
    return ownCell;
  }

  int getTakenCount() {
    return takenCount;
  }

  /** Returns the highest bound of a cell that was not taken, of which there must be one. */
  float peekBound() {
    if (selection.getSize() == 0) {
      selectCells(Math.max(FIRST_SELECTION_COUNT, takenCount * SELECTION_GROWTH));
    }
    return selection.getScore(selection.getSize() - 1);
  }

  /** Removes the cell of {@link #peekBound}. */
  int takeCell() {
    lastBound = peekBound();
    lastCell = selection.getNumber(selection.getSize() - 1);
    selection.truncate(selection.getSize() - 1);
    takenCount++;
    return lastCell;
  }

  /** Returns the bound of each cell. */
  float[] getBounds() {
    float[] result = bounds;
    if (result == null) {
      CurrentTask.reserveMemory((long) codebook.getCellCount() * Float.BYTES);
      result = new float[codebook.getCellCount()];
      for (int parent = 0; parent < parentCosines.length; parent++) {
        setParent(parent);
        codebook
            .getCellEntries()
            .computeBounds(
                codebook.getParentStart(parent),
                codebook.getParentStart(parent + 1),
                estimator,
                result);
      }
      float[] radii = codebook.getExcessRadii();
      for (int cell = 0; cell < result.length; cell++) {
        result[cell] = limits.shiftSimilarity(result[cell], radii[cell]);
      }
      result[ownCell] = Float.POSITIVE_INFINITY;
      bounds = result;
    }
    return result;
  }

  /** Returns one of {@link #getBounds}, without a scan of the codebook. */
  float computeBound(int cell) {
    if (bounds != null) {
      return bounds[cell];
    }
    setParent(codebook.findParent(cell));
    return cell == ownCell
        ? Float.POSITIVE_INFINITY
        : limits.shiftSimilarity(
            codebook.getCellEntries().computeBound(cell, estimator),
            codebook.getExcessRadii()[cell]);
  }

  private void setParent(int parent) {
    if (Float.isNaN(parentCosines[parent])) {
      parentCosines[parent] = codebook.getParents().computeCosine(query, parent);
    }
    estimator.setCentroid(parentCosines[parent], MARGIN_DEVIATIONS);
  }

  private void selectCells(int count) {
    float[] allBounds = getBounds();
    float threshold = Float.NEGATIVE_INFINITY;
    for (int cell = 0; cell < allBounds.length; cell++) {
      float bound = allBounds[cell];
      if (bound >= threshold && isAfterLastCell(bound, cell)) {
        selection.add(bound, cell);
        if (selection.getSize() == 2 * count) {
          selection.retainBest(count);
          threshold = selection.getScore(0);
        }
      }
    }
    selection.retainBest(count);
    selection.sortFrom(0);
  }

  private boolean isAfterLastCell(float bound, int cell) {
    int order = Float.compare(bound, lastBound);
    return order < 0 || (order == 0 && cell < lastCell);
  }
}
