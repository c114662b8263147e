package com.kavra.search.cluster.search;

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
 */
public record WaveSettings(
    int minShardCount, long minShardDocumentCount, long minShardCost, boolean forcesFrames) {
  public static final WaveSettings DEFAULT =
      new WaveSettings(9, 4_000_000, 2_000, /* forcesFrames= */ false);

  /**
   * Lets a small index take the path of a large one. That costs each search a round trip, so it is
   * only for tests, such as those of journal/fault-testing.md.
   */
  public static final WaveSettings ALWAYS = new WaveSettings(2, 0, 0, /* forcesFrames= */ true);
}
