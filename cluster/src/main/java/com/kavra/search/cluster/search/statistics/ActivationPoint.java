package com.kavra.search.cluster.search.statistics;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import java.util.Map;

/**
 * The progress of an index at a time when every node had a staged version. That version takes
 * effect at the next change of text, so that searches with no write between them have the same
 * statistics.
 */
record ActivationPoint(IndexId indexId, long versionNumber, Map<ShardId, Long> textChangeCounts) {
  static final Codec<ActivationPoint> CODEC =
      Codec.of(
          (writer, point) -> {
            writer.writeLong(point.indexId.value()).writeLong(point.versionNumber);
            CorpusSummary.writeChangeCounts(writer, point.textChangeCounts);
          },
          reader ->
              new ActivationPoint(
                  new IndexId(reader.readLong()),
                  reader.readLong(),
                  CorpusSummary.readChangeCounts(reader)));

  /** Returns whether any of {@code shards} has applied a later change. */
  boolean isPassed(List<ShardProgress> shards) {
    for (ShardProgress shard : shards) {
      if (shard.textChangeCount() > textChangeCounts.getOrDefault(shard.shardId(), 0L)) {
        return true;
      }
    }
    return false;
  }
}
