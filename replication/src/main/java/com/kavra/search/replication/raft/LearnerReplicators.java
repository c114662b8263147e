package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.storage.DiskSpace;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends a leader's committed entries to the learners. The log does not record the learners, because
 * no majority includes one. Guarded by the member's lock.
 */
final class LearnerReplicators {
  private final RaftMember member;
  private final CatchUpPacer pacer;
  private final Map<NodeId, Replicator> replicators = new TreeMap<>();

  LearnerReplicators(RaftMember member) {
    this.member = member;
    pacer = new CatchUpPacer(member.getContext().getMonotonicNanos());
  }

  /** Follows the member's list of learners, leaving out {@code votersAndJoiners}. */
  void updateLearners(Set<NodeId> votersAndJoiners) {
    List<NodeId> learners = member.getLearners();
    replicators.keySet().stream()
        .filter(node -> !learners.contains(node))
        .toList()
        .forEach(this::removeLearner);
    // A former voter must not receive entries while its removal can still be overwritten.
    if (member.getStore().getMetadata().getVotersIndex() > member.getCommitIndex()) {
      return;
    }
    for (NodeId node : learners) {
      if (!votersAndJoiners.contains(node)
          && !node.equals(member.getContext().getLocalNode())
          && !replicators.containsKey(node)) {
        Replicator replicator = new Replicator(member, node, this::computeReadIntervalNanos);
        replicators.put(node, replicator);
        replicator.sendHeartbeat(/* round= */ 0);
      }
    }
  }

  Collection<Replicator> getReplicators() {
    return replicators.values();
  }

  void removeLearner(NodeId node) {
    Replicator replicator = replicators.remove(node);
    if (replicator != null) {
      replicator.stop();
    }
  }

  void recordAppend(LogEntry entry) {
    pacer.recordAppend(entry.getSizeBytes(), member.getContext().getMonotonicNanos());
  }

  void sendHeartbeats() {
    replicators.values().forEach(replicator -> replicator.sendHeartbeat(/* round= */ 0));
  }

  void sendUpdates() {
    replicators.values().forEach(Replicator::sendUpdates);
  }

  void receiveResponse(NodeId sender, RaftMessage.AppendResponse response) {
    Replicator replicator = replicators.get(sender);
    if (replicator != null) {
      replicator.receiveResponse(response);
      replicator.setPaused(response.diskSpace().compareTo(DiskSpace.EXHAUSTED) <= 0);
      replicator.sendUpdates();
    }
  }

  void stop() {
    replicators.values().forEach(Replicator::stop);
  }

  private long computeReadIntervalNanos(long sizeBytes) {
    return pacer.computeIntervalNanos(
        sizeBytes, replicators.values().stream().filter(Replicator::isReadingDisk).count() + 1);
  }
}
