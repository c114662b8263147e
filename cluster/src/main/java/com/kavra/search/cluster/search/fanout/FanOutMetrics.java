package com.kavra.search.cluster.search.fanout;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts what this node has done as a coordinator of reads.
 *
 * @param hedgedSubRequests those sent while an earlier one for the same partitions was stalled
 * @param failovers shards that a replica failed to serve, so that another was asked
 * @param redirects replies that named a moved, fenced or sealed partition
 */
public record FanOutMetrics(
    LongAdder subRequests, LongAdder hedgedSubRequests, LongAdder failovers, LongAdder redirects) {
  FanOutMetrics() {
    this(new LongAdder(), new LongAdder(), new LongAdder(), new LongAdder());
  }
}
