package com.kavra.search.cluster.planner;

import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.IndexSetting;
import java.util.List;

/**
 * Decides how many copies each shard of an index has.
 *
 * <p>A search of four small shards costs far more CPU time than a search of one that holds the same
 * documents. With {@code cluster.max_group_mb}, and unless {@code index.number_of_replicas} is set,
 * nodes that join therefore receive further copies, and the shards stay whole. See
 * journal/search-replicas.md.
 */
final class CopyCountPolicy {
  /** Below this size for each group of nodes, an index is taken to be at the start of its load. */
  static final long MIN_GROUP_BYTES = 256L << 20;

  /** Every copy applies every write, so a group is split when it can form two of this size. */
  private static final int TARGET_GROUP_NODE_COUNT = 12;

  private CopyCountPolicy() {}

  /** {@code shards} are those of {@code index} that are not draining. */
  static int computeCopyCount(
      IndexMetadata index,
      List<ShardInfo> shards,
      long indexBytes,
      int nodeCount,
      LayoutContext context) {
    int configuredCount = Math.min(index.getCopyCount(), nodeCount);
    if (shards.isEmpty()
        || context.maxGroupBytes() == 0
        || index.settings().hasValue(IndexSetting.NUMBER_OF_REPLICAS)) {
      return configuredCount;
    }
    long hostCount =
        shards.stream().flatMap(shard -> shard.getPlannedHosts().stream()).distinct().count();
    int currentCopyCount = shards.getFirst().getPlannedHosts().size();
    long currentGroupCount = hostCount / currentCopyCount;
    boolean addsCopies = nodeCount > hostCount && indexBytes / currentGroupCount >= MIN_GROUP_BYTES;
    if (!addsCopies && currentCopyCount <= index.getCopyCount()) {
      return configuredCount;
    }
    long minGroupCount =
        Math.max(
            nodeCount / TARGET_GROUP_NODE_COUNT,
            Math.ceilDiv(context.clusterBytes(), context.maxGroupBytes()));
    return (int) Math.max(configuredCount, nodeCount / Math.max(currentGroupCount, minGroupCount));
  }
}
