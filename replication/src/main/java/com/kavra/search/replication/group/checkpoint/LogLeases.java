package com.kavra.search.replication.group.checkpoint;

import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.GroupMessages.LogLeaseRequest;
import com.kavra.search.replication.log.ReplicatedLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes all voters retain the log entries that follow a copied checkpoint, since any of them may be
 * the leader that must send those entries. The checkpoint's source renews the leases during the
 * copy, because an empty replica knows no voters. A new replica then renews them itself, until it
 * has caught up.
 *
 * <p>Confined to the group's executor.
 */
final class LogLeases {
  private record Lease(long neededIndex, long expiryNanos) {}

  private final GroupContext context;
  private final ReplicatedLog log;
  private final Duration leaseDuration;
  private final Map<NodeId, Lease> leasesByPeer = new HashMap<>();

  /** The last index of the log at the previous tick. */
  private long previousLastIndex;

  LogLeases(GroupContext context, ReplicatedLog log, Duration leaseDuration) {
    this.context = context;
    this.log = log;
    this.leaseDuration = leaseDuration;
  }

  /** Asks the other voters to retain the entries from {@code neededIndex} on. */
  void requestLeases(long neededIndex) {
    if (!context.featureVersion().get().isAtLeast(FeatureVersion.V6)) {
      return;
    }
    LogLeaseRequest request = new LogLeaseRequest(context.groupId(), neededIndex);
    for (NodeId voter : log.getNewestVoters()) {
      if (!voter.equals(context.getLocalNode())) {
        context.transport().sendOneWay(voter, GroupMessages.RENEW_LOG_LEASE, request);
      }
    }
  }

  /** Called at each tick. The leases of a replica that makes no progress must expire. */
  void requestLeasesUntilCaughtUp() {
    long lastIndex = log.getLastPosition().index();
    if (lastIndex > previousLastIndex && !log.hasCaughtUp()) {
      requestLeases(lastIndex + 1);
    }
    previousLastIndex = lastIndex;
  }

  void grantLease(NodeId peer, long neededIndex) {
    leasesByPeer.put(
        peer, new Lease(neededIndex, context.getMonotonicNanos() + leaseDuration.toNanos()));
  }

  /** Returns whether a lease has ended. */
  boolean removeExpiredLeases() {
    long nowNanos = context.getMonotonicNanos();
    return leasesByPeer.values().removeIf(lease -> nowNanos - lease.expiryNanos > 0);
  }

  /** Returns {@link Long#MAX_VALUE} if no lease is granted. */
  long getFirstNeededIndex() {
    return leasesByPeer.values().stream()
        .mapToLong(Lease::neededIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
