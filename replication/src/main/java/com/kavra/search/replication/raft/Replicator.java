package com.kavra.search.replication.raft;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.raft.RaftMessage.Append;
import com.kavra.search.replication.raft.RaftMessage.AppendResponse;
import com.kavra.search.replication.raft.RaftMessage.CheckpointNotice;
import com.kavra.search.replication.raft.RaftMessage.LeaderHeader;
import com.kavra.search.replication.raft.RaftMessage.MemberKind;
import com.kavra.search.replication.raft.storage.DiskSpace;
import com.kavra.search.replication.raft.storage.LogMetadata;
import com.kavra.search.replication.raft.storage.LogStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower.
 *
 * <p>While <em>probing</em>, it sends only heartbeats, to find where the two logs agree. Then it
 * streams entries, up to a window of unacknowledged bytes. A lost message shows as the rejection of
 * a later one, which starts probing again, until an append is accepted. At all times {@code
 * matchIndex < nextIndex}. {@code matchIndex} decreases only if the follower rejects that entry, as
 * it does after a restart that found its last write damaged.
 *
 * <p>Guarded by the member's lock.
 */
final class Replicator {
  /** After this long without a response to entries or heartbeats, the link counts as broken. */
  private static final long MAX_KEEP_ALIVE_NANOS = Duration.ofSeconds(10).toNanos();

  private record SentRange(long lastIndex, long sizeBytes) {}

  private final RaftMember member;
  private final RaftContext context;
  private final LogStore store;
  private final LogMetadata metadata;
  private final NodeId follower;
  private final boolean isLearner;
  private final @Nullable LongUnaryOperator learnerReadIntervals;
  private final long term;
  private final Deque<SentRange> sentRanges = new ArrayDeque<>();
  private final SendWindows.Window window;
  private final LinkQuality linkQuality;

  private long nextIndex;
  private long matchIndex;
  private long sentCommitIndex;
  private long conditionalCommitIndex;
  private long sentRound;
  private long acknowledgedRound;
  private long lastContactNanos;
  private long lastResponseNanos;
  private long nextReadNanos;
  private DiskSpace diskSpace = DiskSpace.SUFFICIENT;
  private boolean isPaused;
  private boolean isProbing = true;
  private boolean isReadingDisk;
  private boolean isAdmitted;

  /**
   * False until the first response, so that leaders with full disks do not hand over in a cycle.
   */
  private boolean isFitToLead;

  private boolean isStopped;

  /**
   * @param learnerReadIntervals for a learner, maps the bytes of a disk read to the nanoseconds
   *     until the next; else null
   */
  Replicator(RaftMember member, NodeId follower, @Nullable LongUnaryOperator learnerReadIntervals) {
    this.isLearner = learnerReadIntervals != null;
    this.learnerReadIntervals = learnerReadIntervals;
    this.member = member;
    this.context = member.getContext();
    this.store = member.getStore();
    this.metadata = store.getMetadata();
    this.follower = follower;
    this.window = context.sendWindows().openWindow(follower);
    this.linkQuality = new LinkQuality(context.settings().heartbeatInterval());
    this.term = member.getTerm();
    this.nextIndex = getLastSendableIndex() + 1;
    this.lastContactNanos = context.getMonotonicNanos();
    this.lastResponseNanos = lastContactNanos;
    this.nextReadNanos = lastContactNanos;
  }

  NodeId getFollower() {
    return follower;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  LinkQuality getLinkQuality() {
    return linkQuality;
  }

  long getLastContactNanos() {
    return lastContactNanos;
  }

  /** Like {@link #getLastContactNanos}, without the responses to keep-alives. */
  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  DiskSpace getDiskSpace() {
    return diskSpace;
  }

  boolean isReadingDisk() {
    return isReadingDisk;
  }

  /** While paused, the follower gets heartbeats but no entries. */
  void setPaused(boolean paused) {
    isPaused = paused;
  }

  /** Sends a keep-alive if the last heartbeat is still unanswered. Called once in each interval. */
  void sendKeepAliveIfDelayed(long nowNanos) {
    long silenceNanos = nowNanos - lastResponseNanos;
    if (silenceNanos > context.settings().heartbeatInterval().toNanos() * 5 / 4
        && silenceNanos < MAX_KEEP_ALIVE_NANOS) {
      context.sendMessage(follower, new RaftMessage.KeepAlive(term));
    }
  }

  void receiveKeepAliveResponse() {
    lastContactNanos = context.getMonotonicNanos();
  }

  /** Returns whether the follower may vote, and is at most one window behind. */
  boolean isCaughtUp() {
    return isAdmitted && !isProbing && nextIndex > metadata.getLastIndex();
  }

  /** Unlike {@link #isFitToLead}, holds for a node that is cold, slow or has stalled recently. */
  boolean canLead() {
    return isAdmitted && diskSpace == DiskSpace.SUFFICIENT;
  }

  boolean isFitToLead() {
    return isFitToLead;
  }

  /** Returns true also for a follower that has not answered yet. */
  boolean canCatchUpFromLog() {
    return nextIndex > metadata.getBaseIndex();
  }

  void stop() {
    isStopped = true;
    clearWindow();
  }

  void recordPeriodicHeartbeat(long round) {
    linkQuality.recordHeartbeat(
        round, acknowledgedRound, window.getBytes(), context.getMonotonicNanos());
  }

  /** Asks for a response that echoes {@code round}. */
  void sendHeartbeat(long round) {
    sentRound = round;
    if (!canCatchUpFromLog()) {
      long baseIndex = metadata.getBaseIndex();
      context.sendMessage(
          follower, new CheckpointNotice(createHeader(), baseIndex, metadata.getTerm(baseIndex)));
    } else {
      sendAppend(List.of(), true);
    }
  }

  /**
   * Sends the entries that the window allows, or else a commit index that is news. A follower whose
   * sync of a conditional commit is slow gets that index with the next append, or from a peer if a
   * reader waits.
   */
  void sendUpdates() {
    while (!isProbing
        && !isStopped
        && !isPaused
        // A peer may have supplied the entries of a read that hangs.
        && (!isReadingDisk || nextIndex >= store.getFirstCachedIndex())
        && window.getAvailableBytes() > 0
        && canCatchUpFromLog()
        && nextIndex <= getLastSendableIndex()) {
      if (nextIndex < store.getFirstCachedIndex()) {
        readFromDisk();
      } else {
        sendAppend(
            store.readFromCache(nextIndex, getLastSendableIndex(), window.getAvailableBytes()),
            false);
      }
    }
    if (!isProbing
        && canCatchUpFromLog()
        && getKnownCommitIndex() > Math.max(sentCommitIndex, conditionalCommitIndex)) {
      sendAppend(List.of(), false);
    }
  }

  /** Lets the follower commit the sent entries up to {@code index}, once it has synced them. */
  void sendConditionalCommit(long index, long minIndex) {
    long sentIndex = Math.min(index, nextIndex - 1);
    if (!isProbing && sentIndex >= minIndex && sentIndex > conditionalCommitIndex) {
      conditionalCommitIndex = sentIndex;
      context.sendMessage(follower, new RaftMessage.ConditionalCommit(term, sentIndex));
    }
  }

  /** Returns the highest index that the follower may have committed by itself. */
  long getConditionalCommitIndex() {
    return conditionalCommitIndex;
  }

  void receiveResponse(AppendResponse response) {
    lastContactNanos = context.getMonotonicNanos();
    acknowledgedRound = Math.max(acknowledgedRound, response.round());
    isAdmitted |= response.isAdmitted();
    isFitToLead = response.isFitToLead();
    diskSpace = response.diskSpace();
    lastResponseNanos = lastContactNanos;
    if (response.matchIndex() < metadata.getBaseIndex()
        || response.matchTerm() == metadata.getTerm(response.matchIndex())) {
      matchIndex = Math.max(matchIndex, response.matchIndex());
    }
    while (!sentRanges.isEmpty() && sentRanges.element().lastIndex <= matchIndex) {
      window.addBytes(-sentRanges.remove().sizeBytes);
    }
    long rejectedIndex = response.rejectedIndex();
    if (rejectedIndex == matchIndex) {
      matchIndex = 0;
    }
    if (rejectedIndex > matchIndex && rejectedIndex < nextIndex) {
      isProbing = true;
      clearWindow();
      nextIndex = Math.max(matchIndex + 1, Math.min(response.retryIndex(), rejectedIndex));
      sendHeartbeat(sentRound);
    }
    if (matchIndex + 1 >= nextIndex) {
      // Every append in flight after a gap is rejected, and each would resend the whole backlog.
      isProbing &= rejectedIndex != AppendResponse.NONE;
      nextIndex = matchIndex + 1;
    }
  }

  /** A learner gets an entry together with its commit index, which halves its messages. */
  private long getLastSendableIndex() {
    return isLearner ? member.getCommitIndex() : metadata.getLastIndex();
  }

  /** The follower can use a commit index only up to the entries that it has been sent. */
  private long getKnownCommitIndex() {
    return Math.min(member.getCommitIndex(), nextIndex - 1);
  }

  private void sendAppend(List<LogEntry> entries, boolean isHeartbeat) {
    long previousIndex = nextIndex - 1;
    if (!entries.isEmpty()) {
      long sizeBytes = entries.stream().mapToLong(LogEntry::getSizeBytes).sum();
      nextIndex += entries.size();
      sentRanges.add(new SentRange(nextIndex - 1, sizeBytes));
      window.addBytes(sizeBytes);
    }
    sentCommitIndex = getKnownCommitIndex();
    context.sendMessage(
        follower,
        new Append(
            createHeader(),
            previousIndex,
            metadata.getTerm(previousIndex),
            member.getCommitIndex(),
            isHeartbeat,
            entries));
  }

  private LeaderHeader createHeader() {
    MemberKind votingKind =
        member.getVoters().contains(follower) ? MemberKind.VOTER : MemberKind.JOINER;
    return new LeaderHeader(
        term, sentRound, member.getFirstNeededIndex(), isLearner ? MemberKind.LEARNER : votingKind);
  }

  private void readFromDisk() {
    isReadingDisk = true;
    long remainingNanos = nextReadNanos - context.getMonotonicNanos();
    if (remainingNanos > 0) {
      context
          .timerExecutor()
          .schedule(
              Duration.ofNanos(remainingNanos), () -> member.runIfActive(this::resumeReading));
      return;
    }
    long startNanos = context.getMonotonicNanos();
    long firstIndex = nextIndex;
    int maxBytes =
        Math.clamp(
            window.getAvailableBytes(),
            1,
            isLearner ? CatchUpPacer.MAX_MESSAGE_BYTES : Integer.MAX_VALUE);
    long lastIndex = Math.min(store.getFirstCachedIndex() - 1, getLastSendableIndex());
    member
        .getCatchUpExecutor()
        .execute(
            () -> {
              try {
                store.readWithinMemoryLimit(
                    firstIndex,
                    lastIndex,
                    maxBytes,
                    entries ->
                        member.runIfActive(
                            () -> sendEntriesFromDisk(firstIndex, entries, startNanos)));
              } catch (RuntimeException e) {
                member.runIfActive(() -> member.onStorageFailure(e));
              }
            });
  }

  private void resumeReading() {
    isReadingDisk = false;
    if (!isStopped) {
      sendUpdates();
    }
  }

  /** A leader never truncates, so the entries are still right unless this has been stopped. */
  private void sendEntriesFromDisk(long firstIndex, List<LogEntry> entries, long startNanos) {
    isReadingDisk = false;
    if (isStopped || entries.isEmpty()) {
      return;
    }
    if (learnerReadIntervals != null) {
      nextReadNanos =
          startNanos
              + learnerReadIntervals.applyAsLong(
                  entries.stream().mapToLong(LogEntry::getSizeBytes).sum());
    }
    if (!isProbing && nextIndex == firstIndex && canCatchUpFromLog()) {
      sendAppend(limitToWindow(entries), false);
    }
    sendUpdates();
  }

  /** Other groups may have filled the node's window during the read. Keeps the first entry. */
  private List<LogEntry> limitToWindow(List<LogEntry> entries) {
    long remainingBytes = (long) window.getAvailableBytes() - entries.getFirst().getSizeBytes();
    int count = 1;
    while (count < entries.size() && entries.get(count).getSizeBytes() <= remainingBytes) {
      remainingBytes -= entries.get(count++).getSizeBytes();
    }
    return entries.subList(0, count);
  }

  private void clearWindow() {
    sentRanges.clear();
    window.addBytes(-window.getBytes());
  }
}
