package com.kavra.search.engine.clustering;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Creates the first clusters: one for each of the terms that best predict the other terms of their
 * documents. Used once, by one thread.
 */
final class ClusterSeeder {
  /** A rarer term has too few documents to say what it occurs with. */
  static final int MIN_DOCUMENT_FREQUENCY = 8;

  private static final int MAX_CANDIDATE_COUNT = 8 * Classifier.MAX_CLUSTER_COUNT;
  private static final int MAX_DOCUMENTS_PER_CANDIDATE = 128;

  private final SparseMatrix termsByDocument;
  private final SparseMatrix documentsByTerm;
  private final int[] cooccurrenceCounts;
  private final IntArrayList cooccurringTerms = new IntArrayList();

  ClusterSeeder(SparseMatrix termsByDocument, SparseMatrix documentsByTerm) {
    this.termsByDocument = termsByDocument;
    this.documentsByTerm = documentsByTerm;
    cooccurrenceCounts = new int[documentsByTerm.getRowCount()];
  }

  /** Puts each document that has a seed term in the cluster of its rarest one. */
  ClusterAssignment createAssignment() {
    int[] seeds = selectSeeds();
    int[] clusters = new int[termsByDocument.getRowCount()];
    Arrays.fill(clusters, Classifier.NO_CLUSTER);
    for (int cluster = 0; cluster < seeds.length; cluster++) {
      int end = documentsByTerm.starts()[seeds[cluster] + 1];
      for (int i = documentsByTerm.starts()[seeds[cluster]]; i < end; i++) {
        clusters[documentsByTerm.columns()[i]] = cluster;
      }
    }
    ClusterAssignment assignment = new ClusterAssignment(documentsByTerm, clusters.length);
    assignment.reassign(seeds.length, document -> clusters[document]);
    return assignment;
  }

  /** Returns the seed terms, the most frequent first. */
  private int[] selectSeeds() {
    int[] terms =
        IntStream.range(0, documentsByTerm.getRowCount())
            .filter(term -> documentsByTerm.getRowLength(term) >= MIN_DOCUMENT_FREQUENCY)
            .toArray();
    int[] candidates = selectHighest(terms, MAX_CANDIDATE_COUNT, documentsByTerm::getRowLength);
    int[] seeds = selectHighest(candidates, Classifier.MAX_CLUSTER_COUNT, this::computeTopicality);
    return selectHighest(seeds, seeds.length, documentsByTerm::getRowLength);
  }

  /** Estimates the divergence of the terms in the documents of {@code term} from the sample's. */
  private double computeTopicality(int term) {
    int documentCount = Math.min(documentsByTerm.getRowLength(term), MAX_DOCUMENTS_PER_CANDIDATE);
    countCooccurrences(term, documentCount);
    double divergence = 0;
    for (int i = 0; i < cooccurringTerms.size(); i++) {
      int other = cooccurringTerms.getInt(i);
      double share = (cooccurrenceCounts[other] - 1.0) / documentCount;
      cooccurrenceCounts[other] = 0;
      if (other != term && share > 0) {
        double lift = share * termsByDocument.getRowCount() / documentsByTerm.getRowLength(other);
        divergence += share * Math.max(0, Math.log(lift) - 1);
      }
    }
    return divergence;
  }

  /** Counts the terms of {@code documentCount} evenly spaced documents of {@code term}. */
  private void countCooccurrences(int term, int documentCount) {
    cooccurringTerms.clear();
    for (long index = 0; index < documentCount; index++) {
      int rank = (int) (index * documentsByTerm.getRowLength(term) / documentCount);
      int document = documentsByTerm.columns()[documentsByTerm.starts()[term] + rank];
      int end = termsByDocument.starts()[document + 1];
      for (int i = termsByDocument.starts()[document]; i < end; i++) {
        if (cooccurrenceCounts[termsByDocument.columns()[i]]++ == 0) {
          cooccurringTerms.add(termsByDocument.columns()[i]);
        }
      }
    }
  }

  /** Returns up to {@code count} of {@code terms}, by descending {@code score}. */
  private static int[] selectHighest(int[] terms, int count, IntToDoubleFunction score) {
    double[] scores = Arrays.stream(terms).mapToDouble(score).toArray();
    int[] indexes = IntStream.range(0, terms.length).toArray();
    IntArrays.stableSort(indexes, (first, second) -> Double.compare(scores[second], scores[first]));
    return Arrays.stream(indexes).limit(count).map(index -> terms[index]).toArray();
  }
}
