package com.kavra.search.model.ranking;

import static com.kavra.search.model.codec.JsonCursor.createError;

import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * One tree, with its root at index 0. A document goes left at a split if its value is below the
 * threshold.
 *
 * @param leftChildren -1 for a leaf
 * @param values the threshold of a split, or the output of a leaf
 * @param defaultsLeft where a document without the feature goes
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record DecisionTree(
    int[] leftChildren,
    int[] rightChildren,
    int[] features,
    float[] values,
    boolean[] defaultsLeft) {
  static final int MAX_TOTAL_NODE_COUNT = 500_000;
  private static final int MAX_TREE_COUNT = 10_000;
  private static final int MAX_DEPTH = 256;

  /** Throws a 400 if a model with these totals is too large. */
  static void checkSize(int treeCount, long nodeCount) {
    if (treeCount > MAX_TREE_COUNT) {
      throw createError("a model may have at most %d trees", MAX_TREE_COUNT);
    }
    if (nodeCount > MAX_TOTAL_NODE_COUNT) {
      throw createError(
          "the trees of a model may have at most %d nodes in all", MAX_TOTAL_NODE_COUNT);
    }
  }

  boolean isLeaf(int node) {
    return leftChildren[node] < 0;
  }

  /**
   * Returns the most splits on a path, or throws a 400 unless the nodes that the root reaches form
   * a tree.
   */
  int measureDepth(int treeIndex, int featureCount) {
    return measureSubtree(0, 0, new BitSet(), treeIndex, featureCount);
  }

  private int measureSubtree(int node, int depth, BitSet visited, int treeIndex, int featureCount) {
    if (node < 0 || node >= values.length || visited.get(node)) {
      throw createError(
          "node [%d] of tree [%d] does not exist, or has several parents", node, treeIndex);
    }
    visited.set(node);
    if (isLeaf(node)) {
      return depth;
    }
    if (depth == MAX_DEPTH) {
      throw createError("tree [%d] may have a depth of at most %d", treeIndex, MAX_DEPTH);
    }
    if (features[node] < 0 || features[node] >= featureCount) {
      throw createError(
          "tree [%d] splits on feature [%d], but the model has %d features",
          treeIndex, features[node], featureCount);
    }
    return Math.max(
        measureSubtree(leftChildren[node], depth + 1, visited, treeIndex, featureCount),
        measureSubtree(rightChildren[node], depth + 1, visited, treeIndex, featureCount));
  }

  /** Passes each split that the root reaches to {@code visitor}. */
  void visitSplits(int node, IntConsumer visitor) {
    if (!isLeaf(node)) {
      visitor.accept(node);
      visitSplits(leftChildren[node], visitor);
      visitSplits(rightChildren[node], visitor);
    }
  }

  float computeOutput(float[][] columns, int document) {
    int node = 0;
    while (!isLeaf(node)) {
      float value = columns[features[node]][document];
      node =
          (Float.isNaN(value) ? defaultsLeft[node] : value < values[node])
              ? leftChildren[node]
              : rightChildren[node];
    }
    return values[node];
  }
}
