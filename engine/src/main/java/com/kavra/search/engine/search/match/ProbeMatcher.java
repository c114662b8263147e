package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Scratch;
import java.util.function.IntPredicate;

/** A matcher that can only test documents, and so is enumerated by testing all of them. */
public abstract class ProbeMatcher extends Matcher {
  protected ProbeMatcher(float density, float probeNanos) {
    super(density, probeNanos + 0.3f, probeNanos, probeNanos + 0.3f + density);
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
  public final void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
    ALL.scan(
        from,
        to,
        scratch,
        (documents, count) -> {
          int keptCount = retain(documents, count, scratch);
          if (keptCount > 0) {
            consumer.accept(documents, keptCount);
          }
        });
  }

  @Override
  final void fillWords(int from, int to, long[] words, Scratch scratch) {
    fillWordsByScan(from, to, words, scratch);
  }
}
