package com.kavra.search.cluster.search.fanout;

import java.util.concurrent.atomic.LongAdder;

/**
 * Counts what this node has done as a coordinator of reads.
 *
 * @param hedgedSubRequests those sent while an earlier one for the same partitions was stalled
 * @param failovers shards that a replica failed to serve, so that another was asked
 * @param redirects replies that named a moved, fenced or sealed partition
 * @param frames the fan-outs that several searches have shared
 * @param frameItems the searches in those frames
 * @param followUps messages to the snapshots of an earlier reply, such as fetches
 * @param deferredItems the follow-ups that ask for an item which the reply to its frame lacked
 * @param forwardedSearches those that this node has passed to another coordinator
 * @param returnedSearches those of them that it then had to coordinate itself
 */
public record FanOutMetrics(
    LongAdder subRequests,
    LongAdder hedgedSubRequests,
    LongAdder failovers,
    LongAdder redirects,
    LongAdder frames,
    LongAdder frameItems,
    LongAdder followUps,
    LongAdder deferredItems,
    LongAdder forwardedSearches,
    LongAdder returnedSearches) {
  FanOutMetrics() {
    this(
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder());
  }
}
