package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.serving.ShardView;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.SnapshotSearcher;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountRounding;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.IndexId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Guesses the statistics of a search, so that it needs no counting round. The replies carry the
 * true counts, and the search repeats if their rounded sum differs. So a hint never decides a score
 * (I7). Thread-safe.
 */
public final class StatisticsHints {
  private static final long MAX_BYTES = 64 << 20;

  private final SnapshotSearcher searcher;
  private final CountCache hints;

  public StatisticsHints(SearchEnvironment environment) {
    searcher = environment.searcher();
    hints =
        new CountCache(
            Math.min(
                MAX_BYTES,
                environment.scheduler().getHeapAccounts().termStatistics.getLimitBytes() / 4));
  }

  /** Returns the probable statistics of {@code keys}, or null if the search should count first. */
  public @Nullable SearchStatistics guessStatistics(ReadPlan plan, List<StatisticsKey> keys) {
    long[] values = new long[keys.size()];
    for (int i = 0; i < values.length; i++) {
      StatisticsKey key = keys.get(i);
      // The highest frequency among several terms is no sum over the shards.
      values[i] =
          key.fuzzyPattern() != null
              ? CountTable.UNKNOWN
              : hints.getValue(plan.index().id(), 0, key);
      if (values[i] == CountTable.UNKNOWN) {
        return null;
      }
    }
    return new SearchStatistics(values, null);
  }

  /** Records the rounded {@code values} of {@code keys}, which a search has counted. */
  public void recordValues(IndexId indexId, List<StatisticsKey> keys, long[] values) {
    for (int i = 0; i < values.length; i++) {
      if (keys.get(i).fuzzyPattern() == null
          && hints.getValue(indexId, 0, keys.get(i)) != values[i]) {
        hints.putValue(indexId, 0, keys.get(i), values[i]);
      }
    }
  }

  /**
   * Counts {@code keys} in {@code view}, for a search that its coordinator has scored with {@code
   * guessedValues}.
   */
  public ResumableTask<ShardCounts> startCounts(
      IndexId indexId, List<StatisticsKey> keys, long[] guessedValues, ShardView view) {
    return searcher
        .startStatistics(keys, view.snapshot().engine(), view.getPartitionFilter())
        .mapResult(
            table -> {
              long[] values = new long[keys.size()];
              for (int i = 0; i < values.length; i++) {
                StatisticsKey key = keys.get(i);
                values[i] =
                    table.getValue(
                        key.kind() == StatisticsKey.Kind.DOCUMENT_FREQUENCY
                            ? new StatisticsKey(
                                StatisticsKey.Kind.EXACT_FREQUENCY, key.field(), key.term())
                            : key);
              }
              return new ShardCounts(values);
            });
  }

  /**
   * Completes in {@code scope} with the statistics that follow from {@code counts}, which cover
   * {@code plan} exactly once.
   */
  public CompletableFuture<SearchStatistics> sumCounts(
      ReadScope scope, ReadPlan plan, List<StatisticsKey> keys, List<ShardCounts> counts) {
    long[] sums = new long[keys.size()];
    for (int i = 0; i < sums.length; i++) {
      for (ShardCounts shard : counts) {
        sums[i] += shard.values()[i];
      }
      if (keys.get(i).kind() == StatisticsKey.Kind.DOCUMENT_FREQUENCY) {
        sums[i] = Math.max(1, sums[i]); // As in CountTable.
      }
    }
    CountRounding.roundValues(keys, sums);
    recordValues(plan.index().id(), keys, sums);
    return CompletableFuture.completedFuture(new SearchStatistics(sums, null));
  }
}
