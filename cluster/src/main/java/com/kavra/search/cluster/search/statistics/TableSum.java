package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.scheduler.TimeSlice;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Adds the tables that shards or nodes have counted for one search, one table in each step. */
final class TableSum implements ResumableTask<CountTable> {
  private static final long MAX_INLINE_BYTES = 32 << 10;

  private final Iterator<CountTable> remainingTables;
  private CountTable sum = CountTable.EMPTY;

  private TableSum(List<CountTable> tables) {
    remainingTables = tables.iterator();
  }

  /**
   * Returns the sum of {@code tables}. Small ones are added on the calling thread, so that their
   * search does not wait for a worker once more.
   */
  static CompletableFuture<CountTable> addTables(
      List<CountTable> tables, Function<TableSum, CompletableFuture<CountTable>> submitTask) {
    TableSum sum = new TableSum(tables);
    return tables.stream().mapToLong(CountTable::getMemoryBytes).sum() <= MAX_INLINE_BYTES
        ? CompletableFuture.completedFuture(sum.runToCompletion())
        : submitTask.apply(sum);
  }

  @Override
  public boolean run(TimeSlice slice) {
    while (remainingTables.hasNext()) {
      sum = sum.add(remainingTables.next());
      if (slice.isExpired()) {
        break;
      }
    }
    return !remainingTables.hasNext();
  }

  @Override
  public CountTable getResult() {
    return sum;
  }
}
