package com.kavra.search.cluster.shard.aggregation;

/** When write batches pass an aggregator. See journal/write-aggregation.md. */
public enum AggregationMode {
  /** In a large cluster, while a leader receives many small batches. */
  AUTO,
  /**
   * For every small batch. It lets a small cluster test the aggregators, and is off because it
   * delays each write by about 10 ms. Turn it on only in tests.
   */
  ALWAYS,
  /**
   * Never. That spares a write two hops, and is off because a wide cluster then sends several times
   * the messages. Turn it on where hops take long and messages cost little.
   */
  NEVER
}
