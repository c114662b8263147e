package com.kavra.search.engine.storage.merge;

import com.kavra.search.engine.storage.state.EngineSettings;
import com.kavra.search.engine.storage.state.MergeBudget.Cost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the next merge. Each segment adds a fixed cost to every search, so a shard normally keeps
 * very few. During a bulk load, merges of many equal segments write each document less often. See
 * journal/merge-policy.md.
 */
final class MergePolicy {
  /**
   * A segment that is not being merged.
   *
   * @param currentCount its live documents and tombstones
   * @param deadShare the share of its disk bytes that a merge would free
   * @param maxDeadShare the {@code deadShare} from which it is due for a rewrite
   * @param deadDocumentShare the share of its columns that a merge would free
   * @param maxEntryCount its documents, dead ones included, plus the later positions of its most
   *     repeated term
   * @param searchCount the searches that have read it
   */
  record Candidate<T>(
      T segment,
      int currentCount,
      double deadShare,
      double maxDeadShare,
      double deadDocumentShare,
      boolean isClustered,
      Cost mergeCost,
      long maxEntryCount,
      long searchCount) {
    boolean isWasteful() {
      return deadShare > maxDeadShare;
    }

    Candidate<T> withDiskBytes(long diskBytes) {
      return new Candidate<>(
          segment,
          currentCount,
          deadShare,
          maxDeadShare,
          deadDocumentShare,
          isClustered,
          new Cost(diskBytes, mergeCost.heapBytes()),
          maxEntryCount,
          searchCount);
    }
  }

  /** A bulk load soon merges a smaller segment again, so ordering it would be wasted. */
  private static final int LOADING_CLUSTERED_SCALE = 100;

  /** An engine that flushes fewer documents at once loads too slowly to omit the forward index. */
  private static final int MIN_LOADING_FLUSH_COUNT = 20_000;

  /**
   * Without searches, a load merges segments of this many chunks only once they are numerous. The
   * merge after the load would write their documents again.
   */
  private static final int MAX_LOADING_TIER_CHUNK_COUNT = 32;

  private static final int DOCUMENTS_PER_OCCASIONAL_SEARCH = 1_000;

  /** Under a storm of text updates, this halves the rewrites of the largest segment. */
  private static final double LOADING_DEAD_SHARE_SCALE = 1.6;

  /** The share of dead documents that is worth a rewrite while the heap is scarce. */
  static final double MIN_RECLAIMED_SHARE = 0.05;

  /** Id tables, revisions and the positions of a term are arrays of up to twice this length. */
  static final int MAX_ENTRY_COUNT = 1_000_000_000;

  private final EngineSettings settings;

  MergePolicy(EngineSettings settings) {
    this.settings = settings;
  }

  /** Returns whether a segment has had more searches than probes and occasional ones explain. */
  static boolean isSearched(long searchCount, int documentCount) {
    return searchCount > documentCount / DOCUMENTS_PER_OCCASIONAL_SEARCH;
  }

  /**
   * Returns the largest segment that is due, with the smaller ones that fit {@code limit}; or no
   * segment.
   */
  <T> List<Candidate<T>> findMerge(List<Candidate<T>> candidates, Workload workload, Cost limit) {
    List<Candidate<T>> sorted = new ArrayList<>(candidates);
    sorted.sort(Comparator.comparingInt(candidate -> -candidate.currentCount));
    for (int index = 0; index < sorted.size(); index++) {
      List<Candidate<T>> merge = selectAffordable(sorted.subList(index, sorted.size()), limit);
      if (!merge.isEmpty() && isDue(merge, workload, limit)) {
        return merge;
      }
    }
    if (sorted.size() <= 3 * settings.mergeFactor()) {
      return List.of();
    }
    List<Candidate<T>> smallest =
        selectAffordable(
            sorted.subList(sorted.size() - settings.mergeFactor(), sorted.size()), limit);
    return smallest.size() > 1 ? smallest : List.of();
  }

  /**
   * Returns the segment with the highest share of dead documents that is due by itself, or none.
   * Its {@code limit} is higher than that of a merge, so that dead documents can be removed from
   * any segment.
   */
  <T> List<Candidate<T>> findRewrite(
      List<Candidate<T>> candidates, Workload workload, Cost limit, boolean isHeapScarce) {
    return candidates.stream()
        .filter(candidate -> candidate.mergeCost.fits(limit))
        .filter(
            candidate ->
                (isHeapScarce && candidate.deadDocumentShare > MIN_RECLAIMED_SHARE)
                    || isDue(List.of(candidate), workload, limit))
        .max(Comparator.comparingDouble(Candidate::deadDocumentShare))
        .stream()
        .toList();
  }

  /** Returns whether {@code merge} should order its documents by topic. */
  <T> boolean shouldCluster(List<Candidate<T>> merge, Workload workload) {
    Candidate<T> largest = merge.getFirst();
    long documentCount = merge.stream().mapToLong(Candidate::currentCount).sum();
    if (workload != Workload.LOADING || largest.isClustered) {
      return documentCount >= settings.minClusteredDocumentCount();
    }
    return isSearched(largest.searchCount, largest.currentCount)
        && documentCount >= (long) LOADING_CLUSTERED_SCALE * settings.minClusteredDocumentCount();
  }

  /** Returns whether a flush should order its documents, which spares a merge for that alone. */
  boolean shouldClusterFlush(long documentCount, Workload workload) {
    return workload == Workload.SERVING && documentCount >= settings.minClusteredDocumentCount();
  }

  /** Returns whether a new segment gets a forward index at once, and not after a bulk load. */
  boolean shouldWriteForwardIndex(long documentCount, Workload workload) {
    return workload != Workload.LOADING || documentCount < MIN_LOADING_FLUSH_COUNT;
  }

  /** Returns whether the searches so far would have saved the cost of {@code merge}. */
  <T> boolean isRepaidBySearches(List<Candidate<T>> merge) {
    return SearchCostModel.isMergeCostAmortized(
        merge, settings.maxDeadShare() / EngineSettings.DEFAULT_MAX_DEAD_SHARE);
  }

  /** Returns the first candidate and those that fit beside it, or none if the first does not. */
  private static <T> List<Candidate<T>> selectAffordable(
      List<Candidate<T>> candidates, Cost limit) {
    List<Candidate<T>> selected = new ArrayList<>();
    Cost total = Cost.NONE;
    long entryCount = 0;
    for (Candidate<T> candidate : candidates) {
      if (total.add(candidate.mergeCost).fits(limit)
          && entryCount + candidate.maxEntryCount <= MAX_ENTRY_COUNT) {
        entryCount += candidate.maxEntryCount;
        total = total.add(candidate.mergeCost);
        selected.add(candidate);
      } else if (selected.isEmpty()) {
        break;
      }
    }
    return selected;
  }

  private <T> boolean isDue(List<Candidate<T>> merge, Workload workload, Cost limit) {
    Candidate<T> largest = merge.getFirst();
    long smallerCount = merge.stream().skip(1).mapToLong(Candidate::currentCount).sum();
    // Half a segment of slack, because segments of one tier differ by their dead documents.
    boolean isTierFull =
        2 * smallerCount >= largest.currentCount * (2L * settings.mergeFactor() - 3);
    // The share differs between nodes, so replicas start their large merges at different times.
    boolean isOutgrown =
        (double) smallerCount
            > settings.maxDeadShare() * (double) (largest.currentCount + smallerCount);
    boolean isDiskScarce = largest.mergeCost.diskBytes() > limit.diskBytes() / 2;
    return switch (workload) {
      case EXPORTING -> isTierFull;
      case LOADING ->
          (isTierFull
                  && (isSearched(largest.searchCount, largest.currentCount)
                      || largest.currentCount
                          < (long) MAX_LOADING_TIER_CHUNK_COUNT * settings.chunkDocumentCount()))
              || largest.deadShare > LOADING_DEAD_SHARE_SCALE * settings.maxDeadShare()
              || (largest.deadShare > settings.maxDeadShare() && isDiskScarce);
      case SERVING ->
          largest.isWasteful()
              || isOutgrown
              || isRepaidBySearches(merge)
              || (!largest.isClustered
                  && largest.currentCount >= settings.minClusteredDocumentCount());
    };
  }
}
