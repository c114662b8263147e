package com.kavra.search.engine.search;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.search.cache.CacheSession;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.match.Matcher;
import com.kavra.search.engine.search.match.ValueResolver;
import com.kavra.search.engine.search.plan.IdResolver;
import com.kavra.search.engine.search.plan.LeafBinder;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.postings.TermResolver;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scores known hits by some plans. The result has a row for each plan, with NaN where a hit does
 * not match, or where a function has no result for it.
 */
final class HitScoringTask implements ResumableTask<float[][]> {
  private static final long FAILURE_BYTES = 256;

  /** Enough for {@code SearchRequest.MAX_RESULT_WINDOW} hits. */
  private static final int INDEX_BITS = 18;

  private final List<QueryPlan> plans;
  private final long[] addresses;
  private final TermWeight[] weights;
  private final CacheSession session;
  private final TermResolver terms;
  private final IdResolver ids;
  private final float[][] scores;

  /** By the indexes of plan and hit, the reason why a function has no result. */
  private final Table<Integer, Integer, String> failures = HashBasedTable.create();

  /** The indexes of the hits, by leaf and then by document. */
  private final int[] order;

  /** The document number of each hit in {@link #order}. */
  private final int[] documents;

  /** The range of {@link #order} that is in the current leaf. */
  private int leafStart;

  private int leafEnd;

  private @Nullable LeafContext context;
  private int planIndex;

  HitScoringTask(
      List<QueryPlan> plans,
      long[] addresses,
      TermWeight[] weights,
      SearchCache cache,
      EngineSnapshot snapshot) {
    this.plans = plans;
    this.addresses = addresses;
    this.weights = weights;
    session = new CacheSession(cache, snapshot);
    terms = new TermResolver(snapshot, /* defersPhrases= */ true);
    ids = IdResolver.createForHits(snapshot);
    CurrentTask.reserveMemory((long) plans.size() * addresses.length * Float.BYTES);
    scores = new float[plans.size()][addresses.length];
    order = sortByAddress(addresses);
    documents = IntStream.of(order).map(index -> TopHits.getDocument(addresses[index])).toArray();
    leafStart = plans.isEmpty() ? order.length : 0;
  }

  /**
   * Returns this task as one that throws a 400 if a function has no result. {@code featureNames} is
   * by plan, or empty.
   */
  ResumableTask<float[][]> failOnMissingResult(List<String> featureNames) {
    return mapResult(
        result -> {
          if (failures.isEmpty()) {
            return result;
          }
          int row = Collections.min(failures.rowKeySet());
          throw ErrorType.ILLEGAL_ARGUMENT.createException(
              "%s%s",
              featureNames.isEmpty() ? "" : "feature [" + featureNames.get(row) + "]: ",
              Collections.min(failures.row(row).values()));
        });
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    while (leafStart < order.length) {
      if (scoreLeaf(slice, scratch) && ++planIndex == plans.size()) {
        leafStart = leafEnd;
        context = null;
        planIndex = 0;
      }
      if (slice.isExpired()) {
        break;
      }
    }
    return leafStart == order.length;
  }

  @Override
  public float[][] getResult() {
    return scores;
  }

  /** Returns a score of the result, or the reason why a function has none. */
  SortValue getOutcome(int rowIndex, int hitIndex) {
    String failure = failures.get(rowIndex, hitIndex);
    return failure == null
        ? new SortValue.OfFloat(scores[rowIndex][hitIndex])
        : new SortValue.OfString(failure);
  }

  /**
   * Scores the hits of one leaf by the current plan. Returns false if a load must be resumed first.
   */
  private boolean scoreLeaf(TimeSlice slice, Scratch scratch) {
    if (context == null) {
      int leafIndex = TopHits.getLeafIndex(addresses[order[leafStart]]);
      while (leafEnd < order.length
          && TopHits.getLeafIndex(addresses[order[leafEnd]]) == leafIndex) {
        leafEnd++;
      }
      context = session.openLeaf(leafIndex);
    }
    ColumnFeature feature = ColumnFeature.tryMatch(plans.get(planIndex));
    if (feature != null && tryReadColumn(feature, context.getLeaf(), scratch)) {
      return true;
    }
    if (!context.resumeLoading(slice, scratch)) {
      return false;
    }
    Scorer scorer =
        new LeafBinder(context, weights, terms, ids, ValueResolver.FOR_HITS, Matcher.ALL)
            .bindScorer(plans.get(planIndex), Matcher.ALL);
    if (context.isSuspended()) {
      return false;
    }
    for (int start = leafStart; start < leafEnd; start += Scratch.BATCH_SIZE) {
      scoreOrRecordFailures(scorer, start, Math.min(Scratch.BATCH_SIZE, leafEnd - start), scratch);
    }
    return true;
  }

  private void scoreOrRecordFailures(Scorer scorer, int start, int count, Scratch scratch) {
    try {
      scoreBatch(scorer, start, count, scratch);
    } catch (KavraException e) {
      if (e.getType() != ErrorType.ILLEGAL_ARGUMENT) {
        throw e;
      }
      Scratch released = Scratch.acquireForThread();
      if (count > 1) {
        IntStream.range(start, start + count)
            .forEach(position -> scoreOrRecordFailures(scorer, position, 1, released));
      } else {
        CurrentTask.reserveMemory(FAILURE_BYTES);
        scores[planIndex][order[start]] = Float.NaN;
        failures.put(planIndex, order[start], e.getMessage());
      }
    }
  }

  private void scoreBatch(Scorer scorer, int start, int count, Scratch scratch) {
    CurrentTask.pollPreemption();
    int[] batch = scratch.borrowInts();
    float[] batchScores = scratch.borrowFloats();
    System.arraycopy(documents, start, batch, 0, count);
    scorer.score(batch, count, batchScores, scratch);
    storeScores(batchScores, start, count);
    scratch.release(batchScores);
    scratch.release(batch);
  }

  private boolean tryReadColumn(ColumnFeature feature, Leaf leaf, Scratch scratch) {
    int[] batch = scratch.borrowInts();
    float[] batchScores = scratch.borrowFloats();
    boolean isScored = true;
    for (int start = leafStart; isScored && start < leafEnd; start += Scratch.BATCH_SIZE) {
      int count = Math.min(Scratch.BATCH_SIZE, leafEnd - start);
      System.arraycopy(documents, start, batch, 0, count);
      isScored = feature.tryScore(leaf, batch, count, batchScores, scratch);
      storeScores(batchScores, start, count);
    }
    scratch.release(batchScores);
    scratch.release(batch);
    return isScored;
  }

  private void storeScores(float[] batchScores, int start, int count) {
    float[] row = scores[planIndex];
    for (int i = 0; i < count; i++) {
      row[order[start + i]] = batchScores[i] == Scorer.NO_MATCH ? Float.NaN : batchScores[i];
    }
  }

  /**
   * Sorts longs that hold an address above its index. Any order gives the same scores, so the lost
   * bits of an address do no harm.
   */
  private static int[] sortByAddress(long[] addresses) {
    long[] keys = new long[addresses.length];
    Arrays.setAll(keys, index -> addresses[index] << INDEX_BITS | index);
    Arrays.sort(keys);
    int[] indexes = new int[keys.length];
    Arrays.setAll(indexes, position -> (int) keys[position] & ((1 << INDEX_BITS) - 1));
    return indexes;
  }
}
