package com.kavra.search.cluster.search.statistics;

import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Looks the statistics keys of one search up in a table, one key in each step. */
final class KeyLookup implements ResumableTask<long[]> {
  private final List<StatisticsKey> keys;
  private final ToLongFunction<StatisticsKey> table;
  private final long[] values;
  private int keyIndex;

  private KeyLookup(List<StatisticsKey> keys, ToLongFunction<StatisticsKey> table) {
    this.keys = keys;
    this.table = table;
    values = new long[keys.size()];
  }

  /** Returns the value of each key. Fuzzy keys are too slow for an I/O thread, and use a worker. */
  static CompletableFuture<long[]> lookUpValues(
      ReadScope scope, List<StatisticsKey> keys, ToLongFunction<StatisticsKey> table) {
    KeyLookup lookup = new KeyLookup(keys, table);
    for (StatisticsKey key : keys) {
      if (key.kind() == StatisticsKey.Kind.FUZZY_FREQUENCY) {
        return scope.submitTask(lookup);
      }
    }
    return CompletableFuture.completedFuture(lookup.runToCompletion());
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (keyIndex < values.length) {
      values[keyIndex] = table.applyAsLong(keys.get(keyIndex));
      keyIndex++;
      if (slice.isExpired()) {
        break;
      }
    }
    return keyIndex == values.length;
  }

  @Override
  public long[] getResult() {
    return values;
  }
}
