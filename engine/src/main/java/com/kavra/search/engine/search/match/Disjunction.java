package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.Scratch;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The union of matchers. It is enumerated through words, or, if that is cheaper, one clause after
 * another, without the documents of earlier clauses.
 */
public final class Disjunction extends Matcher {
  private static final Comparator<Matcher> DENSEST_FIRST =
      (left, right) -> Float.compare(right.getDensity(), left.getDensity());

  /** Densest first, so that the longest lists are probed against the fewest others. */
  private final Matcher[] clauses;

  private final boolean isScannedByWords;

  private Disjunction(
      Matcher[] clauses, float density, float clauseScanNanos, float probeNanos, float wordNanos) {
    super(
        density,
        Math.min(clauseScanNanos, estimateWordScanNanos(wordNanos, density)),
        probeNanos,
        wordNanos);
    this.clauses = clauses;
    this.isScannedByWords = getScanNanos() < clauseScanNanos;
  }

  /** Returns the union of {@code matchers}, which is {@link #NONE} if there are none. */
  public static Matcher unite(Matcher... matchers) {
    Matcher[] clauses = listNonEmpty(matchers);
    if (clauses.length <= 1) {
      return clauses.length == 0 ? NONE : clauses[0];
    }
    float unmatchedShare = 1;
    float scanNanos = 0;
    float probeNanos = 0;
    float wordNanos = 0;
    for (Matcher clause : clauses) {
      if (clause == ALL) {
        return ALL;
      }
      unmatchedShare *= 1 - clause.getDensity();
      scanNanos += clause.getScanNanos() + clause.getDensity() * probeNanos;
      probeNanos += clause.getProbeNanos() + 0.5f;
      wordNanos += clause.getWordNanos();
    }
    return new Disjunction(clauses, 1 - unmatchedShare, scanNanos, probeNanos, wordNanos);
  }

  /** Returns the documents that match at least {@code minimumCount} of {@code matchers}. */
  public static Matcher requireAtLeast(int minimumCount, Matcher... matchers) {
    if (minimumCount <= 1) {
      return minimumCount == 1 ? unite(matchers) : ALL;
    }
    Matcher[] clauses = listNonEmpty(matchers);
    if (minimumCount >= clauses.length) {
      return minimumCount == clauses.length ? Conjunction.intersect(clauses) : NONE;
    }
    // A match misses at most length - minimumCount clauses, so it has one of any longer list.
    Matcher candidates = unite(Arrays.copyOfRange(clauses, minimumCount - 1, clauses.length));
    return Conjunction.intersect(
        candidates,
        new ProbeMatcher(0.5f, 3f * clauses.length) {
          @Override
          public int retain(int[] documents, int count, Scratch scratch) {
            return retainAtLeast(clauses, minimumCount, documents, count, scratch);
          }
        });
  }

  @Override
  public int getMinimumCount(int maxDocument) {
    return clauses[0].getMinimumCount(maxDocument);
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainAtLeast(clauses, 1, documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    int[] clauseCounts = scratch.borrowInts();
    countMatchingClauses(clauses, documents, count, clauseCounts, scratch);
    for (int i = 0; i < count; i++) {
      marks[i] += Math.min(clauseCounts[i], 1);
    }
    scratch.release(clauseCounts);
  }

  @Override
  public void scan(int from, int to, Scratch scratch, BatchConsumer consumer) {
    if (isScannedByWords) {
      super.scan(from, to, scratch, consumer);
      return;
    }
    for (int i = 0; i < clauses.length; i++) {
      int earlierCount = i;
      clauses[i].scan(
          from,
          to,
          scratch,
          (documents, count) -> {
            int keptCount = count;
            for (int j = 0; j < earlierCount && keptCount > 0; j++) {
              keptCount = clauses[j].remove(documents, keptCount, scratch);
            }
            if (keptCount > 0) {
              consumer.accept(documents, keptCount);
            }
          });
    }
  }

  @Override
  void fillWords(int from, int to, long[] words, Scratch scratch) {
    clauses[0].fillWords(from, to, words, scratch);
    for (int i = 1; i < clauses.length; i++) {
      clauses[i].orWords(from, to, words, scratch);
    }
  }

  private static int retainAtLeast(
      Matcher[] clauses, int minimumCount, int[] documents, int count, Scratch scratch) {
    int[] marks = scratch.borrowInts();
    countMatchingClauses(clauses, documents, count, marks, scratch);
    for (int i = 0; minimumCount > 1 && i < count; i++) {
      marks[i] = (minimumCount - 1 - marks[i]) >>> 31;
    }
    int keptCount = Compaction.retainFlagged(documents, marks, count);
    scratch.release(marks);
    return keptCount;
  }

  private static void countMatchingClauses(
      Matcher[] clauses, int[] documents, int count, int[] clauseCounts, Scratch scratch) {
    Arrays.fill(clauseCounts, 0, count, 0);
    for (Matcher clause : clauses) {
      clause.mark(documents, count, clauseCounts, scratch);
    }
  }

  private static Matcher[] listNonEmpty(Matcher[] matchers) {
    Matcher[] clauses = new Matcher[matchers.length];
    int size = 0;
    for (Matcher matcher : matchers) {
      if (matcher != NONE) {
        clauses[size++] = matcher;
      }
    }
    Arrays.sort(clauses, 0, size, DENSEST_FIRST);
    return size == clauses.length ? clauses : Arrays.copyOf(clauses, size);
  }
}
