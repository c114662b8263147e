package com.kavra.search.replication.ratis;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * Sends a leader's log to one follower, one request at a time, on a thread of its own. Unlike the
 * library's default appender it sends a new commit index at once, and asks a follower that is too
 * far behind to fetch a checkpoint itself.
 */
final class NotifyingAppender extends LogAppenderBase {
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MIN_REQUEST_LIMIT_BYTES = 256 << 10;

  /** The library's own signal loses a notification that comes before the wait. */
  private final Semaphore wakeUps = new Semaphore(0);

  /** Adapts to what the link carries within {@link TransportRpc#TIMEOUT}. */
  private long requestLimitBytes = Long.MAX_VALUE;

  private long sentCommitIndex = RaftLog.INVALID_LOG_INDEX;

  NotifyingAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
    super(server, state, follower);
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  @Override
  public void notifyLogAppender() {
    wakeUps.release();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      wakeUps.drainPermits();
      try {
        if (!sendNextRequest()) {
          wakeUps.tryAcquire(getHeartbeatWaitTimeMs(), TimeUnit.MILLISECONDS);
        }
      } catch (InterruptedIOException | RaftLogIOException e) {
        throw e;
      } catch (IOException e) {
        if (getLeaderState().isFollowerBootstrapping(getFollower())) {
          // For a joiner this only checks its timeout, which Ratis otherwise does only while no
          // entry is appended.
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Returns whether anything was due. */
  private boolean sendNextRequest() throws IOException, InterruptedException {
    TermIndex firstAvailable = shouldNotifyToInstallSnapshot();
    if (firstAvailable != null && firstAvailable.getIndex() > RaftLog.LEAST_VALID_LOG_INDEX) {
      sendInstallNotification(firstAvailable);
      return true;
    }
    if (firstAvailable != null) {
      getFollower().setAttemptedToInstallSnapshot();
    }
    long commitIndex =
        Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getNextIndex() - 1);
    boolean hasEntries = hasAppendEntries();
    if (!hasEntries && commitIndex <= sentCommitIndex && getHeartbeatWaitTimeMs() > 0) {
      return false;
    }
    AppendEntriesRequestProto request =
        newAppendEntriesRequest(CallId.getAndIncrement(), !hasEntries);
    if (request == null) {
      return false;
    }
    request = limitEntries(request);
    resetHeartbeatTrigger();
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply = sendEntries(request);
    sentCommitIndex = Math.max(commitIndex, request.getLeaderCommit());
    handleReply(request, reply);
    return true;
  }

  /** Keeps the first entry, and those that fit {@link #requestLimitBytes}. */
  private AppendEntriesRequestProto limitEntries(AppendEntriesRequestProto request) {
    long sizeBytes = 0;
    for (int count = 0; count < request.getEntriesCount(); count++) {
      sizeBytes += request.getEntries(count).getSerializedSize();
      if (count > 0 && sizeBytes > requestLimitBytes) {
        return request.toBuilder()
            .clearEntries()
            .addAllEntries(request.getEntriesList().subList(0, count))
            .setLeaderCommit(
                Math.min(request.getLeaderCommit(), request.getEntries(count - 1).getIndex()))
            .build();
      }
    }
    return request;
  }

  private AppendEntriesReplyProto sendEntries(AppendEntriesRequestProto request)
      throws IOException {
    long sizeBytes = request.getSerializedSize();
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      AppendEntriesReplyProto reply = getServerRpc().appendEntries(request);
      if (stopwatch.elapsed().compareTo(TransportRpc.TIMEOUT.dividedBy(4)) < 0) {
        requestLimitBytes = Math.max(requestLimitBytes, 2 * sizeBytes);
      }
      return reply;
    } catch (IOException e) {
      if (request.getEntriesCount() > 1) {
        requestLimitBytes = Math.max(MIN_REQUEST_LIMIT_BYTES, sizeBytes / 4);
      }
      throw e;
    }
  }

  private void handleReply(AppendEntriesRequestProto request, AppendEntriesReplyProto reply)
      throws InterruptedException {
    FollowerInfo follower = getFollower();
    follower.updateLastRpcResponseTime();
    boolean hasEntries = request.getEntriesCount() > 0;
    switch (reply.getResult()) {
      case SUCCESS -> {
        follower.updateCommitIndex(reply.getFollowerCommit());
        if (hasEntries) {
          follower.updateMatchIndex(reply.getMatchIndex());
          follower.updateNextIndex(reply.getMatchIndex() + 1);
        }
        if (hasEntries || getLeaderState().isFollowerBootstrapping(follower)) {
          getLeaderState().onFollowerSuccessAppendEntries(follower);
        }
      }
      case INCONSISTENCY -> {
        long firstIndex = hasEntries ? request.getEntries(0).getIndex() : RaftLog.INVALID_LOG_INDEX;
        follower.setNextIndex(getNextIndexForInconsistency(firstIndex, reply.getNextIndex()));
        Thread.sleep(1);
      }
      default -> {
        onFollowerTerm(reply.getTerm());
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private void sendInstallNotification(TermIndex firstAvailable)
      throws IOException, InterruptedException {
    FollowerInfo follower = getFollower();
    follower.updateLastRpcSendTime(false);
    InstallSnapshotReplyProto reply =
        getServerRpc().installSnapshot(newInstallSnapshotNotificationRequest(firstAvailable));
    follower.updateLastRpcResponseTime();
    switch (reply.getResult()) {
      case SNAPSHOT_INSTALLED, ALREADY_INSTALLED -> {
        follower.setSnapshotIndex(reply.getSnapshotIndex());
        follower.setAttemptedToInstallSnapshot();
        getLeaderState().onFollowerSuccessAppendEntries(follower);
        return;
      }
      case NOT_LEADER -> onFollowerTerm(reply.getTerm());
      default -> {}
    }
    Thread.sleep(RETRY_DELAY_MILLIS);
  }
}
