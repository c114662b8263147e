package com.kavra.search.engine.clustering;

import static com.kavra.search.engine.clustering.Classifier.NO_CLUSTER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Agglomerates clusters by average linkage, with the nearest-neighbour chain algorithm. Clusters of
 * one topic are joined, and related topics get adjacent numbers. Used once, by one thread.
 */
final class ClusterHierarchy {
  private static final float MIN_JOINED_SIMILARITY = 0.5f;

  /** A cluster with less than this share of the assigned documents is dissolved. */
  private static final double MIN_CLUSTER_SHARE = 0.0002;

  private final ClusterAssignment assignment;

  // A subtree is identified by its first cluster.
  private final float[][] similarities;
  private final int[] subtreeSizes;
  private final IntArrayList[] subtreeClusters;
  private final IntArrayList subtrees;

  /** Whether a cluster is joined with the one before it in its subtree. */
  private final boolean[] isJoined;

  ClusterHierarchy(ClusterAssignment assignment) {
    this.assignment = assignment;
    int clusterCount = assignment.getClusterCount();
    similarities = computeSimilarities(assignment);
    subtreeSizes = IntStream.range(0, clusterCount).map(assignment::getClusterSize).toArray();
    subtreeClusters =
        IntStream.range(0, clusterCount).mapToObj(IntArrayList::of).toArray(IntArrayList[]::new);
    double minSize = MIN_CLUSTER_SHARE * Arrays.stream(subtreeSizes).sum();
    subtrees =
        IntArrayList.toList(
            IntStream.range(0, clusterCount)
                .filter(cluster -> assignment.getClusterSize(cluster) > minSize));
    isJoined = new boolean[clusterCount];
  }

  /** Renumbers the clusters of the assignment. */
  void joinAndOrderClusters() {
    if (subtrees.isEmpty()) {
      return;
    }
    buildTree();
    int[] newNumbers = new int[isJoined.length];
    Arrays.fill(newNumbers, NO_CLUSTER);
    int newCount = 0;
    for (int cluster : subtreeClusters[subtrees.getInt(0)].toIntArray()) {
      newCount += isJoined[cluster] ? 0 : 1;
      newNumbers[cluster] = newCount - 1;
    }
    assignment.reassign(
        newCount,
        document -> {
          int cluster = assignment.getCluster(document);
          return cluster == NO_CLUSTER ? NO_CLUSTER : newNumbers[cluster];
        });
  }

  private void buildTree() {
    IntArrayList chain = new IntArrayList();
    while (subtrees.size() > 1) {
      if (chain.isEmpty()) {
        chain.push(subtrees.getInt(0));
      }
      int previous = chain.size() > 1 ? chain.peekInt(1) : NO_CLUSTER;
      int nearest = findNearest(chain.topInt(), previous);
      if (nearest == previous) {
        linkSubtrees(chain.popInt(), chain.popInt());
      } else {
        chain.push(nearest);
      }
    }
  }

  /** Returns the subtree most similar to {@code subtree}, which is {@code preferred} in a tie. */
  private int findNearest(int subtree, int preferred) {
    float[] row = similarities[subtree];
    int nearest = preferred;
    for (int i = 0; i < subtrees.size(); i++) {
      int other = subtrees.getInt(i);
      if (other != subtree && (nearest == NO_CLUSTER || row[other] > row[nearest])) {
        nearest = other;
      }
    }
    return nearest;
  }

  private void linkSubtrees(int first, int second) {
    isJoined[second] = similarities[first][second] > MIN_JOINED_SIMILARITY;
    subtreeClusters[first].addAll(subtreeClusters[second]);
    subtrees.rem(second);
    float share = (float) subtreeSizes[first] / (subtreeSizes[first] + subtreeSizes[second]);
    subtreeSizes[first] += subtreeSizes[second];
    for (int i = 0; i < subtrees.size(); i++) {
      int other = subtrees.getInt(i);
      float mean = share * similarities[first][other] + (1 - share) * similarities[second][other];
      similarities[first][other] = mean;
      similarities[other][first] = mean;
    }
  }

  /** Returns the Bhattacharyya coefficients of the clusters' distributions of typical terms. */
  private static float[][] computeSimilarities(ClusterAssignment assignment) {
    int clusterCount = assignment.getClusterCount();
    float[][] products = new float[clusterCount][clusterCount];
    int[] votes = new int[clusterCount];
    for (int term = 0; term < assignment.getTermCount(); term++) {
      if (assignment.getDocumentFrequency(term) >= ClusterSeeder.MIN_DOCUMENT_FREQUENCY) {
        addProducts(votes, assignment.countInTypicalClusters(term, votes), products);
      }
    }
    double[] norms = new double[clusterCount];
    Arrays.setAll(norms, cluster -> Math.sqrt(Math.max(1, products[cluster][cluster])));
    for (int row = 0; row < clusterCount; row++) {
      for (int column = 0; column < clusterCount; column++) {
        products[row][column] /= (float) (norms[row] * norms[column]);
      }
    }
    return products;
  }

  private static void addProducts(int[] votes, int voteCount, float[][] products) {
    for (int i = 0; i < voteCount; i++) {
      float[] row = products[Classifier.getCluster(votes[i])];
      double count = Classifier.getWeight(votes[i]);
      for (int j = 0; j < voteCount; j++) {
        row[Classifier.getCluster(votes[j])] +=
            (float) Math.sqrt(count * Classifier.getWeight(votes[j]));
      }
    }
  }
}
