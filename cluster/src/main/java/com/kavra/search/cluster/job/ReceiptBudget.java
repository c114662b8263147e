package com.kavra.search.cluster.job;

import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.model.job.Job;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the heap of the receipts that all shards together keep for one job. They drop those before
 * its last checkpoint at its next write. Confined to the job executor.
 */
final class ReceiptBudget {
  /** The active tasks divide this. One that pauses keeps its last share, so 32 hold up to 18 MB. */
  private static final long SHARED_BYTES = 4 << 20;

  /** Also the share of a job that is not a task. It fits a default batch with ids of 64 bytes. */
  private static final long MIN_SHARE_BYTES = 256 << 10;

  private static final int RECEIPT_OVERHEAD_BYTES = 128;

  private final JobAttempt attempt;
  private long usedBytes;

  ReceiptBudget(JobAttempt attempt) {
    this.attempt = attempt;
  }

  /**
   * Returns the longest prefix of {@code documents}, at least one, whose receipts fit the job's
   * share. First stores a checkpoint if they do not fit beside the earlier receipts.
   */
  CompletableFuture<List<FetchedDocument>> reservePrefix(List<FetchedDocument> documents) {
    long shareBytes = computeShareBytes();
    int count = 0;
    long byteCount = 0;
    for (FetchedDocument document : documents) {
      long receiptBytes = RECEIPT_OVERHEAD_BYTES + 2L * document.id().length();
      if (count > 0 && byteCount + receiptBytes > shareBytes) {
        break;
      }
      count++;
      byteCount += receiptBytes;
    }
    List<FetchedDocument> prefix = List.copyOf(documents.subList(0, count));
    long prefixBytes = byteCount;
    return (usedBytes > 0 && usedBytes + prefixBytes > shareBytes
            ? attempt.storeCheckpoint()
            : CompletableFuture.allOf())
        .thenApply(
            _ -> {
              usedBytes += prefixBytes;
              return prefix;
            });
  }

  /** Call at each checkpoint. */
  void releaseAll() {
    usedBytes = 0;
  }

  private long computeShareBytes() {
    if (!attempt.isTagged()) {
      return Long.MAX_VALUE;
    }
    long taskCount =
        attempt.context.mapSource().getMap().getJobs().stream().filter(Job::isActive).count();
    return attempt.isRegistered()
        ? Math.max(MIN_SHARE_BYTES, SHARED_BYTES / Math.max(1, taskCount))
        : MIN_SHARE_BYTES;
  }
}
