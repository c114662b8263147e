package com.kavra.search.engine.search.flat;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.forward.TokenRows;
import com.kavra.search.engine.postings.Bm25;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.rank.ColumnOrder;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TextClause} in one leaf: its terms from the rarest, and the exact evaluation of
 * documents. A term's <em>rank</em> is its index in that order, in which absent terms have none.
 * Every match has one of the first {@link #getLeadCount} terms. Not thread-safe.
 */
final class LeafClause {
  final TextClause clause;
  private final FieldIndex field;
  private final FieldTerms terms;
  private final TermWeight[] weights;

  // By the index of a term in the clause.
  private final int[] termIds;
  private final int[] documentCounts;
  private final @Nullable RareTerm[] rareTerms;

  /** By rank, the index of the term. */
  private final int[] termIndexes;

  private int presentCount;

  private @Nullable Lead firstLead;

  /** By the index of a rare term in a phrase. Each is null until a document is scored. */
  private final @Nullable RarePositions[] rarePositions;

  private LeafClause(TextClause clause, FieldIndex field, FieldTerms terms, TermWeight[] weights) {
    this.terms = terms;
    this.clause = clause;
    this.field = field;
    this.weights = weights;
    int termCount = clause.terms().length;
    termIds = new int[termCount];
    documentCounts = new int[termCount];
    rareTerms = new RareTerm[termCount];
    rarePositions = new RarePositions[clause.positions().length];
    termIndexes = new int[termCount];
  }

  /**
   * Returns {@code clause} in the leaf of {@code context}, or null if its field has no index there.
   *
   * @param terms the clause's field in that leaf
   */
  static @Nullable LeafClause open(
      TextClause clause, TermWeight[] weights, FieldTerms terms, LeafContext context) {
    FieldIndex field = clause.field().findIndex(terms, context);
    if (field == null) {
      return null;
    }
    LeafClause opened = new LeafClause(clause, field, terms, weights);
    return opened.tryFindTerms(context) ? opened : null;
  }

  int getPresentCount() {
    return presentCount;
  }

  int getLeadCount() {
    return Math.max(0, presentCount - clause.minimumCount() + 1);
  }

  /** Returns whether a match that has no term before {@code rank} has all the later ones. */
  boolean requiresLaterTerms(int rank) {
    return presentCount - rank == clause.minimumCount();
  }

  int getTermId(int rank) {
    return termIds[termIndexes[rank]];
  }

  int estimateDocumentCount(int rank) {
    return documentCounts[termIndexes[rank]];
  }

  /** Returns about the sum of the documents of the terms up to and including {@code lastRank}. */
  long countDocumentsUpTo(int lastRank) {
    long count = 0;
    for (int rank = 0; rank <= lastRank; rank++) {
      count += estimateDocumentCount(rank);
    }
    return count;
  }

  /** Returns a number of documents, live or not, that have the same term. */
  int countMostFrequentTerm() {
    return presentCount > 0 && field instanceof SegmentField
        ? estimateDocumentCount(presentCount - 1)
        : 0;
  }

  float getWeight(int rank) {
    return clause.getWeight(termIndexes[rank], weights);
  }

  Bm25 getFunction() {
    return weights[clause.weightIndexes()[0]].bm25();
  }

  /**
   * Returns how every match has the term of {@code rank} next to that of {@code leadRank}, if it
   * does.
   */
  @Nullable TermRelation findAdjacency(int leadRank, int rank) {
    int distance =
        clause.isPhrase()
            ? clause.positions()[termIndexes[rank]] - clause.positions()[termIndexes[leadRank]]
            : 0;
    return switch (distance) {
      case 1 -> TermRelation.FOLLOWS_LEAD;
      case -1 -> TermRelation.PRECEDES_LEAD;
      default -> null;
    };
  }

  /** See {@link FieldIndex#findLead}. */
  @Nullable Lead findLead(int rank, float minScore, LeafContext context) {
    RareTerm rare = rareTerms[termIndexes[rank]];
    if (rare != null) {
      return rare.lead();
    }
    // A segment's lead may have been built for this search alone, and the count needs it again.
    Lead lead = rank == 0 ? firstLead : null;
    lead = lead != null ? lead : field.findLead(this, rank, minScore, context);
    if (rank == 0 && field instanceof SegmentField) {
      firstLead = lead;
    }
    return lead;
  }

  /**
   * Returns the sorted leads of the clause's field for the column of {@code order}, if it can have
   * any.
   */
  @Nullable SortedLeadTable findSortedLeads(ColumnOrder order, LeafContext context) {
    return field instanceof SegmentField segment ? segment.findSortedLeads(order, context) : null;
  }

  /** Returns whether searches get the sorted leads that repay their cost. */
  boolean hasRoomForSortedLeads() {
    return field instanceof SegmentField segment && !segment.isFull();
  }

  /**
   * Sets {@code scores[i]} to the score of {@code documents[i]}, or to {@link Scorer#NO_MATCH}. A
   * clause without weights scores 0.
   */
  void scoreDocuments(int[] documents, int count, float[] scores, Scratch scratch) {
    loadRarePositions();
    int[] starts = scratch.borrowInts();
    int[] laneCounts = scratch.borrowInts();
    int[] matchedCounts = scratch.borrowInts();
    int[] frequencies = scratch.borrowInts();
    TokenRows rows = field.getRows().readRows(documents, count, starts, laneCounts);
    Arrays.fill(matchedCounts, 0, count, 0);
    Arrays.fill(scores, 0, count, 0);
    // In the order of the clause, since a sum of floats depends on it.
    for (int term = 0; term < termIds.length; term++) {
      if (documentCounts[term] > 0) {
        gatherFrequencies(rows, term, documents, count, starts, laneCounts, frequencies);
        for (int i = 0; i < count; i++) {
          matchedCounts[i] += -frequencies[i] >>> 31;
        }
        if (clause.isScored() && !clause.isPhrase()) {
          addScores(rows, term, starts, frequencies, count, scores);
        }
      }
    }
    if (clause.isPhrase()) {
      for (int i = 0; i < count; i++) {
        boolean hasAllTerms = matchedCounts[i] == termIds.length;
        frequencies[i] =
            hasAllTerms ? countPhrases(rows, documents[i], starts[i], laneCounts[i]) : 0;
        matchedCounts[i] = frequencies[i] == 0 ? 0 : termIds.length;
      }
      if (clause.isScored()) {
        addScores(rows, 0, starts, frequencies, count, scores);
      }
    }
    for (int i = 0, minimumCount = clause.minimumCount(); i < count; i++) {
      scores[i] = matchedCounts[i] < minimumCount ? Scorer.NO_MATCH : scores[i];
    }
    scratch.release(frequencies);
    scratch.release(matchedCounts);
    scratch.release(laneCounts);
    scratch.release(starts);
  }

  /**
   * Returns the score of a document with the length code {@code norm}, unless the clause is a
   * phrase. It has the term of {@code leadRank}, and the others with a bit in {@code termMask}:
   * twice if they have one in {@code twiceMask}, and else once.
   */
  float computeScore(int leadRank, int leadFrequency, int termMask, int twiceMask, int norm) {
    float score = 0;
    for (int rest = termMask | getTermBit(leadRank); rest != 0; rest &= rest - 1) {
      int term = Integer.numberOfTrailingZeros(rest);
      int frequency = term == termIndexes[leadRank] ? leadFrequency : 1 + (twiceMask >>> term & 1);
      score += weights[clause.weightIndexes()[term]].computeScore((float) frequency, norm);
    }
    return score;
  }

  /** Returns the bit of a term in a mask for {@link #computeScore}. */
  int getTermBit(int rank) {
    return 1 << termIndexes[rank];
  }

  private boolean tryFindTerms(LeafContext context) {
    for (int term = 0; term < termIds.length; term++) {
      termIds[term] = field.findTermId(clause.terms()[term].text());
    }
    for (int term = 0; term < termIds.length; term++) {
      if (termIds[term] >= 0) {
        documentCounts[term] = field.estimateDocumentCount(termIds[term]);
      } else if (termIds[term] == TokenRows.NO_TERM) {
        RareTerm rare = RareTerm.findTerm(clause.terms()[term], terms, field, context);
        if (rare == null) {
          return false;
        }
        rareTerms[term] = rare;
        documentCounts[term] = rare.lead().size;
      }
      if (documentCounts[term] > 0) {
        insertByRarity(term);
      }
    }
    return true;
  }

  /** This may be preempted, which would invalidate rows that have been read. */
  private void loadRarePositions() {
    for (int term = 0; term < rarePositions.length; term++) {
      if (rareTerms[term] != null && rarePositions[term] == null) {
        rarePositions[term] = new RarePositions(terms.findPostings(clause.terms()[term].text()));
      }
    }
  }

  private void insertByRarity(int term) {
    int rank = presentCount++;
    for (; rank > 0 && isRarer(term, termIndexes[rank - 1]); rank--) {
      termIndexes[rank] = termIndexes[rank - 1];
    }
    termIndexes[rank] = term;
  }

  /** Of two terms with equal counts, the one with the higher id lists the other. */
  private boolean isRarer(int term, int other) {
    return documentCounts[term] != documentCounts[other]
        ? documentCounts[term] < documentCounts[other]
        : Integer.compareUnsigned(termIds[term], termIds[other]) > 0;
  }

  private void gatherFrequencies(
      TokenRows rows,
      int term,
      int[] documents,
      int count,
      int[] starts,
      int[] laneCounts,
      int[] frequencies) {
    RareTerm rare = rareTerms[term];
    if (rare != null) {
      for (int i = 0; i < count; i++) {
        frequencies[i] = rare.decoded().countOccurrences(documents[i]);
      }
      return;
    }
    rows.gatherFrequencies(termIds[term], starts, laneCounts, count, frequencies);
  }

  private void addScores(
      TokenRows rows, int term, int[] starts, int[] frequencies, int count, float[] scores) {
    TermWeight weight = weights[clause.weightIndexes()[term]];
    for (int i = 0; i < count; i++) {
      if (frequencies[i] > 0) {
        scores[i] += weight.computeScore((float) frequencies[i], rows.getNorm(starts[i]));
      }
    }
  }

  /** Counts the occurrences of the rarest term around which the others have their positions. */
  private int countPhrases(TokenRows rows, int document, int start, int laneCount) {
    int lead = termIndexes[0];
    RareTerm rare = rareTerms[lead];
    int frequency = 0;
    if (rare != null) {
      RarePositions positions = requireNonNull(rarePositions[lead]);
      int first = positions.findFirstOccurrence(document);
      for (int i = rare.decoded().countOccurrences(document) - 1; i >= 0; i--) {
        frequency +=
            hasPhraseAround(rows, positions.getPosition(first + i), document, start, laneCount);
      }
      return frequency;
    }

    for (int position = 0; position < TokenRows.countPositions(laneCount); position++) {
      if (rows.getTermId(start, position) == termIds[lead]) {
        frequency += hasPhraseAround(rows, position, document, start, laneCount);
      }
    }
    return frequency;
  }

  /** Returns 1 if the phrase occurs with its rarest term at {@code leadPosition}, and else 0. */
  private int hasPhraseAround(
      TokenRows rows, int leadPosition, int document, int start, int laneCount) {
    int[] positions = clause.positions();
    for (int rank = 1; rank < presentCount; rank++) {
      int term = termIndexes[rank];
      int position = leadPosition + positions[term] - positions[termIndexes[0]];
      RareTerm rare = rareTerms[term];
      boolean occurs =
          position >= 0
              && (rare != null
                  ? requireNonNull(rarePositions[term]).occursAt(document, position)
                  : position < TokenRows.countPositions(laneCount)
                      && rows.getTermId(start, position) == termIds[term]);
      if (!occurs) {
        return 0;
      }
    }
    return 1;
  }
}
