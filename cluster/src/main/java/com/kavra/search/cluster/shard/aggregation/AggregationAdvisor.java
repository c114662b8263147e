package com.kavra.search.cluster.shard.aggregation;

import com.kavra.search.cluster.shard.protocol.AggregationMessages;
import com.kavra.search.cluster.shard.protocol.WriteBatch;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.cluster.ClusterMap;
import java.time.Duration;

/** On a shard's leader, decides whether coordinators should use aggregators. Thread-safe. */
public final class AggregationAdvisor {
  /** A smaller cluster has no node to spare for the messages of the others. */
  private static final int MIN_NODE_COUNT = 32;

  private static final double START_BATCHES_PER_SECOND = 1200;
  private static final double STOP_BATCHES_PER_SECOND = 800;
  private static final long WINDOW_NANOS = Duration.ofMillis(250).toNanos();

  /** Only one direct batch in this many is followed by advice, which is a message too. */
  private static final int BATCHES_PER_ADVICE = 8;

  private final AggregationMode mode;
  private long windowStartNanos;
  private int windowBatchCount;
  private boolean isRateHigh;

  public AggregationAdvisor(AggregationMode mode, long nowNanos) {
    this.mode = mode;
    windowStartNanos = nowNanos;
  }

  /** Counts a batch that has arrived, directly or not. */
  public synchronized void recordBatch(WriteBatch batch, long nowNanos) {
    if (batch.getSizeBytes() <= AggregationMessages.MAX_BATCH_BYTES) {
      windowBatchCount++;
    }
    long windowNanos = nowNanos - windowStartNanos;
    if (windowNanos >= WINDOW_NANOS) {
      isRateHigh =
          windowBatchCount * 1e9 / windowNanos
              >= (isRateHigh ? STOP_BATCHES_PER_SECOND : START_BATCHES_PER_SECOND);
      windowStartNanos = nowNanos;
      windowBatchCount = 0;
    }
  }

  public synchronized boolean isAggregationAdvised(ClusterMap map) {
    return map.getFeatureVersion().isAtLeast(FeatureVersion.V6)
        && switch (mode) {
          case AUTO -> isRateHigh && map.getNodes().size() >= MIN_NODE_COUNT;
          case ALWAYS -> true;
          case NEVER -> false;
        };
  }

  /** Returns whether to advise the coordinator that has sent {@code batch} directly. */
  public boolean shouldSendAdvice(WriteBatch batch, ClusterMap map) {
    return (mode == AggregationMode.ALWAYS || batch.sequenceNumber() % BATCHES_PER_ADVICE == 0)
        && isAggregationAdvised(map);
  }
}
