package com.kavra.search.engine.search.suggest;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The statistics of one index, for one search. */
public interface CountSource {
  /** The values of some keys, and the number of live documents in the index. */
  record Counts(CountTable table, long documentCount) {}

  /** Like {@link #countKeys}. The number of documents is an estimate before feature version 5. */
  CompletableFuture<Counts> countKeysAndDocuments(List<StatisticsKey> keys);

  /** Counts {@code keys} on the shards. The table has every term of a fuzzy key. */
  CompletableFuture<CountTable> countKeys(List<StatisticsKey> keys);

  <T> CompletableFuture<T> runOnWorker(Supplier<T> step);
}
