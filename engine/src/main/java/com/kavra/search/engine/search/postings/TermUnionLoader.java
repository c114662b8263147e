package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.engine.search.match.DocumentSet;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the documents of a pattern's terms in a bitmap. Not thread-safe. */
final class TermUnionLoader implements LeafKey.Loader<Postings> {
  /** The work of a step, in postings. */
  private static final int STEP_BUDGET = 32_768;

  /** The work of one step of the cursor, in postings. */
  private static final int CURSOR_STEP_COST = 1024;

  private final TermCursor cursor;
  private final FixedBitSet documents;
  private @Nullable PostingsEnum postings;

  TermUnionLoader(TermCursor cursor, int maxDocument) {
    this.cursor = cursor;
    this.documents = new FixedBitSet(maxDocument);
  }

  @Override
  public @Nullable Postings advance() throws IOException {
    long budget = STEP_BUDGET;
    while (budget > 0) {
      if (postings != null && postings.docID() != DocIdSetIterator.NO_MORE_DOCS) {
        long width = (long) documents.length() * STEP_BUDGET / Math.max(postings.cost(), 1) + 1;
        postings.intoBitSet(
            (int) Math.min(postings.docID() + width, documents.length()), documents, 0);
        budget -= Math.min(postings.cost(), STEP_BUDGET);
        continue;
      }
      budget -= CURSOR_STEP_COST;
      TermCursor.Step step = cursor.advance();
      if (step == TermCursor.Step.END) {
        return postings == null
            ? Postings.EMPTY
            : Postings.withoutScores(DocumentSet.fromBits(documents));
      }
      if (step == TermCursor.Step.MATCH) {
        postings = cursor.getTermsEnum().postings(postings, PostingsEnum.NONE);
        postings.nextDoc();
      }
    }
    return null;
  }
}
