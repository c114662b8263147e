package com.kavra.search.engine.search.suggest;

import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The statistics of one index, for one search. */
public interface CountSource {
  /** Returns the number of live documents. */
  long getDocumentCount();

  /** Returns the values of {@code keys}, which may lag but usually cost only a lookup. */
  CompletableFuture<long[]> lookUpKeys(List<StatisticsKey> keys);

  /** Counts {@code keys} on the shards. The table has every term of a fuzzy key. */
  CompletableFuture<CountTable> countKeys(List<StatisticsKey> keys);

  <T> CompletableFuture<T> runOnWorker(Supplier<T> step);
}
