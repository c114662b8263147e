package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.DocumentBitmap;
import com.kavra.search.engine.postings.DocumentSet;
import com.kavra.search.engine.postings.DocumentSetReader;
import com.kavra.search.engine.search.cache.LeafKey;
import com.kavra.search.scheduler.CurrentTask;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the documents of a pattern's terms in a bitmap. Not thread-safe. */
final class TermUnionLoader implements LeafKey.Loader<Postings> {
  /** The work of a step, in postings or bitmap words. */
  private static final int STEP_BUDGET = 32_768;

  /** The work of one step of the cursor. */
  private static final int CURSOR_STEP_COST = 1024;

  private final TermCursor cursor;
  private final FixedBitSet union;
  private boolean hasTerm;

  // What remains of the current term: a list, or the words of a bitmap from an index on.
  private DocumentSetReader list = new DocumentSetReader(DocumentSet.getEmptySet());
  private @Nullable DocumentBitmap bitmap;
  private int nextWord;

  TermUnionLoader(TermCursor cursor, int maxDocument) {
    this.cursor = cursor;
    CurrentTask.reserveMemory(maxDocument / Byte.SIZE);
    this.union = new FixedBitSet(maxDocument);
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    int budget = STEP_BUDGET;
    while (budget > 0) {
      if (list.hasMore()) {
        budget -= addListBatch(scratch);
      } else if (bitmap != null) {
        budget -= addBitmapBatch(bitmap, scratch);
      } else {
        budget -= CURSOR_STEP_COST;
        TermCursor.Step step = cursor.advance();
        if (step == TermCursor.Step.END) {
          return hasTerm
              ? ComputedPostings.withoutScores(DocumentSet.fromBits(union))
              : Postings.EMPTY;
        }
        if (step == TermCursor.Step.MATCH) {
          startTerm(cursor.openPostings().getDocuments());
        }
      }
    }
    return null;
  }

  private void startTerm(DocumentSet documents) {
    hasTerm = true;
    if (documents instanceof DocumentBitmap termBitmap) {
      bitmap = termBitmap;
      nextWord = 0;
    } else {
      list = new DocumentSetReader(documents);
    }
  }

  private int addListBatch(Scratch scratch) {
    int[] documents = scratch.borrowInts();
    int count = list.readBatch(documents);
    for (int i = 0; i < count; i++) {
      union.set(documents[i]);
    }
    scratch.release(documents);
    return count;
  }

  private int addBitmapBatch(DocumentBitmap termBitmap, Scratch scratch) {
    long[] unionWords = union.getBits();
    long[] words = scratch.borrowLongs();
    int count = Math.min(unionWords.length - nextWord, words.length);
    termBitmap.copyWords(nextWord, words, count);
    for (int i = 0; i < count; i++) {
      unionWords[nextWord + i] |= words[i];
    }
    scratch.release(words);
    nextWord += count;
    bitmap = nextWord < unionWords.length ? termBitmap : null;
    return count;
  }
}
