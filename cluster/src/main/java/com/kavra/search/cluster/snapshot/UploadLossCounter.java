package com.kavra.search.cluster.snapshot;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.model.PartitionId;
import java.time.Duration;
import java.util.List;

/**
 * Counts how often the upload of each partition has lost its node. The upload may be the cause, so
 * it must neither end one replica after another nor be repeated for ever. Confined to the control
 * executor.
 */
final class UploadLossCounter {
  static final int MAX_LOSS_COUNT = 11;

  /** Lets the lost nodes restart before the upload reaches a third replica. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

  private final Multiset<PartitionId> lossCounts = HashMultiset.create();

  /** Returns the highest loss count among {@code partitions}, including this loss. */
  int recordLoss(List<PartitionId> partitions) {
    lossCounts.addAll(partitions);
    return partitions.stream().mapToInt(lossCounts::count).max().orElse(0);
  }

  /** Returns the delay of the next attempt. The first loss is an ordinary fault. */
  static Duration getRetryDelay(int lossCount) {
    return lossCount < 2 ? Duration.ZERO : RETRY_DELAY;
  }

  /** Forgets the losses, after an attempt that has stored more than those before it. */
  void resetCounts() {
    lossCounts.clear();
  }
}
