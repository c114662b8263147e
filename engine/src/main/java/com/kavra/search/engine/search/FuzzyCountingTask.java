package com.kavra.search.engine.search;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.counts.CountView;
import com.kavra.search.engine.counts.CountedField;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.TimeSlice;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts the terms that match fuzzy keys. It expands each key in every leaf, and scans a term only
 * if the live counts lack it.
 */
final class FuzzyCountingTask implements ResumableTask<CountTable> {
  /** Most expansions are misspellings, whose scan is as fast as their expansion. */
  private static final int MIN_ADMITTED_COUNT = 256;

  private final CountView.@Nullable Reader counts;
  private final StatisticsTask scan;

  FuzzyCountingTask(
      List<StatisticsKey> fuzzyKeys,
      SearchCache cache,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions) {
    counts = CountingTask.openReader(snapshot, partitions);
    scan = new StatisticsTask(fuzzyKeys, cache, snapshot, partitions, this::findCount);
  }

  @Override
  public boolean run(TimeSlice slice) {
    if (!scan.run(slice)) {
      return false;
    }
    // A sum over several columns says nothing about each of them.
    if (counts != null && counts.getColumnCount() == 1 && counts.getSign(0) == 1) {
      scan.visitScannedTerms((field, term, count) -> admitTerm(counts, field, term, count));
    }
    return true;
  }

  @Override
  public CountTable getResult() {
    return scan.getResult();
  }

  private long findCount(String fieldName, BytesRef term) {
    CountedField field = counts == null ? null : counts.findField(fieldName);
    if (counts == null || field == null) {
      return CountTable.UNKNOWN;
    }
    long count = counts.sumCounts(new CountView.Key(field, term, /* isTokenCount= */ false));
    return count == CountView.UNKNOWN ? CountTable.UNKNOWN : count;
  }

  private static void admitTerm(
      CountView.Reader counts, String fieldName, BytesRef term, long count) {
    CountedField field = count < MIN_ADMITTED_COUNT ? null : counts.findField(fieldName);
    if (field != null) {
      CountView.Key key = new CountView.Key(field, term, /* isTokenCount= */ false);
      counts.admitKeys(field, List.of(key));
      counts.setCount(0, key, count);
    }
  }
}
