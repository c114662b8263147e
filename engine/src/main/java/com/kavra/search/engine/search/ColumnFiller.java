package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.counts.CountView;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.FeatureStatistics;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import org.apache.lucene.util.BytesRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans the searched terms in a partition that is about to arrive or leave, on a background thread,
 * so that its column of the live counts is complete at the cutover. One run borrows the snapshot of
 * a search for a short time, and a later search starts the next.
 */
record ColumnFiller(
    CountView.Reader counts, int columnIndex, SearchCache cache, EngineSnapshot snapshot) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ColumnFiller.class);
  private static final int KEYS_PER_SCAN = 32;

  /** Well below the time for which the live counts can revert to a snapshot. */
  private static final long MAX_RUN_NANOS = Duration.ofMillis(50).toNanos();

  /** Starts a run for a column that lacks counts, if there is one and no run is active. */
  static void startDueRun(CountView.Reader counts, SearchCache cache, EngineSnapshot snapshot) {
    int columnIndex = counts.tryClaimFill();
    if (columnIndex < 0) {
      return;
    }
    ColumnFiller filler = new ColumnFiller(counts, columnIndex, cache, snapshot);
    if (!snapshot.tryRetain()) {
      counts.finishFill(columnIndex, /* isComplete= */ false);
      return;
    }
    try {
      counts.getFillExecutor().execute(filler::fillColumn);
    } catch (RejectedExecutionException _) {
      filler.finishRun(/* isComplete= */ false);
    }
  }

  private void fillColumn() {
    long startNanos = System.nanoTime();
    boolean isComplete = false;
    try {
      while (!isComplete && System.nanoTime() - startNanos < MAX_RUN_NANOS) {
        List<CountView.Key> keys = counts.takeUnfilledKeys(columnIndex, KEYS_PER_SCAN);
        isComplete = keys.isEmpty();
        scanKeys(keys);
      }
    } catch (RuntimeException e) {
      LOGGER.debug("Could not count some terms of a moving partition, so searches will", e);
    } finally {
      finishRun(isComplete);
    }
  }

  private void finishRun(boolean isComplete) {
    snapshot.release();
    counts.finishFill(columnIndex, isComplete);
  }

  private void scanKeys(List<CountView.Key> keys) {
    List<StatisticsKey> scannedKeys = keys.stream().map(ColumnFiller::toStatisticsKey).toList();
    CountTable table =
        new StatisticsTask(
                scannedKeys,
                cache,
                snapshot,
                requireNonNullElse(
                    counts.getPartitionFilter(columnIndex), SearchScope.ALL_PARTITIONS))
            .runToCompletion();
    for (int i = 0; i < keys.size(); i++) {
      counts.setCount(columnIndex, keys.get(i), table.getCount(scannedKeys.get(i)));
    }
  }

  private static StatisticsKey toStatisticsKey(CountView.Key key) {
    String field =
        FeatureStatistics.getFieldName(
            key.field().name(), key.field().sources().getFirst().options());
    BytesRef term = key.term();
    if (term != null) {
      return new StatisticsKey(StatisticsKey.Kind.EXACT_FREQUENCY, field, term.utf8ToString());
    }
    return new StatisticsKey(
        key.isTokenCount() ? StatisticsKey.Kind.TOKEN_COUNT : StatisticsKey.Kind.DOCUMENT_COUNT,
        field,
        "");
  }
}
