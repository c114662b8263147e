package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Collects the documents of a pattern's terms. A few frequent terms are read in place, and rare
 * ones are merged in a list, so that the prefix of a word costs little however large the leaf is.
 * Any more are united in a bitmap.
 */
final class TermUnionLoader implements StepwiseBuilder<Postings> {
  /** The work of a step, in postings or bitmap words. */
  private static final int STEP_BUDGET = 32_768;

  /** The work of one step of the cursor. */
  private static final int CURSOR_STEP_COST = 1024;

  private static final int MAX_IN_PLACE_TERM_COUNT = 3;
  private static final int MIN_IN_PLACE_DOCUMENT_COUNT = 2048;

  /** Sorting one document in this many costs as much as clearing and reading a bitmap. */
  private static final int INVERSE_MAX_LIST_DENSITY = 256;

  /** Bounds the sort, which does not yield. */
  private static final int MAX_LIST_SIZE = 1 << 17;

  /** An array with its spare capacity, and the buffer of the sort. */
  private static final long POSTING_BYTES = 12;

  private final TermCursor cursor;
  private final int maxDocument;
  private final int maxListSize;
  private final List<IndexedPostings> parts = new ArrayList<>();
  private int[] listedDocuments = new int[0];
  private int listSize;
  private @Nullable BitmapUnionBuilder bitmap;

  TermUnionLoader(TermCursor cursor, int maxDocument) {
    this.cursor = cursor;
    this.maxDocument = maxDocument;
    this.maxListSize = Math.min(MAX_LIST_SIZE, maxDocument / INVERSE_MAX_LIST_DENSITY);
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    for (int budget = STEP_BUDGET; budget > 0; ) {
      int work = bitmap == null ? 0 : bitmap.advance(scratch);
      budget -= work == 0 ? CURSOR_STEP_COST : work;
      TermCursor.Step step = work == 0 ? cursor.advance() : TermCursor.Step.NO_MATCH_YET;
      if (step == TermCursor.Step.END) {
        return createPostings();
      }
      if (step == TermCursor.Step.MATCH) {
        addTerm(cursor.openPostings());
      }
    }
    return null;
  }

  private void addTerm(TermPostings term) {
    int documentCount = term.getDocumentCount();
    if (bitmap != null) {
      bitmap.addSet(term.getDocuments());
    } else if (documentCount >= Math.max(MIN_IN_PLACE_DOCUMENT_COUNT, maxListSize / 8)
        && parts.size() < MAX_IN_PLACE_TERM_COUNT) {
      CurrentTask.reserveMemory(UnionPostings.PART_BYTES + term.getMemoryBytes());
      parts.add(new IndexedPostings(term));
    } else if (documentCount <= maxListSize - listSize) {
      CurrentTask.reserveMemory(documentCount * POSTING_BYTES);
      listedDocuments = ArrayUtil.grow(listedDocuments, listSize + documentCount);
      term.getDocuments().copyMembers(0, listedDocuments, listSize, documentCount);
      listSize += documentCount;
    } else {
      bitmap = new BitmapUnionBuilder(maxDocument);
      bitmap.addSet(DocumentSet.fromUnsortedArray(listedDocuments, listSize, maxDocument));
      bitmap.addSet(term.getDocuments());
      for (IndexedPostings part : parts) {
        bitmap.addSet(part.term().getDocuments());
      }
      parts.clear();
    }
  }

  private Postings createPostings() {
    DocumentSet merged =
        bitmap == null
            ? DocumentSet.fromUnsortedArray(listedDocuments, listSize, maxDocument)
            : bitmap.build();
    if (merged.getSize() > 0) {
      parts.add(
          new IndexedPostings(
              new MergedFrequencies(merged, DocumentSet.getEmptySet(), new int[1], 1)));
    }
    return UnionPostings.unite(parts);
  }
}
