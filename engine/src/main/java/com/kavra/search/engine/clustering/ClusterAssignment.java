package com.kavra.search.engine.clustering;

import static com.kavra.search.engine.clustering.Classifier.MAX_CLUSTER_COUNT;
import static com.kavra.search.engine.clustering.Classifier.NO_CLUSTER;

import java.util.function.IntUnaryOperator;

/** The cluster of each document of a training sample. Not thread-safe. */
final class ClusterAssignment {
  /** A term is typical of a cluster in which it is this many times as frequent as in the sample. */
  private static final double MIN_TYPICAL_LIFT = 3;

  private final SparseMatrix documentsByTerm;
  private final int[] clusters;
  private final int[] scratchCounts = new int[MAX_CLUSTER_COUNT];
  private int[] sizes = {};

  /** Creates an assignment that {@link #reassign} has to fill. */
  ClusterAssignment(SparseMatrix documentsByTerm, int documentCount) {
    this.documentsByTerm = documentsByTerm;
    clusters = new int[documentCount];
  }

  /** Gives each document a cluster below {@code clusterCount}, or {@code NO_CLUSTER}. */
  void reassign(int clusterCount, IntUnaryOperator clusterByDocument) {
    sizes = new int[clusterCount];
    for (int document = 0; document < clusters.length; document++) {
      clusters[document] = clusterByDocument.applyAsInt(document);
      if (clusters[document] != NO_CLUSTER) {
        sizes[clusters[document]]++;
      }
    }
  }

  int getTermCount() {
    return documentsByTerm.getRowCount();
  }

  int getDocumentFrequency(int term) {
    return documentsByTerm.getRowLength(term);
  }

  int getClusterCount() {
    return sizes.length;
  }

  int getClusterSize(int cluster) {
    return sizes[cluster];
  }

  int getCluster(int document) {
    return clusters[document];
  }

  /**
   * Fills {@code votes} with the clusters of which {@code term} is typical, and returns how many
   * there are. The weight of each is the term's count there minus 1, so that no document's own rare
   * terms hold it in its cluster.
   */
  int countInTypicalClusters(int term, int[] votes) {
    int clusterCount = 0;
    for (int i = documentsByTerm.starts()[term]; i < documentsByTerm.starts()[term + 1]; i++) {
      int cluster = clusters[documentsByTerm.columns()[i]];
      if (cluster != NO_CLUSTER && scratchCounts[cluster]++ == 0) {
        votes[clusterCount++] = cluster;
      }
    }
    int typicalCount = 0;
    for (int i = 0; i < clusterCount; i++) {
      int cluster = votes[i];
      int count = scratchCounts[cluster] - 1;
      scratchCounts[cluster] = 0;
      if (count > 0 && computeLift(term, cluster, count) > MIN_TYPICAL_LIFT) {
        votes[typicalCount++] = Classifier.createVote(cluster, count);
      }
    }
    return typicalCount;
  }

  /** Returns the ratio of {@code count} to the count that chance would give a term in a cluster. */
  double computeLift(int term, int cluster, int count) {
    return (double) count
        * clusters.length
        / ((double) getDocumentFrequency(term) * sizes[cluster]);
  }
}
