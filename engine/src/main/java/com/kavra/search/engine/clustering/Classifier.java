package com.kavra.search.engine.clustering;

import com.kavra.search.engine.io.Prefetch;

/**
 * Assigns documents to clusters by naive Bayes, in which each term votes for its few most likely
 * clusters. Not thread-safe.
 */
final class Classifier {
  /** A term's votes and its misplacement cost fill half a cache line. */
  static final int TERM_STRIDE = 8;

  static final int VOTES_PER_TERM = TERM_STRIDE - 1;
  static final int CLUSTER_BITS = 10;
  static final int MAX_CLUSTER_COUNT = 1 << CLUSTER_BITS;

  /** A vote of weight 0, which pads the votes of a term. */
  static final int NO_VOTE = 0;

  /** The result for a document whose terms have no votes. */
  static final int NO_CLUSTER = -1;

  private static final int CLUSTER_MASK = MAX_CLUSTER_COUNT - 1;

  private final int[] termTable;
  private final int[] scores = new int[MAX_CLUSTER_COUNT];
  private final int[] votedClusters = new int[SparseMatrixBuilder.MAX_ROW_LENGTH * VOTES_PER_TERM];

  /**
   * Creates a classifier.
   *
   * @param termTable for each term: its votes, then the cost of its occurrence in another cluster
   */
  Classifier(int[] termTable) {
    this.termTable = termTable;
  }

  static int createVote(int cluster, int weight) {
    return weight << CLUSTER_BITS | cluster;
  }

  static int getCluster(int vote) {
    return vote & CLUSTER_MASK;
  }

  static int getWeight(int vote) {
    return vote >>> CLUSTER_BITS;
  }

  /** Returns the cluster with the highest sum of votes, or {@link #NO_CLUSTER}. */
  int findCluster(SparseMatrix termsByDocument, int document) {
    int[] terms = termsByDocument.columns();
    int start = termsByDocument.starts()[document];
    int end = termsByDocument.starts()[document + 1];
    long sum = 0;
    for (int i = start; i < end; i++) {
      sum += termTable[terms[i] * TERM_STRIDE];
    }
    Prefetch.consume(sum);
    int best = NO_VOTE;
    int voteCount = 0;
    for (int i = start; i < end; i++) {
      int offset = terms[i] * TERM_STRIDE;
      for (int index = 0; index < VOTES_PER_TERM && termTable[offset + index] != NO_VOTE; index++) {
        int vote = termTable[offset + index];
        int total = scores[getCluster(vote)] + vote;
        scores[getCluster(vote)] = total & ~CLUSTER_MASK;
        best = Math.max(best, total);
        votedClusters[voteCount++] = getCluster(vote);
      }
    }
    for (int i = 0; i < voteCount; i++) {
      scores[votedClusters[i]] = 0;
    }
    return best == NO_VOTE ? NO_CLUSTER : getCluster(best);
  }

  /** Returns the total cost of the document's terms that belong to clusters other than its own. */
  int computeMisplacementCost(SparseMatrix termsByDocument, int document, int cluster) {
    int cost = 0;
    int end = termsByDocument.starts()[document + 1];
    for (int i = termsByDocument.starts()[document]; i < end; i++) {
      int offset = termsByDocument.columns()[i] * TERM_STRIDE;
      boolean hasVote = false;
      for (int index = 0; index < VOTES_PER_TERM; index++) {
        int vote = termTable[offset + index];
        hasVote |= vote != NO_VOTE && getCluster(vote) == cluster;
      }
      cost += hasVote ? 0 : termTable[offset + VOTES_PER_TERM];
    }
    return cost;
  }
}
