package com.kavra.search.engine.storage.state;

import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.model.PartitionId;
import java.util.Map;
import java.util.function.Predicate;

/** The field totals of a shard and of each of its partitions in one snapshot. Never modified. */
public record PublishedTotals(
    FieldTotals shardTotals, Map<Integer, FieldTotals> totalsByPartitionOrdinal) {
  FieldStatistics sumPartitions(int fieldOrdinal, Predicate<PartitionId> partitions) {
    long documentCount = 0;
    long tokenCount = 0;
    for (Map.Entry<Integer, FieldTotals> entry : totalsByPartitionOrdinal.entrySet()) {
      if (partitions.test(PartitionId.fromOrdinal(entry.getKey()))) {
        FieldStatistics statistics = entry.getValue().get(fieldOrdinal);
        documentCount += statistics.documentCount();
        tokenCount += statistics.tokenCount();
      }
    }
    return new FieldStatistics(documentCount, tokenCount);
  }
}
