package com.kavra.search.scheduler;

/** How a node's simple searches have fared lately, for work that must give way to them. */
public enum SearchLoad {
  /** There is no steady search traffic. */
  IDLE,

  /** Searches get a worker soon. */
  SERVING,

  /** Searches queue for long enough that more load would endanger their latency target. */
  CONGESTED
}
