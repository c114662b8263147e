package com.kavra.search.cluster.search.query;

import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.SearchClass;

/**
 * What the phases of one search share on its coordinator.
 *
 * @param hasOrdinaryPlans whether the search reads the latest state from any replica
 */
record SearchContext(
    QueryService service,
    ReadScope scope,
    ParsedSearch search,
    long nowMillis,
    SearchClass searchClass,
    TraceRecorder trace,
    boolean samplesValues,
    boolean hasOrdinaryPlans) {
  SearchRequest getRequest() {
    return search.request();
  }

  /** Records that all shards are searched again, with the true statistics. */
  void recordWrongGuess() {
    recordRepeatedRequest();
    service.getMetrics(searchClass).wrongGuesses().increment();
  }

  void recordFollowUp() {
    if (trace.recordFollowUp()) {
      service.getMetrics(searchClass).searchesWithFollowUps().increment();
    }
  }

  /** Records that shards which have answered are searched again. */
  void recordRepeatedRequest() {
    trace.recordRepeatedRequest();
    service.getMetrics(searchClass).repeatedSearches().increment();
  }
}
