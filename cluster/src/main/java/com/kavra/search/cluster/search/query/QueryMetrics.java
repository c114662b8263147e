package com.kavra.search.cluster.search.query;

import com.kavra.search.scheduler.DurationHistogram;
import java.util.concurrent.atomic.LongAdder;

/**
 * The searches of one class that this node has coordinated.
 *
 * @param latency of the searches that were answered
 * @param rejectedSearches those that got a 429, also for a timeout
 * @param failedSearches those that got a 5xx or timed out
 * @param repeatedSearches the times that shards were searched again, for more hits or a higher
 *     count, or after a lost snapshot or misleading statistics
 * @param wrongGuesses the searches that were repeated on all shards with their true statistics
 * @param searchesWithFollowUps the searches that sent any follow-up, such as a fetch
 */
public record QueryMetrics(
    DurationHistogram latency,
    LongAdder rejectedSearches,
    LongAdder failedSearches,
    LongAdder repeatedSearches,
    LongAdder wrongGuesses,
    LongAdder searchesWithFollowUps) {
  QueryMetrics() {
    this(
        new DurationHistogram(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder(),
        new LongAdder());
  }
}
