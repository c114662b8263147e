package com.kavra.search.replication.group.leader;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.FollowerProgress;
import com.kavra.search.replication.group.state.PublishedState;
import com.kavra.search.replication.group.state.VoterState;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Computes the quorum-applied index (I2) from the followers' reports.
 *
 * <p>A report stays true when its sender restarts, because a restarted replica answers no read
 * barrier until it is past everything that was committed before. The exception is a report of an
 * entry that the leader had yet to commit: see {@code ReplicatedLog#getRevokedIndex}.
 *
 * <p>Confined to the group's executor.
 */
final class AcknowledgementTracker {
  private static final long LIVENESS_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  private record Report(FollowerProgress progress, long receivedNanos) {}

  private final NodeId localNode;
  private final Map<NodeId, Report> reports = new TreeMap<>();
  private final ToLongFunction<NodeId> revokedIndexes;
  private long quorumAppliedIndex;

  AcknowledgementTracker(NodeId localNode, ToLongFunction<NodeId> revokedIndexes) {
    this.revokedIndexes = revokedIndexes;
    this.localNode = localNode;
  }

  void recordProgress(FollowerProgress progress, long nowNanos) {

    reports.put(progress.node(), new Report(progress, nowNanos));
  }

  /** Returns {@code followers}, starting with the one that has applied most. */
  List<NodeId> sortByProgress(Stream<NodeId> followers) {
    return followers.sorted(Comparator.comparingLong(this::getReportedIndex).reversed()).toList();
  }

  /** Forgets the followers that have stopped reporting. */
  void expireReports(long nowNanos) {
    reports.values().removeIf(report -> nowNanos - report.receivedNanos > LIVENESS_TIMEOUT_NANOS);
  }

  List<FollowerProgress> getFollowerProgress() {
    return reports.values().stream().map(Report::progress).toList();
  }

  /** Returns the index that {@code follower} last reported, or -1 if it is not reporting. */
  long getReportedIndex(NodeId follower) {
    Report report = reports.get(follower);
    return report == null ? -1 : report.progress.appliedIndex();
  }

  /** Returns the highest index, up to the local applied index, that is quorum-applied. */
  long computeQuorumAppliedIndex(PublishedState state) {
    VoterState voters = state.voters();
    long localIndex = state.appliedIndex();
    if (!voters.isConfirmed() && quorumAppliedIndex < voters.index()) {
      long previousIndex = computeMajorityIndex(voters.previous(), localIndex);
      quorumAppliedIndex = Math.max(quorumAppliedIndex, Math.min(previousIndex, voters.index()));
    }
    if (voters.isConfirmed() || quorumAppliedIndex >= voters.index()) {
      long currentIndex = computeMajorityIndex(voters.current(), localIndex);
      quorumAppliedIndex = Math.max(quorumAppliedIndex, Math.min(currentIndex, localIndex));
    }
    return quorumAppliedIndex;
  }

  /**
   * Returns whether the local node and the reporting followers are a majority of {@code voters}.
   */
  boolean hasReportingMajority(List<NodeId> voters) {
    return computeMajorityIndex(voters, /* localIndex= */ 0) >= 0;
  }

  /** Returns whether a follower has reported {@code index}, and only a later report would count. */
  boolean hasRevokedReport(long index) {
    return reports.keySet().stream()
        .anyMatch(
            follower -> getReportedIndex(follower) >= index && getCountedIndex(follower) < index);
  }

  private long getCountedIndex(NodeId follower) {
    long index = getReportedIndex(follower);
    return index > revokedIndexes.applyAsLong(follower) ? index : Math.min(index, 0);
  }

  private long computeMajorityIndex(List<NodeId> voters, long localIndex) {
    if (voters.isEmpty()) {
      return 0;
    }
    long[] indexes = new long[voters.size()];
    for (int i = 0; i < indexes.length; i++) {
      NodeId voter = voters.get(i);
      indexes[i] = voter.equals(localNode) ? localIndex : getCountedIndex(voter);
    }
    Arrays.sort(indexes);
    return indexes[(indexes.length - 1) / 2];
  }
}
