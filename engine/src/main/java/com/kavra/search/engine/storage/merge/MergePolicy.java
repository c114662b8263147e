package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.segment.Segment;
import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.storage.state.OpenLeaf;
import com.kavra.search.engine.storage.state.PartitionCounters;
import com.kavra.search.engine.storage.state.PartitionTotals;
import com.kavra.search.model.PartitionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next merge. Segment sizes are kept geometric, so that their number grows with the
 * logarithm of the shard's size. A large partition's segments merge only with each other, so that
 * it moves by hard link; all other segments are shared. See journal/shard-layout.md.
 */
final class MergePolicy {
  /**
   * Leaves to rewrite as one segment.
   *
   * @param extractedPartition if not null, only this partition is taken and the leaves remain
   */
  record Merge(List<OpenLeaf> leaves, @Nullable PartitionId extractedPartition) {}

  private static final int SHARED_GROUP = -1;

  private final EngineSettings settings;

  MergePolicy(EngineSettings settings) {
    this.settings = settings;
  }

  /**
   * Returns a merge of segments that are not being merged, or null if none is due. A merge may fill
   * half of {@code freeDiskBytes}; the rest is for the log, flushes and another merge.
   */
  @Nullable Merge findMerge(List<OpenLeaf> leaves, PartitionTotals totals, long freeDiskBytes) {
    boolean hasSeveralPartitions = totals.getAll().size() > 1;
    Map<Integer, List<OpenLeaf>> groups = new TreeMap<>();
    long unavailableCount = 0;
    for (OpenLeaf leaf : leaves) {
      if (leaf.isBuffered() || leaf.isMerging()) {
        unavailableCount += leaf.getColumns().getLiveCount();
      } else {
        int group = hasSeveralPartitions ? findGroup(leaf) : SHARED_GROUP;
        groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(leaf);
      }
    }
    Merge extraction =
        hasSeveralPartitions ? findExtraction(groups, totals, unavailableCount) : null;
    if (extraction != null) {
      return extraction;
    }
    for (List<OpenLeaf> group : groups.values()) {
      List<OpenLeaf> selected = selectSegments(group, freeDiskBytes / 2);
      if (!selected.isEmpty()) {
        return new Merge(selected, null);
      }
    }
    return null;
  }

  private int findGroup(OpenLeaf segment) {
    boolean isDedicated =
        segment.getPartitions().size() == 1
            && segment.getContent().getDocumentCount() >= settings.dedicatedDocumentCount() / 2;
    return isDedicated ? segment.getPartitions().iterator().next().toOrdinal() : SHARED_GROUP;
  }

  /** Finds a partition that is certain to have enough documents in the idle shared segments. */
  private @Nullable Merge findExtraction(
      Map<Integer, List<OpenLeaf>> groups, PartitionTotals totals, long unavailableCount) {
    for (PartitionCounters counters : totals.getAll()) {
      int ordinal = counters.getPartitionOrdinal();
      long sharedCount = counters.getStatistics().documentCount() - unavailableCount;
      for (OpenLeaf dedicated : groups.getOrDefault(ordinal, List.of())) {
        sharedCount -= dedicated.getColumns().getLiveCount();
      }
      if (sharedCount >= settings.dedicatedDocumentCount()) {
        List<OpenLeaf> holders =
            groups.getOrDefault(SHARED_GROUP, List.of()).stream()
                .filter(leaf -> leaf.hasPartition(ordinal))
                .toList();
        return new Merge(holders, PartitionId.fromOrdinal(ordinal));
      }
    }
    return null;
  }

  /** Returns the largest segment that is due, with all smaller ones. */
  private List<OpenLeaf> selectSegments(List<OpenLeaf> group, long maxWrittenBytes) {
    group.sort(Comparator.comparingInt(OpenLeaf::getCurrentCount).reversed());
    long smallerCount = group.stream().mapToLong(OpenLeaf::getCurrentCount).sum();
    for (int i = 0; i < group.size(); i++) {
      OpenLeaf segment = group.get(i);
      long currentCount = segment.getCurrentCount();

      smallerCount -= currentCount;
      // Half a segment of slack, because segments of one tier differ by their dead documents.
      boolean isOutgrown = 2 * smallerCount >= currentCount * (2L * settings.mergeFactor() - 3);
      boolean isWasteful =
          ((Segment) segment.getContent()).estimateUsedShare(segment.getCurrentCount())
              < 1 - settings.maxDeadShare();
      boolean isCrowded = group.size() - i > 3 * settings.mergeFactor();
      int firstIndex = isOutgrown || isWasteful ? i : group.size() - settings.mergeFactor();
      if ((isOutgrown || isWasteful || isCrowded)
          && estimateWrittenBytes(group.subList(firstIndex, group.size())) <= maxWrittenBytes) {
        return List.copyOf(group.subList(firstIndex, group.size()));
      }
    }
    return List.of();
  }

  private static long estimateWrittenBytes(List<OpenLeaf> segments) {
    return segments.stream()
        .mapToLong(leaf -> ((Segment) leaf.getContent()).estimateMergeBytes(leaf.getCurrentCount()))
        .sum();
  }
}
