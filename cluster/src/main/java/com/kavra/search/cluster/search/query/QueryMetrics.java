package com.kavra.search.cluster.search.query;

import com.kavra.search.scheduler.DurationHistogram;
import java.util.concurrent.atomic.LongAdder;

/**
 * The searches of one class that this node has coordinated.
 *
 * @param latency of the searches that were answered
 * @param rejectedSearches those that got a 429
 * @param failedSearches those that got a 5xx
 * @param repeatedSearches runs beyond the first, after a lost snapshot, misleading statistics or an
 *     undecided hit count
 */
public record QueryMetrics(
    DurationHistogram latency,
    LongAdder rejectedSearches,
    LongAdder failedSearches,
    LongAdder repeatedSearches) {
  QueryMetrics() {
    this(new DurationHistogram(), new LongAdder(), new LongAdder(), new LongAdder());
  }
}
