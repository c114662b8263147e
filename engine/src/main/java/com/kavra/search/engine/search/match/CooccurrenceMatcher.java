package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.cooccurrence.TermIntersection;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.engine.search.terms.SegmentTerm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The documents that have all of several terms of one field, which it enumerates from the
 * co-occurrence index of the rarest. Not thread-safe.
 */
final class CooccurrenceMatcher extends Matcher {
  /** Probing with the documents of a rarer term costs less than finding its index. */
  private static final int MIN_LEAD_SIZE = Integer.getInteger("x.minlead", 128);

  /** More matches take too long to list in one step. */
  private static final int MAX_MATCH_COUNT = 1 << 18;

  /** If more of the lead's documents match, combining words costs less than sorting the matches. */
  private static final float MAX_MATCH_SHARE = 0.25f;

  /** The same documents, as an intersection of postings. */
  private final Matcher terms;

  private final TermIntersection intersection;
  private final int leadSize;
  private final int maxDocument;

  /** The most documents that are enumerated. */
  private final int maxCount;

  private int @Nullable [] sortedDocuments;

  private CooccurrenceMatcher(
      Matcher terms, TermIntersection intersection, int leadSize, int maxDocument, int maxCount) {
    super(
        Math.min(intersection.getEstimatedCount(), (float) maxCount) / maxDocument,
        terms.getProbeNanos(),
        terms.getWordNanos());
    this.terms = terms;
    this.intersection = intersection;
    this.leadSize = leadSize;
    this.maxDocument = maxDocument;
    this.maxCount = maxCount;
  }

  /**
   * Returns {@code clauses} with one matcher in place of terms whose intersection an index has, or
   * {@code clauses} itself if there are none.
   */
  static Matcher[] combineTerms(Matcher[] clauses) {
    SegmentTerm lead = null;
    for (Matcher clause : clauses) {
      SegmentTerm term = clause.getTerm();
      if (term != null
          && (lead == null || SegmentTerm.RAREST_FIRST.compare(term, lead) < 0)
          && listsAnyTerm(term, clauses)) {
        lead = term;
      }
    }
    if (lead == null || lead.getDocumentCount() < MIN_LEAD_SIZE) {
      return clauses;
    }
    List<Matcher> combined = new ArrayList<>();
    List<Matcher> others = new ArrayList<>();
    List<SegmentTerm> listedTerms = new ArrayList<>();
    for (Matcher clause : clauses) {
      SegmentTerm term = clause.getTerm();
      boolean isListed = term != null && lead.listsTerm(term) && listedTerms.add(term);
      (isListed || (term != null && term.isSameTerm(lead)) ? combined : others).add(clause);
    }
    TermIntersection intersection = lead.findIntersection(listedTerms);
    if (intersection == null) {
      return clauses;
    }
    Matcher terms = Conjunction.intersectPostings(combined.toArray(Matcher[]::new));
    others.add(
        new CooccurrenceMatcher(
            terms,
            intersection,
            lead.getDocumentCount(),
            lead.getMaxDocument(),
            Integer.MAX_VALUE));
    return others.toArray(Matcher[]::new);
  }

  private static boolean listsAnyTerm(SegmentTerm lead, Matcher[] clauses) {
    for (Matcher clause : clauses) {
      SegmentTerm term = clause.getTerm();
      if (term != null && lead.listsTerm(term)) {
        return true;
      }
    }
    return false;
  }

  /** The matches count as spread over all blocks, so that they are listed only for a scan. */
  @Override
  BlockSummary getSummary() {
    return isListed()
        ? new BlockSummary(BlockSet.ALL, BlockSet.EMPTY, getDensity() * BlockSet.BLOCK_DOCUMENTS)
        : terms.getSummary();
  }

  @Override
  public @Nullable Matcher selectCountingSubset(float minDensity) {
    return getDensity() < minDensity
        ? null
        : new CooccurrenceMatcher(
            terms,
            intersection,
            leadSize,
            maxDocument,
            (int) Math.ceil(minDensity * maxDocument) + 16);
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return terms.retain(documents, count, scratch);
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    terms.fillWords(window, words, scratch);
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    if (!isListed()) {
      terms.scanSparse(blocks, scratch, consumer);
      return;
    }
    int[] documents =
        sortedDocuments == null ? intersection.listDocuments(maxCount, scratch) : sortedDocuments;
    sortedDocuments = documents;
    blocks.scanDocuments(
        documents,
        document -> {
          int index = Arrays.binarySearch(documents, document);
          return index >= 0 ? index : ~index;
        },
        scratch,
        consumer);
  }

  private boolean isListed() {
    return getDensity() * maxDocument
        <= Math.min(MAX_MATCH_COUNT, Math.max(Scratch.BATCH_SIZE * 2, MAX_MATCH_SHARE * leadSize));
  }
}
