package com.kavra.search.engine.search;

import static java.util.Objects.requireNonNullElse;

import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.counts.CountView;
import com.kavra.search.engine.counts.CountedField;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.FeatureStatistics;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.engine.search.statistics.CountTable;
import com.kavra.search.engine.search.statistics.KeyCounts;
import com.kavra.search.model.PartitionId;
import com.kavra.search.scheduler.TimeSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts keys over the live documents of some partitions. It reads the snapshot's totals and live
 * counts, and scans only for what those lack, which it then adds to them. It leaves fuzzy keys to
 * {@link FuzzyCountingTask}.
 */
final class CountingTask implements ResumableTask<KeyCounts> {
  /** Stands for the keys that the live counts do not keep, which are scanned in every read. */
  private static final int NO_COLUMN = -1;

  private final List<StatisticsKey> keys;
  private final SearchCache cache;
  private final EngineSnapshot snapshot;
  private final Predicate<PartitionId> partitions;
  private final long[] values;

  private boolean isStarted;
  private CountView.@Nullable Reader reader;

  /** The scans that remain, at most one for each column. */
  private final List<Scan> scans = new ArrayList<>(0);

  /** The keys that one column lacks. */
  private static final class Scan {
    final int columnIndex;
    final IntList keyIndexes = new IntArrayList();

    /** Parallel to {@link #keyIndexes}, and empty for {@link #NO_COLUMN}. */
    final List<CountView.Key> countKeys = new ArrayList<>();

    @Nullable StatisticsTask task;

    Scan(int columnIndex) {
      this.columnIndex = columnIndex;
    }
  }

  CountingTask(
      List<StatisticsKey> keys,
      SearchCache cache,
      EngineSnapshot snapshot,
      Predicate<PartitionId> partitions) {
    this.keys = keys;
    this.cache = cache;
    this.snapshot = snapshot;
    this.partitions = partitions;
    values = new long[keys.size()];
  }

  @Override
  public boolean run(TimeSlice slice) {
    if (!isStarted) {
      isStarted = true;
      lookUpKeys();
    }
    while (!scans.isEmpty()) {
      Scan scan = scans.getLast();
      scan.task = scan.task != null ? scan.task : startScan(scan);
      if (!scan.task.run(slice)) {
        return false;
      }
      finishScan(scan, scan.task.getResult());
      scans.removeLast();
    }
    return true;
  }

  @Override
  public KeyCounts getResult() {
    return new KeyCounts(values, CountTable.EMPTY);
  }

  /** Returns null if the snapshot has no live counts that add up to {@code partitions}. */
  static CountView.@Nullable Reader openReader(
      EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    CountView view = snapshot.findLiveCounts();
    return view == null
        ? null
        : view.openReader(partitions == SearchScope.ALL_PARTITIONS ? null : partitions);
  }

  private void lookUpKeys() {
    CountView.Reader counts = openReader(snapshot, partitions);
    reader = counts;
    CountView.@Nullable Key[] countKeys = new CountView.Key[values.length];
    for (int keyIndex = 0; keyIndex < values.length; keyIndex++) {
      StatisticsKey key = keys.get(keyIndex);
      long total = StatisticsTask.findTotal(key, snapshot, partitions);
      if (total != CountTable.UNKNOWN) {
        values[keyIndex] = total;
      } else if (key.fuzzyPattern() == null) {
        countKeys[keyIndex] = counts == null ? null : toCountKey(counts, key);
        if (countKeys[keyIndex] == null) {
          getScan(NO_COLUMN).keyIndexes.add(keyIndex);
        }
      }
    }
    if (counts != null) {
      addColumnCounts(counts, countKeys);
      ColumnFiller.startDueRun(counts, cache, snapshot);
    }
  }

  private void addColumnCounts(CountView.Reader counts, CountView.@Nullable Key[] countKeys) {
    int columnCount = counts.getColumnCount();
    long[] columnCounts = counts.getCounts(countKeys);
    for (int keyIndex = 0; keyIndex < values.length; keyIndex++) {
      CountView.Key countKey = countKeys[keyIndex];
      for (int columnIndex = 0; countKey != null && columnIndex < columnCount; columnIndex++) {
        int sign = counts.getSign(columnIndex);
        long count = columnCounts[keyIndex * columnCount + columnIndex];
        if (count != CountView.UNKNOWN) {
          values[keyIndex] += sign * count;
        } else if (sign != 0) {
          Scan scan = getScan(columnIndex);
          scan.keyIndexes.add(keyIndex);
          scan.countKeys.add(countKey);
        }
      }
    }
  }

  /** Returns null unless the live counts keep {@code key}. */
  private static CountView.@Nullable Key toCountKey(CountView.Reader counts, StatisticsKey key) {
    CountedField field = counts.findField(FeatureStatistics.getMappedName(key.field()));
    if (field == null
        || field.isRankFeature() != FeatureStatistics.isFeature(key.field())
        || (field.isRankFeature() && !key.isTotal())) {
      return null;
    }
    return new CountView.Key(
        field,
        key.isTotal() ? null : new BytesRef(key.term()),
        key.kind() == StatisticsKey.Kind.TOKEN_COUNT);
  }

  private Scan getScan(int columnIndex) {
    for (Scan scan : scans) {
      if (scan.columnIndex == columnIndex) {
        return scan;
      }
    }
    scans.add(new Scan(columnIndex));
    return scans.getLast();
  }

  private StatisticsTask startScan(Scan scan) {
    List<StatisticsKey> scannedKeys = scan.keyIndexes.intStream().mapToObj(keys::get).toList();
    CountView.Reader counts = reader;
    if (counts == null || scan.columnIndex == NO_COLUMN) {
      return new StatisticsTask(scannedKeys, cache, snapshot, partitions);
    }
    Map<String, List<CountView.Key>> keysByField = new LinkedHashMap<>();
    for (CountView.Key key : scan.countKeys) {
      keysByField.computeIfAbsent(key.field().name(), _ -> new ArrayList<>()).add(key);
    }
    keysByField.values().forEach(group -> counts.admitKeys(group.getFirst().field(), group));
    return new StatisticsTask(
        scannedKeys,
        cache,
        snapshot,
        requireNonNullElse(
            counts.getPartitionFilter(scan.columnIndex), SearchScope.ALL_PARTITIONS));
  }

  private void finishScan(Scan scan, CountTable table) {
    CountView.Reader counts = reader;
    for (int i = 0; i < scan.keyIndexes.size(); i++) {
      int keyIndex = scan.keyIndexes.getInt(i);
      long count = table.getCount(keys.get(keyIndex));
      if (counts == null || scan.columnIndex == NO_COLUMN) {
        values[keyIndex] = count;
      } else {
        values[keyIndex] += counts.getSign(scan.columnIndex) * count;
        counts.setCount(scan.columnIndex, scan.countKeys.get(i), count);
      }
    }
  }
}
