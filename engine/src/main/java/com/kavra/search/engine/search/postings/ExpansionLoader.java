package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads {@link PostingsKey.Expansions}. Frequent terms are read in place, so their size costs
 * nothing here. Rare terms are merged, so that a search probes few sets. Not thread-safe.
 */
final class ExpansionLoader implements StepwiseBuilder<Postings> {
  /** The work of a step, in postings. */
  private static final int STEP_BUDGET = 16_384;

  /** The work of finding and opening a term. */
  private static final int TERM_COST = 256;

  /** Bounds the sort of merged postings, which does not yield. */
  private static final int MAX_MERGED_POSTING_COUNT = 1 << 16;

  /** An array with its spare capacity, and the buffer of the sort. */
  private static final int POSTING_BYTES = 12;

  private static final int MIN_FREQUENT_DOCUMENT_COUNT = 1024;

  private final TermCursor cursor;

  /** The terms of the cursor that have fewer edits than the key. */
  private final TermPattern closerTerms;

  private final int maxDocument;
  private final int maxRareDocumentCount;
  private final List<IndexedPostings> parts = new ArrayList<>();
  private MergedFrequencies.Builder rareTerms = new MergedFrequencies.Builder();

  /** Creates a loader, given a {@code cursor} over the terms of {@code pattern}. */
  ExpansionLoader(TermPattern.Fuzzy pattern, TermCursor cursor, int maxDocument) {
    this.cursor = cursor;
    this.closerTerms = pattern.withMaxEdits(pattern.maxEdits() - 1);
    this.maxDocument = maxDocument;
    this.maxRareDocumentCount =
        Math.clamp(2L * BlockSet.getBlock(maxDocument), MIN_FREQUENT_DOCUMENT_COUNT, STEP_BUDGET);
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    for (int budget = STEP_BUDGET; budget > 0; budget -= TERM_COST) {
      TermCursor.Step step = cursor.advance();
      if (step == TermCursor.Step.END) {
        mergeRareTerms();
        return UnionPostings.unite(parts);
      }
      if (step == TermCursor.Step.NO_MATCH_YET) {
        break;
      }
      if (!closerTerms.matchesTerm(cursor.getTerm())) {
        TermPostings term = cursor.openPostings();
        addTerm(term);
        budget -= term.getDocumentCount();
      }
    }
    return null;
  }

  private void addTerm(TermPostings term) {
    int documentCount = term.getDocumentCount();
    if (documentCount > maxRareDocumentCount) {
      CurrentTask.reserveMemory(UnionPostings.PART_BYTES + term.getMemoryBytes());
      parts.add(new IndexedPostings(term));
    } else if (documentCount > 0) {
      CurrentTask.reserveMemory((long) (documentCount + term.getRepeatingCount()) * POSTING_BYTES);
      rareTerms.addTerm(term);
      if (rareTerms.getPostingCount() >= MAX_MERGED_POSTING_COUNT) {
        mergeRareTerms();
      }
    }
  }

  private void mergeRareTerms() {
    if (rareTerms.getPostingCount() > 0) {
      parts.add(new IndexedPostings(rareTerms.build(maxDocument)));
      rareTerms = new MergedFrequencies.Builder();
    }
  }
}
