package com.kavra.search.cluster.planner;

import java.util.HashMap;
import java.util.Map;

/**
 * The sizes by which the generations of one index are balanced: the highest that each has had since
 * it last shrank to half. Updates and deletes make the reported sizes fluctuate, and balancing by
 * those would move partitions back and forth. Not thread-safe.
 */
public final class GenerationWeights {
  private final Map<Integer, Long> bytesByGeneration = new HashMap<>();

  /** Returns a view of {@code reportedSizes} that records each size that it reads. */
  public GenerationSizes smoothSizes(GenerationSizes reportedSizes) {
    return generation ->
        bytesByGeneration.merge(
            generation,
            reportedSizes.getMeanPartitionBytes(generation),
            (highest, reported) -> reported < highest / 2 ? reported : Math.max(highest, reported));
  }
}
