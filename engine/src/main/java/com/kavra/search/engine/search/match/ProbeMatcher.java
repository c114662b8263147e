package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.Window;
import java.util.function.IntPredicate;

/** A matcher that can only test documents, and so is enumerated by testing all of them. */
public abstract class ProbeMatcher extends Matcher {
  protected ProbeMatcher(float density, float probeNanos) {
    super(density, probeNanos, BlockSet.BLOCK_DOCUMENTS * (probeNanos + EXTRACTION_NANOS));
  }

  /** Returns the matcher of the documents that satisfy {@code predicate}. */
  public static Matcher fromPredicate(IntPredicate predicate, float density, float probeNanos) {
    return new ProbeMatcher(density, probeNanos) {
      @Override
      public int retain(int[] documents, int count, Scratch scratch) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
          if (predicate.test(documents[i])) {
            documents[keptCount++] = documents[i];
          }
        }
        return keptCount;
      }
    };
  }

  @Override
  public final boolean isLateFilter() {
    return true;
  }

  @Override
  final void scanDense(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    ALL.scanDense(
        blocks,
        scratch,
        (documents, count) -> consumer.acceptIfAny(documents, retain(documents, count, scratch)));
  }

  @Override
  final void fillWords(Window window, long[] words, Scratch scratch) {
    fillWordsByIntersection(window, words, scratch);
  }

  @Override
  final void andWords(Window window, long[] words, Scratch scratch) {
    clearMismatches(window, words, words, scratch);
  }
}
