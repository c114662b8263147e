package com.kavra.search.replication.ratis;

import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Turns the callbacks of Ratis into {@link LogListener} events. It applies nothing: the group reads
 * committed entries from the log itself. Called on the library's threads.
 */
final class ListenerStateMachine extends BaseStateMachine {
  /**
   * A payload on its way into the log. Ratis does not say whether a failed request was appended.
   */
  static final class Proposal implements Message {
    private final long term;
    private final ByteString content;
    private volatile boolean isAppended;

    Proposal(long term, ByteString content) {
      this.term = term;
      this.content = content;
    }

    @Override
    public ByteString getContent() {
      return content;
    }

    boolean isAppended() {
      return isAppended;
    }
  }

  private record Snapshot(TermIndex termIndex) implements SnapshotInfo {
    @Override
    public TermIndex getTermIndex() {
      return termIndex;
    }

    @Override
    public List<FileInfo> getFiles() {
      return List.of();
    }
  }

  private final LogListener listener;
  private final RatisDirectory directory;
  private final AcknowledgedIndex acknowledgedIndex;
  private volatile @Nullable Snapshot snapshot;
  private volatile @Nullable Snapshot installedSnapshot;
  private volatile boolean isPaused;
  private volatile boolean isClosing;

  ListenerStateMachine(
      LogListener listener,
      RatisDirectory directory,
      AcknowledgedIndex acknowledgedIndex,
      LogCheckpoint checkpoint) {
    this.listener = listener;
    this.directory = directory;
    this.acknowledgedIndex = acknowledgedIndex;
    if (checkpoint.index() > 0) {
      snapshot = new Snapshot(RatisIds.toTermIndex(checkpoint));
      setLastAppliedTermIndex(RatisIds.toTermIndex(checkpoint));
    }
  }

  void setCheckpoint(LogCheckpoint checkpoint) {
    snapshot = new Snapshot(RatisIds.toTermIndex(checkpoint));
  }

  /** See {@link AcknowledgedIndex#advanceTo}. A failure stops the replica. */
  void recordAcknowledgement(long index, long leaderTerm) {
    try {
      acknowledgedIndex.advanceTo(index, leaderTerm);
    } catch (UncheckedIOException e) {
      listener.onFailure(e);
      throw e;
    }
  }

  void announceCommit() {
    listener.onCommit();
  }

  void expectClose() {
    isClosing = true;
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return snapshot;
  }

  @Override
  public TransactionContext preAppendTransaction(TransactionContext transaction)
      throws IOException {
    Proposal proposal = (Proposal) transaction.getClientRequest().getMessage();
    if (proposal.term != getTerm()) {
      throw new StateMachineException("the term has changed", /* leaderShouldStepDown= */ false);
    }
    proposal.isAppended = true;
    return transaction;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    notifyTermIndexUpdated(
        transaction.getLogEntry().getTerm(), transaction.getLogEntry().getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    setLastAppliedTermIndex(TermIndex.valueOf(term, index));
    listener.onCommit();
  }

  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directory.syncCurrentDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Ratis calls this before it queues the truncation of its files. */
  @Override
  public CompletableFuture<Void> truncate(long firstRemovedRatisIndex) {
    try {
      acknowledgedIndex.truncateTo(firstRemovedRatisIndex, getTerm());
      return CompletableFuture.completedFuture(null);
    } catch (UncheckedIOException e) {
      listener.onFailure(e);
      throw e;
    }
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    if (!leader.equals(getId())) {
      listener.onLeaderChanged(getTerm(), RatisIds.toNodeId(leader));
    }
  }

  @Override
  public void notifyLeaderReady() {
    RaftServer.Division division = getDivision();
    synchronized (division) { // Orders this with notifyNotLeader.
      if (division.getInfo().isLeader()) {
        listener.onLeaderChanged(getTerm(), RatisIds.toNodeId(getId()));
      }
    }
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    if (!isClosing) {
      listener.onLeaderChanged(getTerm(), null);
    }
  }

  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstIndexInLeaderLog) {

    // One past the base index, because the leader needs the term of the entry before the next.
    return listener
        .installCheckpoint(firstIndexInLeaderLog.getIndex() + 1)
        .thenApply(
            checkpoint -> {
              acknowledgedIndex.truncateTo(checkpoint.index(), getTerm());
              installedSnapshot = new Snapshot(RatisIds.toTermIndex(checkpoint));
              return RatisIds.toTermIndex(checkpoint);
            });
  }

  @Override
  public void pause() {
    snapshot = installedSnapshot;
    isPaused = true;
  }

  @Override
  public void reinitialize() {
    Snapshot current = snapshot;
    if (current != null) {
      setLastAppliedTermIndex(current.termIndex);
    }
    isPaused = false;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return isPaused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
  }

  @Override
  public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
    listener.onFailure(cause);
  }

  @Override
  public void close() {
    if (!isClosing) {
      listener.onFailure(new IllegalStateException("Ratis has closed group " + getGroupId()));
    }
  }

  private long getTerm() {
    return getDivision().getInfo().getCurrentTerm();
  }

  private RaftServer.Division getDivision() {
    try {
      return getServer().join().getDivision(getGroupId());
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
