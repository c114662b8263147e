package com.kavra.search.engine.search.match;

import com.kavra.search.engine.batch.BatchConsumer;
import com.kavra.search.engine.batch.Compaction;
import com.kavra.search.engine.batch.MissedWeightCounter;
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
 * The documents for which the weights of the clauses that they do not match, their <em>loss</em>,
 * add up to at most a limit. It serves {@code minimum_should_match}, and the documents that can
 * still reach the threshold of a sum of scores.
 *
 * <p>The <em>leads</em> are the rarest clauses whose weights exceed the limit together, so a match
 * has one of them. A sparse block enumerates the leads, and a dense one adds up the losses of 64
 * documents at once.
 */
public final class WeightedUnion extends Matcher {
  private static final Comparator<Clause> RAREST_FOR_WEIGHT_FIRST =
      (left, right) ->
          Float.compare(
              left.matcher.getDensity() / left.weight, right.matcher.getDensity() / right.weight);

  /** The assumed share of the documents of the leads that match. */
  private static final float MATCHING_LEAD_SHARE = 0.25f;

  private final Matcher[] matchers;
  private final int[] weights;
  private final int leadCount;
  private final int maxLoss;
  private @Nullable BlockSummary summary;

  /** A matcher, and what a document loses by not matching it. */
  public record Clause(Matcher matcher, int weight) {}

  private WeightedUnion(
      Matcher[] matchers, int[] weights, int leadCount, int maxLoss, float density, Matcher union) {
    super(density, union.getProbeNanos(), 1.5f * union.getWordNanos());
    this.matchers = matchers;
    this.weights = weights;
    this.leadCount = leadCount;
    this.maxLoss = maxLoss;
  }

  /** Returns the simplest matcher of the documents that lose at most {@code maxLoss}. */
  public static Matcher create(List<Clause> clauses, int maxLoss) {
    int remainingLoss = maxLoss;
    for (Clause clause : clauses) {
      remainingLoss -= clause.matcher == NONE ? clause.weight : 0;
    }
    if (remainingLoss < 0) {
      return NONE;
    }
    List<Matcher> conditions = new ArrayList<>();
    List<Clause> optional = new ArrayList<>();
    for (Clause clause : clauses) {
      if (clause.matcher == NONE || clause.matcher == ALL || clause.weight == 0) {
        continue;
      }
      if (clause.weight > remainingLoss) {
        conditions.add(clause.matcher);
      } else {
        optional.add(clause);
      }
    }
    conditions.add(combineOptional(optional, remainingLoss));
    return Conjunction.intersect(conditions.toArray(Matcher[]::new));
  }

  private static Matcher combineOptional(List<Clause> clauses, int maxLoss) {
    clauses.sort(RAREST_FOR_WEIGHT_FIRST);
    Matcher[] matchers = new Matcher[clauses.size()];
    int[] weights = new int[clauses.size()];
    int totalWeight = 0;
    int minWeight = maxLoss;
    int leadCount = 0;
    float leadDensity = 0;
    for (int i = 0; i < matchers.length; i++) {
      matchers[i] = clauses.get(i).matcher;
      weights[i] = clauses.get(i).weight;
      if (totalWeight <= maxLoss) {
        leadCount++;
        leadDensity += matchers[i].getDensity();
      }
      totalWeight += weights[i];
      minWeight = Math.min(minWeight, weights[i]);
    }
    if (totalWeight <= maxLoss) {
      return ALL;
    }
    Matcher union = Disjunction.unite(matchers);
    return totalWeight - minWeight <= maxLoss
        ? union
        : new WeightedUnion(
            matchers,
            weights,
            leadCount,
            maxLoss,
            Math.min(1, leadDensity) * MATCHING_LEAD_SHARE,
            union);
  }

  @Override
  public List<CoveringTerm> listCoveringTerms() {
    return CoveringTerm.restrictAll(Disjunction.listCoveringTerms(matchers, leadCount), this);
  }

  @Override
  BlockSummary getSummary() {
    if (summary == null) {
      summary = BlockSummary.unite(matchers, leadCount);
    }
    return summary;
  }

  @Override
  public int retain(int[] documents, int count, Scratch scratch) {
    return retainWithinLoss(0, maxLoss, documents, count, scratch);
  }

  @Override
  void scanSparse(BlockSet blocks, Scratch scratch, BatchConsumer consumer) {
    for (int i = 0, earlierWeight = 0; i < leadCount; earlierWeight += weights[i++]) {
      int lead = i;
      int allowedLoss = maxLoss - earlierWeight;
      matchers[lead].scan(
          blocks,
          scratch,
          (documents, count) -> {
            int keptCount = retainWithinLoss(lead + 1, allowedLoss, documents, count, scratch);
            consumer.acceptIfAny(
                documents,
                Disjunction.removeMatches(matchers, lead, documents, keptCount, scratch));
          });
    }
  }

  @Override
  void fillWords(Window window, long[] words, Scratch scratch) {
    long[] matches = scratch.borrowLongs();
    Arrays.fill(words, 0, window.getWordCount(), -1L);
    try (MissedWeightCounter losses =
        new MissedWeightCounter(maxLoss, window.getWordCount(), scratch)) {
      for (int clause = 0; clause < matchers.length; clause++) {
        matchers[clause].fillWords(window, matches, scratch);
        losses.addLosses(matches, weights[clause], words);
      }
    }
    scratch.release(matches);
  }

  /** Keeps the documents that lose at most {@code allowedLoss} from {@code firstClause} on. */
  private int retainWithinLoss(
      int firstClause, int allowedLoss, int[] documents, int count, Scratch scratch) {
    int[] allowances = scratch.borrowInts();
    int[] flags = scratch.borrowInts();
    Arrays.fill(allowances, 0, count, allowedLoss);
    int keptCount = count;
    for (int clause = firstClause; clause < matchers.length && keptCount > 0; clause++) {
      CurrentTask.pollPreemption();
      matchers[clause].flagMatches(documents, keptCount, flags, scratch);
      int weight = weights[clause];
      for (int i = 0; i < keptCount; i++) {
        allowances[i] -= weight & (flags[i] - 1);
        flags[i] = ~allowances[i] >>> 31;
      }
      Compaction.retainFlagged(allowances, flags, keptCount);
      keptCount = Compaction.retainFlagged(documents, flags, keptCount);
    }
    scratch.release(flags);
    scratch.release(allowances);
    return keptCount;
  }
}
