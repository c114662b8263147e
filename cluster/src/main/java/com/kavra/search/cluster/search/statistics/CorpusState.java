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
record CorpusState(Map<ShardId, Long> textChangeCounts, boolean isDocumentCountKnown) {
  static CorpusState of(List<ShardProgress> shards) {
    Map<ShardId, Long> textChangeCounts = HashMap.newHashMap(shards.size());
    boolean isDocumentCountKnown = true;
    for (ShardProgress shard : shards) {
      // After a redirect, a search may have read a shard twice.
      textChangeCounts.merge(shard.shardId(), shard.textChangeCount(), Math::max);
      isDocumentCountKnown &= shard.wholeShard();
    }
    return new CorpusState(textChangeCounts, isDocumentCountKnown);
  }
}
