package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.AppliedRequest;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies all attempts of one {@link ControllerRequest}.
 *
 * @param minOperationId the next operation id in the sender's map before the first attempt
 */
record RequestId(long value, long minOperationId) {
  /**
   * Returns the record of an earlier attempt, if any. Throws a 503 if the map may have dropped it.
   */
  @Nullable AppliedRequest findRecord(ClusterMap map) {
    AppliedRequest applied = map.findAppliedRequest(value);
    Collection<AppliedRequest> retained = map.getAppliedRequests();
    if (applied == null
        && retained.size() == AppliedRequest.MAX_RETAINED_COUNT
        && minOperationId < retained.iterator().next().operationId()) {
      throw ErrorType.UNAVAILABLE.createException(
          "the request is older than the last %d changes of the cluster",
          AppliedRequest.MAX_RETAINED_COUNT);
    }
    return applied;
  }

  /** Returns {@code changes}, which this request makes to {@code map}, and its record. */
  List<MapChange> appendRecord(ClusterMap map, List<? extends MapChange> changes) {
    List<MapChange> recorded = new ArrayList<>(changes);
    recorded.add(
        new MapChange.PutAppliedRequest(new AppliedRequest(value, map.getNextOperationId(), null)));
    return recorded;
  }
}
