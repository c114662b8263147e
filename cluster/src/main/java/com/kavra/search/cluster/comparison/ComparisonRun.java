package com.kavra.search.cluster.comparison;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.protocol.ComparisonResult;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.ReplicaDigest;
import com.kavra.search.cluster.shard.protocol.ComparisonState;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One comparison, on the shard's leader: logs {@code ComputeDigest}, collects the digests, and logs
 * the result. If the leader changes, the next one starts another. Confined to the control executor.
 */
final class ComparisonRun {
  private final NodeEnvironment environment;
  private final ShardReplica leader;
  private final GroupStatus initialStatus;
  private final long comparisonId;
  private final long startNanos;
  private final Set<NodeId> unconfirmedCopies = new HashSet<>();
  private long scanNanos;

  ComparisonRun(NodeEnvironment environment, ShardReplica leader) {
    this.environment = environment;
    this.leader = leader;
    initialStatus = leader.getGroup().getStatus();
    comparisonId = environment.random().nextLong();
    startNanos = environment.executor().getMonotonicNanos();
  }

  /**
   * Compares the voters and {@code servingReplicas}. Completes when the result is quorum-applied.
   */
  CompletableFuture<ComparisonResult> compareReplicas(List<NodeId> servingReplicas) {
    List<NodeId> hosts =
        Stream.concat(initialStatus.voters().stream(), servingReplicas.stream())
            .distinct()
            .toList();
    return leader
        .appendCommand(new ShardCommand.ComputeDigest(comparisonId))
        .thenComposeAsync(_ -> collectDigests(hosts), environment.executor())
        .thenComposeAsync(this::recordResult, environment.executor());
  }

  private CompletableFuture<List<ReplicaDigest>> collectDigests(List<NodeId> hosts) {
    DigestPoll.DigestRequest request =
        new DigestPoll.DigestRequest(leader.getShardId(), comparisonId);
    List<CompletableFuture<ReplicaDigest>> polls =
        hosts.stream()
            .map(
                host ->
                    new DigestPoll(environment, host, request, this::isObsolete)
                        .startPolling()
                        .thenApply(reply -> recordReply(host, reply)))
            .toList();
    return CompletableFuture.allOf(polls.toArray(CompletableFuture[]::new))
        .thenApply(_ -> polls.stream().map(CompletableFuture::join).toList());
  }

  private ReplicaDigest recordReply(NodeId host, DigestPoll.DigestReply reply) {
    if (reply.unconfirmedCopy()) {
      unconfirmedCopies.add(host);
    }
    if (reply.digest() != null) {
      scanNanos = environment.executor().getMonotonicNanos() - startNanos;
    }
    return new ReplicaDigest(host, reply.digest());
  }

  private CompletableFuture<ComparisonResult> recordResult(List<ReplicaDigest> digests) {
    if (isObsolete()) {
      throw new CancellationException("the leader or the voters have changed");
    }
    DigestTally tally = new DigestTally(initialStatus.voters(), digests, unconfirmedCopies);
    ComparisonState state = leader.getStateMachine().getComparisons().getState();
    ComparisonResult result =
        new ComparisonResult(
            comparisonId,
            environment.executor().getEpochMillis(),
            TimeUnit.NANOSECONDS.toMillis(scanNanos),
            tally.computeOutcome(state.hasUnresolvedDivergence()),
            tally.findMajorityDigest(),
            digests);
    return leader.appendCommand(new ShardCommand.RecordComparison(result)).thenApply(_ -> result);
  }

  /** A minority of the former voters could be needed for a majority of the current ones. */
  private boolean isObsolete() {
    GroupStatus status = leader.getGroup().getStatus();
    return leader.isClosed()
        || !status.isLeader()
        || status.term() != initialStatus.term()
        || !status.voters().equals(initialStatus.voters());
  }
}
