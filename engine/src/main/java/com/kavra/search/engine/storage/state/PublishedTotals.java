package com.kavra.search.engine.storage.state;

import com.google.common.collect.MapMaker;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.model.PartitionFilter;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.PartitionMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The field totals of a shard and of each of its partitions in one snapshot. Thread-safe. */
public final class PublishedTotals {
  private final FieldTotals shardTotals;
  private final PartitionMap<FieldTotals> partitionTotals;

  /** The keys of {@link #partitionTotals}. Successive totals share it until those change. */
  private final Set<PartitionId> partitions;

  /** The last sum of each selection of {@link #partitions}, by field. Shared like that set. */
  private final Map<PartitionFilter.Selection, Map<Integer, Sum>> lastSums;

  private record Sum(PartitionMap<FieldTotals> partitionTotals, FieldStatistics statistics) {
    static final Sum ZERO = new Sum(PartitionMap.getEmpty(), new FieldStatistics(0, 0));
  }

  /** Neither argument may be modified afterwards. */
  PublishedTotals(FieldTotals shardTotals, PartitionMap<FieldTotals> partitionTotals) {
    this(
        shardTotals,
        partitionTotals,
        new LazyPartitionSet(() -> partitionTotals.toSortedMap().keySet()),
        new MapMaker().weakKeys().concurrencyLevel(1).makeMap());
  }

  private PublishedTotals(
      FieldTotals shardTotals,
      PartitionMap<FieldTotals> partitionTotals,
      Set<PartitionId> partitions,
      Map<PartitionFilter.Selection, Map<Integer, Sum>> lastSums) {
    this.shardTotals = shardTotals;
    this.partitionTotals = partitionTotals;
    this.partitions = partitions;
    this.lastSums = lastSums;
  }

  /** Returns later totals of the same partitions. */
  PublishedTotals withTotals(FieldTotals newShardTotals, PartitionMap<FieldTotals> newTotals) {
    return new PublishedTotals(newShardTotals, newTotals, partitions, lastSums);
  }

  FieldTotals getShardTotals() {
    return shardTotals;
  }

  PartitionMap<FieldTotals> getPartitionTotals() {
    return partitionTotals;
  }

  Set<PartitionId> getPartitions() {
    return partitions;
  }

  /**
   * Visits only the partitions that differ from the last sum of the same {@link PartitionFilter}.
   */
  @SuppressWarnings("ReferenceEquality")
  FieldStatistics sumPartitions(int fieldOrdinal, Predicate<PartitionId> filter) {
    Map<Integer, Sum> sumsByField =
        lastSums.computeIfAbsent(
            PartitionFilter.from(filter).selectPartitions(partitions),
            _ -> new ConcurrentHashMap<>());
    Sum last = sumsByField.getOrDefault(fieldOrdinal, Sum.ZERO);
    if (last.partitionTotals == partitionTotals) {
      return last.statistics;
    }
    FieldStatistics[] sum = {last.statistics};
    partitionTotals.forEachChange(
        last.partitionTotals,
        (partition, totals) -> {
          if (filter.test(partition)) {
            FieldTotals previous = last.partitionTotals.findValue(partition);
            FieldStatistics added = totals.get(fieldOrdinal);
            FieldStatistics removed =
                previous == null ? Sum.ZERO.statistics : previous.get(fieldOrdinal);
            sum[0] =
                new FieldStatistics(
                    sum[0].documentCount() + added.documentCount() - removed.documentCount(),
                    sum[0].tokenCount() + added.tokenCount() - removed.tokenCount());
          }
        });
    sumsByField.put(fieldOrdinal, new Sum(partitionTotals, sum[0]));
    return sum[0];
  }
}
