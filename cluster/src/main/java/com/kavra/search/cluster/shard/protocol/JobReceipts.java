package com.kavra.search.cluster.shard.protocol;

import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.WriteResult;
import java.util.List;

/**
 * What a shard knows of one job. See {@code JobTag} for the stage and the order value.
 *
 * @param attempt the only one whose writes apply, or {@link #ENDED}
 * @param receipts the writes of {@code stage} that have changed a document
 */
public record JobReceipts(
    long jobId, long attempt, int stage, long minOrderValue, List<Receipt> receipts) {
  public static final long ENDED = Long.MAX_VALUE;

  public record Receipt(PartitionId partition, String id, WriteResult result) {}
}
