package com.kavra.search.engine.clustering;

import static com.kavra.search.engine.clustering.Classifier.TERM_STRIDE;
import static com.kavra.search.engine.clustering.Classifier.VOTES_PER_TERM;

import java.util.Arrays;

/**
 * Learns the term table of a {@link Classifier} from a sample, by hard expectation maximization. It
 * starts from many small clusters, and joins those that turn out to be alike. Used once, by one
 * thread.
 */
final class TopicTrainer {
  private static final int ROUND_COUNT = 3;
  private static final int ITERATIONS_PER_ROUND = 2;

  /** The weight of a cluster's own term frequencies against those of the whole sample. */
  private static final double SMOOTHING = 0.3;

  private static final int FIXED_POINT_SCALE = 256;

  private final SparseMatrix termsByDocument;
  private final SparseMatrix documentsByTerm;
  private final ClusterAssignment assignment;
  private final int[] termTable;
  private final int[] termCounts = new int[Classifier.MAX_CLUSTER_COUNT];

  TopicTrainer(SparseMatrix termsByDocument, int termCount) {
    this.termsByDocument = termsByDocument;
    documentsByTerm = termsByDocument.transpose(termCount);
    assignment = new ClusterSeeder(termsByDocument, documentsByTerm).createAssignment();
    termTable = new int[termCount * TERM_STRIDE];
  }

  /** Returns the term table. {@code cancellationCheck} throws to stop the work. */
  int[] trainTermTable(Runnable cancellationCheck) {
    Classifier classifier = new Classifier(termTable);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int iteration = 0; iteration < ITERATIONS_PER_ROUND; iteration++) {
        estimateVotes();
        assignment.reassign(
            assignment.getClusterCount(),
            document -> {
              cancellationCheck.run();
              return classifier.findCluster(termsByDocument, document);
            });
      }
      new ClusterHierarchy(assignment).joinAndOrderClusters();
    }
    estimateVotes();
    return termTable;
  }

  private void estimateVotes() {
    Arrays.fill(termTable, Classifier.NO_VOTE);
    for (int term = 0; term < documentsByTerm.getRowCount(); term++) {
      estimateVotes(term);
    }
  }

  /** A term weighs more, the larger the share of its occurrences in the clusters it votes for. */
  private void estimateVotes(int term) {
    int end = assignment.countInTypicalClusters(term, termCounts);
    Arrays.sort(termCounts, 0, end);
    int start = Math.max(0, end - VOTES_PER_TERM);
    int frequency = documentsByTerm.getRowLength(term);
    double concentration = 0;
    for (int i = start; i < end; i++) {
      concentration += (double) Classifier.getWeight(termCounts[i]) / frequency;
    }
    for (int i = start; i < end; i++) {
      int cluster = Classifier.getCluster(termCounts[i]);
      double lift = assignment.computeLift(term, cluster, Classifier.getWeight(termCounts[i]));
      double weight = Math.log1p(SMOOTHING * lift) * concentration;
      termTable[term * TERM_STRIDE + i - start] =
          Classifier.createVote(cluster, 1 + (int) (FIXED_POINT_SCALE * weight));
    }
    // A misplaced term costs most if it is searched often and would otherwise be absent.
    termTable[term * TERM_STRIDE + VOTES_PER_TERM] =
        (int) (FIXED_POINT_SCALE * Math.sqrt(frequency) * concentration * concentration);
  }
}
