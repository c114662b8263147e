package com.kavra.search.simulation.check;

import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Set;

/** I6: a search or a count sees each document exactly once. */
final class I6ExactCover extends Checker {
  private final History history;

  I6ExactCover(SimulatedCluster cluster, History history) {
    super("I6", cluster);
    this.history = history;
  }

  @Override
  public void onSearch(int pageSize, SearchResponse response) {
    List<String> ids = response.hits().stream().map(hit -> hit.document().id()).toList();
    check(Set.copyOf(ids).size() == ids.size(), "a search returned an id twice: %s", ids);
    check(
        Math.min(pageSize, response.totalHits().value()) == ids.size(),
        "a search counted %s and returned %d hits",
        response.totalHits(),
        ids.size());
  }

  @Override
  public void onCount(long startNanos, long count) {
    int minimumCount = 0;
    int maximumCount = 0;
    for (String id : history.getIds()) {
      minimumCount += history.mayBeAbsent(id, startNanos) ? 0 : 1;
      maximumCount +=
          history.getReadableChanges(id, startNanos).stream().allMatch(Change::isDelete) ? 0 : 1;
    }
    check(
        minimumCount <= count && count <= maximumCount,
        "a count that began at %d ns returned %d, expected %d to %d",
        startNanos,
        count,
        minimumCount,
        maximumCount);
  }
}
