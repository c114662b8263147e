package com.kavra.search.engine.vector;

import com.google.common.math.Stats;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.List;

/**
 * Chooses how far the limit of a cell lies above the similarity of its centroid. Held-out rows are
 * the queries, and their nearest rows in the sample must be under their cells' limits. Vectors
 * without clusters therefore get slow searches, and not a low recall. Used once.
 */
public final class CodebookCalibrator {
  static final float GAIN = 1.1f;

  /** The share of the neighbors that their cells' limits admit. */
  private static final double TARGET_RECALL = 0.98;

  /** New topics in a twentieth of the catalog raise the distortion about this much. */
  private static final double MAX_DISTORTION_RATIO = 1.05;

  private static final double DRIFT_STANDARD_ERRORS = 4;

  /** Real queries are further from the centroids than documents are, and need this much. */
  private static final double MIN_OFFSET = 0.11;

  /** Keeps the limits finite. */
  private static final double MAX_OFFSET = 1000;

  private static final int QUERY_COUNT = 256;
  private static final int NEIGHBOR_COUNT = 10;
  private static final int MAX_SEARCHED_ROW_COUNT = 100_000;

  private final Codebook codebook;
  private final List<byte[]> sample;
  private final List<byte[]> heldOut;
  private final Runnable cancellationCheck;

  CodebookCalibrator(
      Codebook codebook, List<byte[]> sample, List<byte[]> heldOut, Runnable cancellationCheck) {
    this.codebook = codebook;
    this.sample = sample;
    this.heldOut = heldOut;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Returns whether {@code rows}, a sample of the index, no longer fit {@code codebook} as its
   * held-out rows did.
   */
  public static boolean hasDrifted(Codebook codebook, List<byte[]> rows) {
    if (rows.size() < 2) {
      return false;
    }
    Stats current = measureDistortions(codebook, rows);
    double trained = codebook.getCalibration().distortion();
    double noise =
        DRIFT_STANDARD_ERRORS * current.sampleStandardDeviation() / Math.sqrt(rows.size());
    return current.mean() > Math.max(trained * MAX_DISTORTION_RATIO, trained + noise);
  }

  /** Returns the squared distances of {@code rows} to their first cells. */
  private static Stats measureDistortions(Codebook codebook, List<byte[]> rows) {
    CellAssigner assigner = new CellAssigner(codebook);
    DecodedRow vector = new DecodedRow(codebook.getFormat());
    return Stats.of(
        rows.stream().mapToDouble(row -> assigner.measureDistortion(vector.setRow(row, 0))));
  }

  Codebook.Calibration calibrateLimits(long vectorCount) {
    float distortion = (float) measureDistortions(codebook, heldOut).mean();
    Codebook measured =
        codebook.withCalibration(new Codebook.Calibration(vectorCount, distortion, GAIN, 0));
    DoubleArrayList offsets = new DoubleArrayList();
    List<byte[]> searched = sample.subList(0, Math.min(sample.size(), MAX_SEARCHED_ROW_COUNT));
    for (byte[] row : heldOut.subList(0, Math.min(heldOut.size(), QUERY_COUNT))) {
      DecodedRow query = new DecodedRow(codebook.getFormat()).setRow(row, 0);
      CellRanking ranking = new CellRanking(measured, query);
      ScoredList neighbors = findNeighbors(query, searched);
      for (int i = 0; i < neighbors.getSize(); i++) {
        // A neighbor is found if its cell is probed at the similarity of the last one.
        offsets.add(
            ranking.computeRequiredOffset(
                ranking.assignCells(searched.get(neighbors.getNumber(i))), neighbors.getScore(0)));
      }
    }
    offsets.sort(null);
    float offset =
        (float)
            Math.clamp(
                offsets.getDouble((int) (TARGET_RECALL * offsets.size())), MIN_OFFSET, MAX_OFFSET);
    return new Codebook.Calibration(vectorCount, distortion, GAIN, offset);
  }

  /** Returns the nearest of {@code rows} in ascending order. */
  private ScoredList findNeighbors(DecodedRow query, List<byte[]> rows) {
    ScoredList neighbors = new ScoredList();
    for (int i = 0; i < rows.size(); i++) {
      if (i % Long.SIZE == 0) {
        cancellationCheck.run();
      }
      neighbors.add(query.computeSimilarity(rows.get(i)), i);
    }
    neighbors.retainBest(NEIGHBOR_COUNT);
    neighbors.sortFrom(0);
    return neighbors;
  }
}
