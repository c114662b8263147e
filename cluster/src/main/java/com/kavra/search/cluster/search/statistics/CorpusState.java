package com.kavra.search.cluster.search.statistics;

import com.kavra.search.model.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The logged state of an index that one read saw. It determines the statistics of a search.
 *
 * @param isDocumentCountKnown false while a shard holds the hidden copy of a moving partition
 */
record CorpusState(
    Map<ShardId, Long> textChangeCounts, long documentCount, boolean isDocumentCountKnown) {
  static CorpusState of(List<ShardProgress> shards) {
    Map<ShardId, Long> textChangeCounts = HashMap.newHashMap(shards.size());
    long documentCount = 0;
    boolean isDocumentCountKnown = true;
    for (ShardProgress shard : shards) {
      // After a redirect, a search may have read a shard twice.
      textChangeCounts.merge(shard.shardId(), shard.textChangeCount(), Math::max);
      documentCount += shard.documentCount();
      isDocumentCountKnown &= shard.wholeShard();
    }
    return new CorpusState(textChangeCounts, documentCount, isDocumentCountKnown);
  }

  /** Returns how many changes the shards of this state have applied since {@code earlierCounts}. */
  long countChangesSince(Map<ShardId, Long> earlierCounts) {
    long changeCount = 0;
    for (Map.Entry<ShardId, Long> entry : textChangeCounts.entrySet()) {
      changeCount += Math.max(0, entry.getValue() - earlierCounts.getOrDefault(entry.getKey(), 0L));
    }
    return changeCount;
  }
}
