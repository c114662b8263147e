package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.postings.set.BlockSet;
import com.kavra.search.engine.postings.set.Window;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The union of matchers. A sparse block is enumerated one clause after another, without the
 * documents of earlier clauses.
 */
public final class Disjunction extends Matcher {
  private static final Comparator<Matcher> DENSEST_FIRST =
      (left, right) -> Float.compare(right.getDensity(), left.getDensity());

  /** Densest first, so that the longest lists are probed against the fewest others. */
  private final Matcher[] clauses;

  private @Nullable BlockSummary summary;

  private Disjunction(Matcher[] clauses, float density, float probeNanos, float wordNanos) {
    super(density, probeNanos, wordNanos);
    this.clauses = clauses;
  }

  /** Returns the union of {@code matchers}, which is {@link #NONE} if there are none. */
  public static Matcher unite(Matcher... matchers) {
    Matcher[] clauses = new Matcher[matchers.length];
    int clauseCount = 0;
    float density = 0;
    float probeNanos = 0;
    float wordNanos = 0;
    for (Matcher clause : matchers) {
      if (clause == ALL) {
        return ALL;
      }
      if (clause != NONE) {
        clauses[clauseCount++] = clause;
        density += (1 - density) * clause.getDensity();
        probeNanos += clause.getProbeNanos() + 0.5f;
        wordNanos += clause.getWordNanos();
      }
    }
    if (clauseCount <= 1) {
      return clauseCount == 0 ? NONE : clauses[0];
    }
    Arrays.sort(clauses, 0, clauseCount, DENSEST_FIRST);
    return new Disjunction(Arrays.copyOf(clauses, clauseCount), density, probeNanos, wordNanos);
  }

  /** Returns the documents that match at least {@code minimumCount} of {@code matchers}. */
  public static Matcher requireAtLeast(int minimumCount, Matcher... matchers) {
    if (minimumCount <= 1) {
      return minimumCount == 1 ? unite(matchers) : ALL;
    }
    List<WeightedUnion.Clause> clauses = new ArrayList<>(matchers.length);
    for (Matcher matcher : matchers) {
      clauses.add(new WeightedUnion.Clause(matcher, 1));
    }
    return WeightedUnion.create(clauses, matchers.length - minimumCount);
  }

  @Override
  Matcher adaptToLead(float leadDensity) {
    Matcher[] adapted = adaptAllToLead(clauses, leadDensity);
    return adapted == clauses ? this : unite(adapted);
  }

  @Override
  public List<CoveringTerm> listCoveringTerms() {
    return listCoveringTerms(clauses, clauses.length);
  }

  /** Returns the covering terms of the union of the first {@code count} of {@code matchers}. */
  static List<CoveringTerm> listCoveringTerms(Matcher[] matchers, int count) {
    List<CoveringTerm> terms = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      if (!terms.addAll(matchers[i].listCoveringTerms())) {
        return List.of();
      }
    }
    return terms;
  }

  @Override
  BlockSummary getSummary() {
    if (summary == null) {
      summary = BlockSummary.unite(clauses, clauses.length);
    }
    return summary;
  }

  /** Counts one clause after another, without the matches of earlier ones. */
  @Override
  public @Nullable MatchCounter openListCounter(Matcher filter, int maxDocument) {
    MatchCounter first = clauses[0].openListCounter(filter, maxDocument);
    return first == null
        ? null
        : new MatchCounter() {
          private MatchCounter current = first;
          private int openedCount = 1;

          @Override
          public boolean hasMore() {
            return current.hasMore() || openedCount < clauses.length;
          }

          @Override
          public int countMatches(long targetCount, Scratch scratch) {
            if (!current.hasMore()) {
              Matcher uncounted = Complement.negate(unite(Arrays.copyOf(clauses, openedCount)));
              current =
                  MatchCounter.create(
                      Conjunction.intersect(clauses[openedCount++], filter, uncounted),
                      maxDocument);
            }
            return current.hasMore() ? current.countMatches(targetCount, scratch) : 0;
          }
        };
  }

  @Override
  public float measureDensity() {
    float density = 0;
    for (Matcher clause : clauses) {
      density += (1 - density) * clause.measureDensity();
    }
    return density;
  }

  @Override
  public int getMinimumCount(int maxDocument) {
    return clauses[0].getMinimumCount(maxDocument);
  }

  /** Prefers the one clause that has the most matches in each of its dense blocks. */
  @Override
  public @Nullable Matcher selectCountingSubset(float minDensity) {
    Matcher best = super.selectCountingSubset(minDensity);
    float bestYield = 0;
    for (Matcher clause : clauses) {
      Matcher subset = clause.selectCountingSubset(minDensity);
      float yield =
          subset == null
              ? 0
              : subset.getDensity() / (1 + subset.getSummary().denseBlocks().getSize());
      if (yield > bestYield) {
        best = subset;
        bestYield = yield;
      }
    }
    return best;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainByFlags(documents, count, scratch);
  }

  @Override
  public void mark(int[] documents, int count, int[] marks, Scratch scratch) {
    markByFlags(documents, count, marks, scratch);
  }

  @Override
  void flagMatches(int[] documents, int count, int[] flags, Scratch scratch) {
    clauses[0].flagMatches(documents, count, flags, scratch);
    int[] clauseFlags = scratch.borrowInts();
    for (int clause = 1; clause < clauses.length; clause++) {
      clauses[clause].flagMatches(documents, count, clauseFlags, scratch);
      for (int i = 0; i < count; i++) {
        flags[i] |= clauseFlags[i];
      }
    }
    scratch.release(clauseFlags);
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    for (int i = 0; i < clauses.length; i++) {
      int earlierCount = i;
      clauses[i].scan(
          blocks,
          scratch,
          (documents, count) ->
              consumer.acceptIfAny(
                  documents, removeMatches(clauses, earlierCount, documents, count, scratch)));
    }
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    clauses[0].fillWords(window, words, scratch);
    for (int i = 1; i < clauses.length; i++) {
      CurrentTask.pollPreemption();
      clauses[i].orWords(window, words, scratch);
    }
  }

  /**
   * Keeps the documents that none of the first {@code matcherCount} of {@code matchers} matches.
   */
  static int removeMatches(
      Matcher[] matchers, int matcherCount, int[] documents, int count, Scratch scratch) {
    int keptCount = count;
    for (int i = 0; i < matcherCount && keptCount > 0; i++) {
      keptCount = matchers[i].remove(documents, keptCount, scratch);
    }
    return keptCount;
  }
}
