package com.kavra.search.engine.vector;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Trains a codebook by k-means in two levels, and calibrates it. A centroid has the direction of
 * the sum of its rows, and their mean norm. The result is a function of the sample. Used once.
 */
public final class CodebookTrainer {
  /** The rows that measure a codebook, and do not train it. */
  public static final int HELD_OUT_COUNT = 1024;

  /** With fewer, a centroid describes its sample and not the rows around it. */
  private static final int ROWS_PER_CELL = 32;

  /** The cells for each square root of the vectors. */
  private static final double CELL_SCALE = 8;

  private static final int ROWS_PER_PARENT = 256;
  private static final int PARENT_ITERATION_COUNT = 8;
  private static final int CELL_ITERATION_COUNT = 3;
  private static final int REFINEMENT_COUNT = 2;

  private final RowFormat format;
  private final List<byte[]> sample;
  private final Runnable cancellationCheck;
  private final DecodedRow vector;

  private CodebookTrainer(RowFormat format, List<byte[]> sample, Runnable cancellationCheck) {
    this.format = format;
    this.sample = sample;
    this.cancellationCheck = cancellationCheck;
    vector = new DecodedRow(format);
  }

  /** Returns how many rows train the codebook of {@code vectorCount} vectors best. */
  public static long computeSampleCount(long vectorCount) {
    return (long) countCells(vectorCount) * ROWS_PER_CELL;
  }

  /**
   * Returns the codebook of an index of {@code vectorCount} vectors.
   *
   * @param sample rows in a random order, at least one
   * @param heldOut other rows, at least one
   * @param cancellationCheck runs often, and may sleep or throw
   */
  public static Codebook trainCodebook(
      RowFormat format,
      List<byte[]> sample,
      List<byte[]> heldOut,
      long vectorCount,
      Runnable cancellationCheck) {
    int cellCount = Math.clamp(sample.size() / (ROWS_PER_CELL / 2), 1, countCells(vectorCount));
    Codebook codebook =
        new CodebookTrainer(format, sample, cancellationCheck).trainCells(cellCount);
    return codebook.withCalibration(
        new CodebookCalibrator(codebook, sample, heldOut, cancellationCheck)
            .calibrateLimits(vectorCount));
  }

  private static int countCells(long vectorCount) {
    return Math.clamp(
        (long) (CELL_SCALE * Math.sqrt((double) vectorCount)), 1, Codebook.MAX_CELL_COUNT);
  }

  private Codebook trainCells(int cellCount) {
    int parentCount = (int) Math.sqrt(cellCount);
    Centroids parents =
        runKMeans(
            IntStream.range(0, Math.min(sample.size(), parentCount * ROWS_PER_PARENT)).toArray(),
            parentCount,
            PARENT_ITERATION_COUNT);
    int[] allRows = IntStream.range(0, sample.size()).toArray();
    Centroids cells = new Centroids(format, cellCount);
    long cumulativeCount = 0;
    int nextCell = 0;
    for (int[] members : groupRows(allRows, parentCount, parents::findNearest)) {
      cumulativeCount += members.length;
      int count = (int) (cumulativeCount * cellCount / sample.size()) - nextCell;
      if (count > 0) {
        Centroids children = runKMeans(members, count, CELL_ITERATION_COUNT);
        for (int child = 0; child < count; child++) {
          cells.setRow(nextCell++, children.getRows(), children.getOffset(child));
        }
      }
    }
    Codebook codebook = groupCells(parents, cells);
    // A row near the border of its parent has its nearest cell under another one.
    for (int refinement = 0; refinement < REFINEMENT_COUNT; refinement++) {
      moveCentroids(
          codebook.getCells(),
          groupRows(allRows, cellCount, new CellAssigner(codebook)::findFirstCell));
      codebook = groupCells(parents, codebook.getCells());
    }
    return codebook.withExcessRadii(measureExcessRadii(codebook));
  }

  /** A cell's radius counts one further row at the mean distance, since it may have only a few. */
  private float[] measureExcessRadii(Codebook codebook) {
    CellAssigner assigner = new CellAssigner(codebook);
    double[] radii = new double[codebook.getCellCount()];
    int[] rowCounts = new int[radii.length];
    double distortionSum = 0;
    for (byte[] row : sample) {
      cancellationCheck.run();
      int cell = assigner.findFirstCell(vector.setRow(row, 0));
      double distortion = Math.max(0, assigner.getLastDistortion());
      radii[cell] += distortion;
      rowCounts[cell]++;
      distortionSum += distortion;
    }
    double radiusSum = 0;
    for (int cell = 0; cell < radii.length; cell++) {
      radii[cell] =
          Math.sqrt((radii[cell] + distortionSum / sample.size()) / (rowCounts[cell] + 1));
      radiusSum += radii[cell];
    }
    float[] excessRadii = new float[radii.length];
    for (int cell = 0; cell < radii.length; cell++) {
      excessRadii[cell] = (float) (radii[cell] - radiusSum / radii.length);
    }
    return excessRadii;
  }

  private Centroids runKMeans(int[] members, int count, int iterationCount) {
    Centroids centroids = new Centroids(format, count);
    for (int i = 0; i < count; i++) {
      centroids.setRow(i, sample.get(members[(int) ((long) i * members.length / count)]), 0);
    }
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      moveCentroids(centroids, groupRows(members, count, centroids::findNearest));
    }
    return centroids;
  }

  private int[][] groupRows(int[] rows, int groupCount, ToIntFunction<DecodedRow> classifier) {
    IntArrayList[] groups = new IntArrayList[groupCount];
    Arrays.setAll(groups, _ -> new IntArrayList());
    for (int row : rows) {
      cancellationCheck.run();
      groups[classifier.applyAsInt(vector.setRow(sample.get(row), 0))].add(row);
    }
    return Arrays.stream(groups).map(IntArrayList::toIntArray).toArray(int[][]::new);
  }

  private void moveCentroids(Centroids centroids, int[][] groups) {
    float[] sum = new float[format.getWidth()];
    for (int index = 0; index < groups.length; index++) {
      cancellationCheck.run();
      Arrays.fill(sum, 0);
      double normSum = 0;
      for (int member : groups[index]) {
        byte[] row = vector.setRow(sample.get(member), 0).getRow();
        float weight = vector.getScale() * vector.getNorm();
        for (int i = 0; i < sum.length; i++) {
          sum[i] += row[i] * weight;
        }
        normSum += vector.getNorm();
      }
      if (groups[index].length > 0) {
        centroids.setRow(
            index, format.quantizeDirection(sum, (float) (normSum / groups[index].length)), 0);
      }
    }
  }

  /**
   * Returns a codebook in which each cell is under its nearest parent, and each parent has a cell.
   */
  private Codebook groupCells(Centroids parents, Centroids cells) {
    SortedMap<Integer, IntArrayList> cellsByParent = new TreeMap<>();
    for (int cell = 0; cell < cells.getCount(); cell++) {
      cancellationCheck.run();
      cellsByParent
          .computeIfAbsent(
              parents.findNearest(cells.decodeRow(cell, vector)), _ -> new IntArrayList())
          .add(cell);
    }
    Centroids usedParents = new Centroids(format, cellsByParent.size());
    Centroids sortedCells = new Centroids(format, cells.getCount());
    int[] starts = new int[cellsByParent.size() + 1];
    int parentIndex = 0;
    int nextCell = 0;
    for (Map.Entry<Integer, IntArrayList> group : cellsByParent.entrySet()) {
      usedParents.setRow(parentIndex, parents.getRows(), parents.getOffset(group.getKey()));
      for (int cell : group.getValue().toIntArray()) {
        sortedCells.setRow(nextCell++, cells.getRows(), cells.getOffset(cell));
      }
      starts[++parentIndex] = nextCell;
    }
    return new Codebook(
        format,
        usedParents,
        sortedCells,
        starts,
        new float[cells.getCount()],
        new Codebook.Calibration(0, 0, CodebookCalibrator.GAIN, 0));
  }
}
