package com.kavra.search.cluster.search.fanout;

import com.kavra.search.cluster.search.protocol.ReadTiming;
import java.util.List;

/**
 * One node's accepted result.
 *
 * @param request the sub-request that produced it, through which its snapshots are reached
 * @param routes the partitions that it covers
 * @param freshnessNanos its snapshots have every write that was acknowledged before this time
 */
public record NodeReply<R>(
    SubRequest request,
    List<ReadPlan.Route> routes,
    long freshnessNanos,
    long roundTripNanos,
    ReadTiming timing,
    R body) {
  /** Returns this reply with another result, which took {@code newTiming} on the same snapshots. */
  public <B> NodeReply<B> withBody(B newBody, ReadTiming newTiming) {
    return new NodeReply<>(request, routes, freshnessNanos, roundTripNanos, newTiming, newBody);
  }
}
