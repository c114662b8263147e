package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.RaftMessage.CatchUpRequest;
import com.kavra.search.replication.raft.RaftMessage.CommittedEntries;
import com.kavra.search.replication.raft.storage.LogMetadata;
import com.kavra.search.replication.raft.storage.LogStore;
import java.time.Duration;
import java.util.List;

/**
 * Copies committed entries between followers while their leader is silent. A leader that fails has
 * often told only one follower of its last commit, and the others could pass no read barrier until
 * the election. See journal/failover.md.
 *
 * <p>A follower accepts only a run that ends in an entry of its current term, and never truncates
 * for it. Its leader could have sent the same run, so Raft's safety argument is unchanged. Guarded
 * by the member's lock.
 */
final class PeerCatchUp {
  private static final int MAX_MESSAGE_BYTES = 1 << 20;
  private static final long MIN_LEADER_SILENCE_NANOS = Duration.ofMillis(3).toNanos();
  private static final long REQUEST_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  private final RaftMember member;
  private final RaftContext context;
  private final LogStore store;
  private final LogMetadata metadata;
  private long nextRequestNanos;

  PeerCatchUp(RaftMember member) {
    this.member = member;
    context = member.getContext();
    store = member.getStore();
    metadata = store.getMetadata();
    nextRequestNanos = context.getMonotonicNanos();
  }

  /**
   * Asks {@code peer} for the entries up to {@code index}, unless the leader may still send them.
   */
  void requestEntries(NodeId peer, long index, long lastLeaderContactNanos) {
    long nowNanos = context.getMonotonicNanos();
    if (index > member.getCommitIndex()
        && nowNanos - lastLeaderContactNanos >= MIN_LEADER_SILENCE_NANOS
        && nowNanos - nextRequestNanos >= 0) {
      nextRequestNanos = nowNanos + REQUEST_TIMEOUT_NANOS;
      context.sendMessage(peer, new CatchUpRequest(member.getTerm(), member.getCommitIndex()));
    }
  }

  /** Answers from memory only. A member that is further behind waits for a leader. */
  void receiveRequest(NodeId sender, CatchUpRequest request) {
    long previousIndex = request.commitIndex();
    if (previousIndex < member.getCommitIndex()
        && previousIndex >= Math.max(metadata.getBaseIndex(), store.getFirstCachedIndex() - 1)) {
      context.sendMessage(
          sender,
          new CommittedEntries(
              member.getTerm(),
              metadata.getTerm(previousIndex),
              store.readFromCache(previousIndex + 1, member.getCommitIndex(), MAX_MESSAGE_BYTES)));
    }
  }

  /** Called only on a follower. */
  void receiveEntries(CommittedEntries message) {
    List<LogEntry> entries = message.entries();
    long previousIndex = entries.getFirst().index() - 1;
    int storedCount = Math.clamp(metadata.getLastIndex() - previousIndex, 0, entries.size());
    long expectedTerm =
        storedCount == 0 ? message.previousTerm() : entries.get(storedCount - 1).term();
    if (entries.getLast().term() != member.getTerm()
        || metadata.getTerm(previousIndex + storedCount) != expectedTerm
        || store.isBacklogged()
        || !store.admitEntries(entries.subList(storedCount, entries.size()))) {
      return;
    }
    if (storedCount < entries.size()) {
      store.append(entries.subList(storedCount, entries.size()));
    }
    nextRequestNanos = context.getMonotonicNanos();
    member.advanceCommitIndex(entries.getLast().index());
  }
}
