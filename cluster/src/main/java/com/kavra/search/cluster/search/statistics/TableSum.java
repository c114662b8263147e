package com.kavra.search.cluster.search.statistics;

import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.scheduler.TimeSlice;
import java.util.Iterator;
import java.util.List;

/** Adds the tables that shards or nodes have counted for one search, one table in each step. */
final class TableSum implements ResumableTask<CountTable> {
  private final Iterator<CountTable> remainingTables;
  private CountTable sum = CountTable.EMPTY;

  TableSum(List<CountTable> tables) {
    remainingTables = tables.iterator();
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
