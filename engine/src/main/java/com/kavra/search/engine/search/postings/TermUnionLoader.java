package com.kavra.search.engine.search.postings;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.batch.StepwiseBuilder;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.engine.postings.set.DocumentSetReader;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.scheduler.CurrentTask;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Collects the documents of a pattern's terms in a bitmap. Not thread-safe. */
final class TermUnionLoader implements StepwiseBuilder<Postings> {
  /** The work of a step, in postings or bitmap words. */
  private static final int STEP_BUDGET = 32_768;

  /** The work of one step of the cursor. */
  private static final int CURSOR_STEP_COST = 1024;

  private final TermCursor cursor;
  private final FixedBitSet union;
  private boolean hasTerm;

  // What remains of the current term: the members of a small set, or the windows of a large one.
  private DocumentSet documents = DocumentSet.getEmptySet();
  private DocumentSetReader members = new DocumentSetReader(documents);
  private Window window = new Window(BlockSet.EMPTY);

  TermUnionLoader(TermCursor cursor, int maxDocument) {
    this.cursor = cursor;
    CurrentTask.reserveMemory(maxDocument / Byte.SIZE);
    this.union = new FixedBitSet(maxDocument);
  }

  @Override
  public @Nullable Postings advance(Scratch scratch) {
    int budget = STEP_BUDGET;
    while (budget > 0) {
      if (members.hasMore()) {
        budget -= addMembers(scratch);
      } else if (window.moveToNext()) {
        budget -= addWindow(scratch);
      } else {
        budget -= CURSOR_STEP_COST;
        TermCursor.Step step = cursor.advance();
        if (step == TermCursor.Step.END) {
          return hasTerm
              ? ComputedPostings.withoutScores(DocumentSet.fromBits(union))
              : Postings.EMPTY;
        }
        if (step == TermCursor.Step.MATCH) {
          startTerm();
        }
      }
    }
    return null;
  }

  private void startTerm() {
    hasTerm = true;
    documents = cursor.openPostings().getDocuments();
    if (documents.getSize() > union.getBits().length / 2) {
      window = new Window(BlockSet.coverLeaf(union.length()).intersect(documents.getBlocks()));
    } else {
      members = new DocumentSetReader(documents);
    }
  }

  private int addMembers(Scratch scratch) {
    int[] batch = scratch.borrowInts();
    int count = members.readBatch(batch);
    DocumentSet.setBits(batch, 0, count, 0, union.getBits());
    scratch.release(batch);
    return count;
  }

  private int addWindow(Scratch scratch) {
    long[] words = scratch.borrowLongs();
    window.copyWords(union.getBits(), words);
    documents.orWords(window, words, scratch);
    window.storeWords(words, union.getBits());
    scratch.release(words);
    return window.getWordCount();
  }
}
