package com.kavra.search.cluster.planner;

/**
 * The mean partition size of each generation of one index.
 *
 * <p>The planner weighs a partition by this mean and not by its own reported size. Ids hash
 * uniformly, so the two differ mostly by the age of the reports, and that noise would cause moves.
 */
@FunctionalInterface
public interface GenerationSizes {
  /** The sizes of an index that holds no data. */
  GenerationSizes EMPTY = _ -> 0;

  long getMeanPartitionBytes(int generation);
}
