package com.kavra.search.engine.search;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Lists;
import com.google.common.collect.Table;
import com.kavra.search.engine.EngineSnapshot;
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
import com.kavra.search.engine.search.result.RankedHit;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.score.Scorer;
import com.kavra.search.engine.search.score.TermWeight;
import com.kavra.search.engine.search.sort.TopHits;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.scheduler.TimeSlice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Scores known hits by some plans. The result has a row for each plan, with NaN where a hit does
 * not match, or where a function has no result for it.
 */
final class HitScoringTask implements ResumableTask<float[][]> {
  private static final long FAILURE_BYTES = 256;

  private final List<QueryPlan> plans;
  private final List<RankedHit> hits;
  private final TermWeight[] weights;
  private final CacheSession session;
  private final TermResolver terms;
  private final IdResolver ids;
  private final float[][] scores;

  /** By the indexes of plan and hit, the reason why a function has no result. */
  private final Table<Integer, Integer, String> failures = HashBasedTable.create();

  /** For each leaf that is still to be scored, the indexes of its hits. */
  private final Deque<List<Integer>> pendingLeaves;

  private @Nullable LeafContext context;
  private int planIndex;

  HitScoringTask(
      List<QueryPlan> plans,
      List<RankedHit> hits,
      TermWeight[] weights,
      SearchCache cache,
      EngineSnapshot snapshot) {
    this.plans = plans;
    this.hits = hits;
    this.weights = weights;
    session = new CacheSession(cache, snapshot);
    terms = new TermResolver(snapshot, /* defersPhrases= */ true);
    ids = IdResolver.createForHits(snapshot);
    CurrentTask.reserveMemory((long) plans.size() * hits.size() * Float.BYTES);
    scores = new float[plans.size()][hits.size()];
    pendingLeaves =
        new ArrayDeque<>(
            IntStream.range(0, hits.size())
                .boxed()
                .collect(
                    Collectors.groupingBy(index -> TopHits.getLeafIndex(hits.get(index).address())))
                .values());
  }

  @Override
  public boolean run(TimeSlice slice) {
    Scratch scratch = Scratch.acquireForThread();
    while (!pendingLeaves.isEmpty()) {
      if (scoreLeaf(pendingLeaves.getFirst(), slice, scratch) && ++planIndex == plans.size()) {
        pendingLeaves.removeFirst();
        context = null;
        planIndex = 0;
      }
      if (slice.isExpired()) {
        break;
      }
    }
    return pendingLeaves.isEmpty();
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
  private boolean scoreLeaf(List<Integer> hitIndexes, TimeSlice slice, Scratch scratch) {
    if (context == null) {
      context = session.openLeaf(TopHits.getLeafIndex(hits.get(hitIndexes.getFirst()).address()));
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
    for (List<Integer> batch : Lists.partition(hitIndexes, Scratch.BATCH_SIZE)) {
      scoreOrRecordFailures(scorer, batch, scratch);
    }
    return true;
  }

  private void scoreOrRecordFailures(Scorer scorer, List<Integer> batch, Scratch scratch) {
    try {
      scoreBatch(scorer, batch, scratch);
    } catch (KavraException e) {
      if (e.getType() != ErrorType.ILLEGAL_ARGUMENT) {
        throw e;
      }
      Scratch released = Scratch.acquireForThread();
      if (batch.size() > 1) {
        batch.forEach(hitIndex -> scoreOrRecordFailures(scorer, List.of(hitIndex), released));
      } else {
        CurrentTask.reserveMemory(FAILURE_BYTES);
        scores[planIndex][batch.getFirst()] = Float.NaN;
        failures.put(planIndex, batch.getFirst(), e.getMessage());
      }
    }
  }

  private void scoreBatch(Scorer scorer, List<Integer> batch, Scratch scratch) {
    CurrentTask.pollPreemption();
    int[] documents = scratch.borrowInts();
    float[] batchScores = scratch.borrowFloats();
    for (int i = 0; i < batch.size(); i++) {
      documents[i] = TopHits.getDocument(hits.get(batch.get(i)).address());
    }
    scorer.score(documents, batch.size(), batchScores, scratch);
    for (int i = 0; i < batch.size(); i++) {
      scores[planIndex][batch.get(i)] =
          batchScores[i] == Scorer.NO_MATCH ? Float.NaN : batchScores[i];
    }
    scratch.release(batchScores);
    scratch.release(documents);
  }
}
