package com.kavra.search.engine.storage;

import com.google.common.reflect.Reflection;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.LeafSearcher;
import com.kavra.search.engine.search.cache.SearchCache;
import com.kavra.search.engine.search.plan.StatisticsKey;
import com.kavra.search.model.PartitionId;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Counts keys with and without the live counts, and records how often that reads a leaf. */
final class ObservedCounts {
  /** The methods of a leaf that give postings, lengths, columns or live documents. */
  private static final Set<String> DATA_METHOD_NAMES =
      Set.of(
          "getTerms",
          "getStoredTerms",
          "getFieldLengths",
          "getColumn",
          "getStoredColumn",
          "getLiveDocuments");

  private final LeafSearcher searcher = new LeafSearcher(new SearchCache(1 << 22));
  private long leafReadCount;

  /** Returns how often {@link #countKeys} has read the data of a leaf since the last call. */
  long takeLeafReadCount() {
    long count = leafReadCount;
    leafReadCount = 0;
    return count;
  }

  /** Counts as a search does. */
  long[] countKeys(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    List<Leaf> leaves = snapshot.getLeaves().stream().map(this::observeReads).toList();
    return runTask(keys, replaceResult(snapshot, "getLeaves", leaves), partitions);
  }

  /** Counts by a scan, and leaves the live counts unchanged. */
  long[] scanKeys(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return runTask(keys, replaceResult(snapshot, "findLiveCounts", null), partitions);
  }

  private long[] runTask(
      List<StatisticsKey> keys, EngineSnapshot snapshot, Predicate<PartitionId> partitions) {
    return searcher.startStatistics(keys, snapshot, partitions).runToCompletion().getValues(keys);
  }

  private Leaf observeReads(Leaf leaf) {
    return Reflection.newProxy(
        Leaf.class,
        (_, method, arguments) -> {
          leafReadCount += DATA_METHOD_NAMES.contains(method.getName()) ? 1 : 0;
          return invokeMethod(method, leaf, arguments);
        });
  }

  private static EngineSnapshot replaceResult(
      EngineSnapshot snapshot, String methodName, Object result) {
    return Reflection.newProxy(
        EngineSnapshot.class,
        (_, method, arguments) ->
            method.getName().equals(methodName)
                ? result
                : invokeMethod(method, snapshot, arguments));
  }

  private static Object invokeMethod(Method method, Object target, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
