package com.kavra.search.engine.vector;

import java.util.List;

/**
 * The rows of one {@link FieldVectors} by their cells in one codebook. It only spares a search the
 * other rows: the answer is the same without it. Thread-safe.
 */
public interface CellIndex {
  /** Returns how many rows, from the first, have their cells. */
  int getRowCount();

  /** Returns the {@link CellPair} of a row below {@link #getRowCount}. */
  long getCells(int row);

  /** Loads the cells of a row below {@link #getRowCount}. The result has no meaning. */
  default long touchCells(int row) {
    return getCells(row);
  }

  /** Gives cells to some further rows below {@code rowLimit}, if the leaf is a buffer chunk. */
  default void assignPendingRows(int rowLimit) {}

  /**
   * Adds the rows below {@code rowLimit} whose cap in a cell of {@code probes} reaches {@code
   * threshold}, with that cap.
   */
  void collectRows(
      CellRanking ranking,
      List<CellRanking.Probe> probes,
      float threshold,
      int rowLimit,
      ScoredList results);

  /**
   * Returns the time that {@link #collectRows} and the rows that it adds take, for each row of a
   * probe.
   */
  float getProbeNanos();
}
