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
  /** So few matches are scanned in a few steps, each of which tests them all. */
  private static final int MAX_UNSORTED_COUNT = 3 * Scratch.BATCH_SIZE;

  /** More matches take too long to list in one step. */
  private static final int MAX_MATCH_COUNT = 1 << 18;

  /** If more of the lead's documents match, combining words costs less than sorting the matches. */
  private static final float MAX_MATCH_SHARE = 0.25f;

  /** The same documents, as an intersection of postings. */
  private final Matcher terms;

  private final TermIntersection intersection;
  private final int leadSize;
  private final int maxDocument;

  /** Sorted if there are many. */
  private int @Nullable [] listedDocuments;

  private CooccurrenceMatcher(
      Matcher terms, TermIntersection intersection, int leadSize, int maxDocument) {
    super(
        intersection.getEstimatedCount() / maxDocument,
        terms.getProbeNanos(),
        terms.getWordNanos());
    this.terms = terms;
    this.intersection = intersection;
    this.leadSize = leadSize;
    this.maxDocument = maxDocument;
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
    if (lead == null) {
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
    if (intersection == null || hasRarerTerm(others, intersection.getEstimatedCount())) {
      return clauses;
    }
    Matcher terms = Conjunction.intersectPostings(combined.toArray(Matcher[]::new));
    others.add(
        new CooccurrenceMatcher(
            terms, intersection, lead.getDocumentCount(), lead.getMaxDocument()));
    return others.toArray(Matcher[]::new);
  }

  /**
   * Such a term, a filter for example, leads with fewer documents than the intersection would list.
   */
  private static boolean hasRarerTerm(List<Matcher> clauses, float documentCount) {
    for (Matcher clause : clauses) {
      SegmentTerm term = clause.getTerm();
      if (term != null && term.getDocumentCount() < documentCount) {
        return true;
      }
    }
    return false;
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
  public MatchCounter openListCounter(Matcher filter, int leafSize) {
    return new MatchCounter() {
      private int readCount;
      private int matchCount;
      private boolean hasMore = true;

      @Override
      public boolean hasMore() {
        return hasMore;
      }

      @Override
      public int countMatches(long targetCount, Scratch scratch) {
        int batchSize =
            (int)
                Math.min(
                    Scratch.BATCH_SIZE, (targetCount + 16f) * (readCount + 1f) / (matchCount + 1f));
        int[] documents = scratch.borrowInts();
        int count = intersection.copyDocuments(readCount, batchSize, documents, scratch);
        int keptCount = count == 0 ? 0 : filter.retain(documents, count, scratch);
        scratch.release(documents);
        hasMore = count == batchSize;
        readCount += count;
        matchCount += keptCount;
        return keptCount;
      }
    };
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
    int[] documents = getDocuments(scratch);
    if (documents.length <= MAX_UNSORTED_COUNT) {
      blocks.scanDocuments(documents, 0, documents.length, scratch, consumer);
      return;
    }
    blocks.scanSortedDocuments(
        documents,
        document -> {
          int index = Arrays.binarySearch(documents, document);
          return index >= 0 ? index : ~index;
        },
        scratch,
        consumer);
  }

  private int[] getDocuments(Scratch scratch) {
    if (listedDocuments == null) {
      listedDocuments = intersection.listDocuments(scratch);
      if (listedDocuments.length > MAX_UNSORTED_COUNT) {
        Arrays.sort(listedDocuments);
      }
    }
    return listedDocuments;
  }

  private boolean isListed() {
    return getDensity() * maxDocument
        <= Math.min(MAX_MATCH_COUNT, Math.max(Scratch.BATCH_SIZE * 2, MAX_MATCH_SHARE * leadSize));
  }
}
