package com.kavra.search.cluster.search;

import java.time.Duration;

/**
 * When a search asks a few shards first, to get a threshold for the others. None of the limits
 * changes a result. See journal/fan-out.md.
 *
 * @param minShardCount with fewer, too few shards gain from a threshold
 * @param minShardDocumentCount a smaller shard costs less than its messages, and its sources are
 *     likely to be in memory
 * @param minShardCost a threshold saves too little on a cheaper search to pay for its round trip
 * @param forcesFrames whether a search travels in a frame also on an idle node. From feature
 *     version 6 on, frames replace the waves.
 * @param forcesForwarding whether two of three nodes forward their searches, whatever the load
 * @param maxFrameDelay the longest wait of a search for its frame; with zero, each search is sent
 *     alone
 */
public record WaveSettings(
    int minShardCount,
    long minShardDocumentCount,
    long minShardCost,
    boolean forcesFrames,
    boolean forcesForwarding,
    Duration maxFrameDelay) {
  private static final Duration DEFAULT_FRAME_DELAY = Duration.ofMillis(20);

  public static final WaveSettings DEFAULT =
      new WaveSettings(
          9,
          4_000_000,
          2_000,
          /* forcesFrames= */ false,
          /* forcesForwarding= */ false,
          DEFAULT_FRAME_DELAY);

  /**
   * Lets a small index take the path of a large one. That costs each search a round trip, so it is
   * only for tests, such as those of journal/fault-testing.md.
   */
  public static final WaveSettings ALWAYS =
      new WaveSettings(
          2, 0, 0, /* forcesFrames= */ true, /* forcesForwarding= */ false, DEFAULT_FRAME_DELAY);

  /** Like {@link #ALWAYS}, with the forwarding and the separate fetches of a busy wide cluster. */
  public static final WaveSettings ALWAYS_FORWARDED = ALWAYS.withForcedForwarding(true);

  public WaveSettings withForcedForwarding(boolean isForced) {
    return new WaveSettings(
        minShardCount, minShardDocumentCount, minShardCost, forcesFrames, isForced, maxFrameDelay);
  }

  public WaveSettings withMaxFrameDelay(Duration delay) {
    return new WaveSettings(
        minShardCount, minShardDocumentCount, minShardCost, forcesFrames, forcesForwarding, delay);
  }
}
