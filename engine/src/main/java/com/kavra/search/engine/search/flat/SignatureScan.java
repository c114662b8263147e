package com.kavra.search.engine.search.flat;

import com.kavra.search.engine.forward.Signatures;
import com.kavra.search.engine.postings.Bm25;
import org.apache.lucene.util.IntsRef;

/**
 * Selects the documents of a buffered term whose {@linkplain Signatures signature} lets them match
 * a clause, without a rarer term, and reach a score. Not thread-safe.
 */
final class SignatureScan {
  /** By document. */
  private final long[] signatures;

  private final LeafClause clause;
  private final int leadRank;

  SignatureScan(long[] signatures, LeafClause clause, int leadRank) {
    this.signatures = signatures;
    this.clause = clause;
    this.leadRank = leadRank;
  }

  /**
   * Replaces {@code occurrences}, the ascending document of each occurrence of the lead, by the
   * distinct candidates, and returns their number.
   */
  int retainCandidates(IntsRef occurrences, float minScore) {
    int[] documents = occurrences.ints;
    int count = retainMatches(documents, occurrences.length);
    if (minScore > 0 && count > 0) {
      count = retainCompetitive(documents, count, minScore);
    }
    int keptCount = 0;
    for (int first = 0, end = 0; first < count; first = end) {
      int document = documents[first];
      do {
        end++;
      } while (end < count && documents[end] == document);
      if (minScore <= 0 || computeBound(signatures[document], end - first) >= minScore) {
        documents[keptCount++] = document;
      }
    }
    return keptCount;
  }

  private int retainMatches(int[] documents, int count) {
    long requiredBits = 0;
    for (int rank = leadRank + 1;
        rank < clause.getPresentCount() && clause.requiresLaterTerms(leadRank);
        rank++) {
      requiredBits |= getTermBits(rank);
    }
    if (requiredBits == 0) {
      return count;
    }
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      documents[keptCount] = document;
      keptCount += flagSubset(requiredBits, signatures[document]);
    }
    return keptCount;
  }

  /** Keeps the documents that could compete if each of their terms had their highest frequency. */
  private int retainCompetitive(int[] documents, int count, float minScore) {
    int termCount = getEndRank() - leadRank - 1;
    long[] termBits = new long[termCount];
    float[] termWeights = new float[termCount];
    float minBound = minScore;
    for (int i = 0; i < termCount; i++) {
      termBits[i] = getTermBits(leadRank + 1 + i);
      // The signatures do not bound the frequency of a term without an id.
      float weight = clause.getWeight(leadRank + 1 + i);
      termWeights[i] = termBits[i] == 0 ? 0 : weight;
      minBound -= weight - termWeights[i];
    }
    float leadWeight = clause.getWeight(leadRank);
    Bm25 bm25 = clause.getFunction();
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int document = documents[i];
      long signature = signatures[document];
      float weight = leadWeight;
      for (int term = 0; term < termCount; term++) {
        weight += termWeights[term] * (float) flagSubset(termBits[term], signature);
      }
      if (weight * computeRepeatFactor(signature, bm25) >= minBound) {
        documents[keptCount++] = document;
      }
    }
    return keptCount;
  }

  private float computeBound(long signature, int leadFrequency) {
    Bm25 bm25 = clause.getFunction();
    int norm = Signatures.getMinNorm(signature);
    float bound = clause.getWeight(leadRank) * bm25.getUnitScore(leadFrequency, norm);
    for (int rank = leadRank + 1; rank < getEndRank(); rank++) {
      int termId = clause.getTermId(rank);
      if (termId < 0) {
        bound += clause.getWeight(rank);
      } else if ((~signature & Signatures.getContainsBits(termId)) == 0) {
        boolean mayRepeat = (~signature & Signatures.getRepeatBits(termId)) == 0;
        bound +=
            clause.getWeight(rank)
                * (mayRepeat ? computeRepeatFactor(signature, bm25) : bm25.getUnitScore(1, norm));
      }
    }
    return bound;
  }

  /** Returns the most that a term with an id and a weight of 1 scores in a document. */
  private static float computeRepeatFactor(long signature, Bm25 bm25) {
    int frequency = Signatures.getMaxFrequency(signature);
    // Arithmetic in place of a branch, for the frequency that stands for any higher one.
    int unbounded = frequency / Signatures.MAX_FREQUENCY * Lead.UNBOUNDED_FREQUENCY;
    return bm25.getUnitScoreLimit(frequency | unbounded, Signatures.getMinNorm(signature));
  }

  /** Returns 1 if {@code signature} has all of {@code bits}, and else 0, without a branch. */
  private static int flagSubset(long bits, long signature) {
    return Long.numberOfTrailingZeros(~signature & bits) / Long.SIZE;
  }

  /** Returns no bits for a term without an id, so that every document passes. */
  private long getTermBits(int rank) {
    int termId = clause.getTermId(rank);
    return termId < 0 ? 0 : Signatures.getContainsBits(termId);
  }

  /** A phrase occurs no more often than its lead, which therefore has the whole weight. */
  private int getEndRank() {
    return clause.clause.isPhrase() ? leadRank + 1 : clause.getPresentCount();
  }
}
