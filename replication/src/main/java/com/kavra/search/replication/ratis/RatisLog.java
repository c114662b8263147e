package com.kavra.search.replication.ratis;

import com.kavra.search.model.NodeId;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.OutcomeUnknownException;
import com.kavra.search.replication.RefusedException;
import com.kavra.search.replication.RefusedException.Reason;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.ReplicatedLog;
import com.kavra.search.replication.ratis.ListenerStateMachine.Proposal;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedSupplier;

/** A {@link ReplicatedLog} on a Ratis server that hosts this one group. */
final class RatisLog implements ReplicatedLog {
  private static final long TRANSFER_TIMEOUT_MILLIS = 1500;

  private final GroupId groupId;
  private final Transport transport;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftGroupId ratisGroupId;
  private final ListenerStateMachine stateMachine;
  private final RatisDirectory directory;
  private final Admission admission;
  private final TransportRpc rpc;
  private final ExecutorService requestExecutor;
  private final ClientId clientId = ClientId.randomId();

  /** Committed according to a peer. Ratis itself learns of commits only from a leader. */
  private final AtomicLong reportedCommitIndex = new AtomicLong();

  private final AtomicLong lastCallId = new AtomicLong();
  private final CompletableFuture<Void> closeStart = new CompletableFuture<>();
  private final CompletableFuture<Void> closeCompletion = new CompletableFuture<>();

  RatisLog(
      GroupId groupId,
      Transport transport,
      RaftServer.Division division,
      ListenerStateMachine stateMachine,
      RatisDirectory directory,
      Admission admission,
      TransportRpc rpc) {
    this.groupId = groupId;
    this.transport = transport;
    this.server = division.getRaftServer();
    this.division = division;
    this.ratisGroupId = division.getMemberId().getGroupId();
    this.stateMachine = stateMachine;
    this.directory = directory;
    this.admission = admission;
    this.rpc = rpc;
    this.requestExecutor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("ratis-" + groupId).daemon().factory());
  }

  RaftServer getServer() {
    return server;
  }

  RatisDirectory getDirectory() {
    return directory;
  }

  Admission getAdmission() {
    return admission;
  }

  long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  CompletableFuture<Void> getCloseStart() {
    return closeStart;
  }

  /** Runs a call into Ratis, which may block, off the calling thread and in order. */
  <T> CompletableFuture<T> callRatis(CheckedSupplier<CompletableFuture<T>, IOException> call) {
    return CompletableFuture.supplyAsync(
            () -> {
              try {
                return call.get();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            requestExecutor)
        .thenCompose(result -> result);
  }

  /** Appends a leader's entries, and completes when their acknowledgement is recorded. */
  CompletableFuture<AppendEntriesReplyProto> appendEntries(
      TransportRpc.Request<AppendEntriesRequestProto> envelope) throws IOException {
    AppendEntriesRequestProto request = envelope.message();
    return server
        .appendEntriesAsync(request)
        .thenApply(
            reply -> {
              if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
                  && request.getEntriesCount() > 0) {
                stateMachine.recordAcknowledgement(
                    reply.getMatchIndex() + 1, request.getLeaderTerm());
                admission.recordMatchIndex(reply.getMatchIndex() + 1, envelope);
              }
              return reply;
            });
  }

  InstallSnapshotReplyProto installSnapshot(
      TransportRpc.Request<InstallSnapshotRequestProto> envelope) throws IOException {
    InstallSnapshotReplyProto reply = server.installSnapshot(envelope.message());
    switch (reply.getResult()) {
      case SNAPSHOT_INSTALLED, ALREADY_INSTALLED ->
          admission.recordMatchIndex(reply.getSnapshotIndex() + 1, envelope);
      default -> {}
    }
    return reply;
  }

  @Override
  public void append(long term, byte[] payload) {
    Proposal proposal = new Proposal(term, UnsafeByteOperations.unsafeWrap(payload));
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(ratisGroupId)
            .setCallId(lastCallId.incrementAndGet())
            .setMessage(proposal)
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      // The division appends on this thread; the server would switch threads and wait.
      ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException e) {
      if (proposal.isAppended()) {
        throw new UncheckedIOException(e);
      }
    }
    if (!proposal.isAppended()) {
      throw createNotLeader();
    }
  }

  @Override
  public List<LogEntry> readCommitted(long firstIndex, int maxBytes) {
    RaftLog log = division.getRaftLog();
    long lastIndex = Math.max(log.getLastCommittedIndex() + 1, reportedCommitIndex.get());
    List<LogEntry> entries = new ArrayList<>();
    long readBytes = 0;
    try {
      for (long index = firstIndex; index <= lastIndex && readBytes < maxBytes; index++) {
        LogEntryProto entry = log.get(index - 1);
        if (entry == null) {
          break;
        }
        entries.add(RatisIds.toEntry(entry));
        readBytes += entries.getLast().getSizeBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!entries.isEmpty()) {
      // No leader truncates a committed entry.
      stateMachine.recordAcknowledgement(lastIndex, /* leaderTerm= */ Long.MAX_VALUE);
    }
    return entries;
  }

  @Override
  public CompletableFuture<Long> requestReadIndex() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader == null || leader.equals(server.getId())) {
      return confirmReadIndex();
    }
    return transport
        .send(RatisIds.toNodeId(leader), RatisLogFactory.READ_INDEX, groupId, TransportRpc.TIMEOUT)
        .exceptionally(
            failure -> {
              throw new OutcomeUnknownException("no read index: " + failure.getMessage());
            });
  }

  /**
   * Returns the commit index once a majority has shown that it is in no later term. The library's
   * own ReadIndex skips that check for a commit index that it has confirmed before.
   */
  CompletableFuture<Long> confirmReadIndex() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    if (!info.isLeaderReady()) {
      return CompletableFuture.failedFuture(createNotLeader());
    }
    long readIndex = division.getRaftLog().getLastCommittedIndex() + 1;
    CompletableFuture<Long> result = new CompletableFuture<>();
    List<List<NodeId>> voterSets = new ArrayList<>();
    for (var peers :
        List.of(
            division.getRaftConf().getCurrentPeers(), division.getRaftConf().getPreviousPeers())) {
      if (!peers.isEmpty()) {
        voterSets.add(peers.stream().map(peer -> RatisIds.toNodeId(peer.getId())).toList());
      }
    }
    CompletableFuture.allOf(
            voterSets.stream()
                .map(voters -> confirmTerm(voters, term))
                .toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                result.complete(readIndex);
              } else {
                result.completeExceptionally(
                    new OutcomeUnknownException("no majority in term " + term));
              }
            });
    return result;
  }

  @Override
  public CompletableFuture<Void> changeVoters(List<NodeId> voters) {
    rpc.setJoinerAbandoned(false);
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            clientId,
            server.getId(),
            ratisGroupId,
            lastCallId.incrementAndGet(),
            RatisIds.toPeers(voters));
    return checkReply(callRatis(() -> server.setConfigurationAsync(request)));
  }

  @Override
  public CompletableFuture<Void> transferLeadership(NodeId target) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            clientId,
            server.getId(),
            ratisGroupId,
            lastCallId.incrementAndGet(),
            RatisIds.toPeerId(target),
            TRANSFER_TIMEOUT_MILLIS);
    return checkReply(callRatis(() -> server.transferLeadershipAsync(request)));
  }

  @Override
  public void truncate(LogCheckpoint checkpoint, long firstRetainedIndex) {
    RaftLog log = division.getRaftLog();
    if (checkpoint.index() - 1 <= log.getLastCommittedIndex()) {
      stateMachine.setCheckpoint(checkpoint);
      // One more entry is kept, whose term the leader sends along with the next.
      log.purge(
          Math.min(firstRetainedIndex - 3, stateMachine.getLastAppliedTermIndex().getIndex()));
    }
  }

  /** Ratis does not report the progress of its disk. */
  @Override
  public boolean isStalled() {
    return false;
  }

  @Override
  public boolean hasDiskReserve() {
    return true;
  }

  /** The commit index of Ratis never passes its flush index. */
  @Override
  public long getDurableCommitIndex() {
    return division.getRaftLog().getLastCommittedIndex() + 1;
  }

  @Override
  public void recordCommittedPosition(LogPosition position) {
    RaftLog log = division.getRaftLog();
    if (position.index() <= log.getLastCommittedIndex() + 1) {
      return;
    }

    // The term is that of the entry or of the next. Either match shows that one leader's log
    // had both.
    for (long index = Math.max(1, position.index()); index <= position.index() + 1; index++) {
      TermIndex entry = log.getTermIndex(index - 1);
      if (entry != null
          && entry.getTerm() == position.term()
          && entry.getIndex() <= log.getFlushIndex()) {
        reportedCommitIndex.accumulateAndGet(position.index(), Math::max);
        stateMachine.announceCommit();
      }
    }
  }

  @Override
  public void abandonJoiner() {
    rpc.setJoinerAbandoned(true);
  }

  @Override
  public boolean supportsLearners() {
    return false;
  }

  @Override
  public void setLearners(List<NodeId> learners) {}

  @Override
  public void probeDisk() {}

  @Override
  public boolean hasCaughtUp() {
    throw new UnsupportedOperationException("Ratis cannot change voters without a majority");
  }

  @Override
  public LogPosition getLastPosition() {
    throw new UnsupportedOperationException("Ratis cannot change voters without a majority");
  }

  @Override
  public long forceSoleVoter(LongFunction<List<byte[]>> createPayloads) {
    throw new UnsupportedOperationException("Ratis cannot change voters without a majority");
  }

  @Override
  public CompletableFuture<Void> close() {
    if (closeStart.complete(null)) {
      stateMachine.expectClose();
      callRatis(
              () -> {
                division.close();
                server.close();
                return CompletableFuture.completedFuture(null);
              })
          .whenComplete((_, _) -> closeCompletion.complete(null));
      requestExecutor.shutdown();
    }
    return closeCompletion;
  }

  private CompletableFuture<Void> confirmTerm(List<NodeId> voters, long term) {
    CompletableFuture<Void> majority = new CompletableFuture<>();
    AtomicInteger missingCount = new AtomicInteger(voters.size() / 2 + 1);
    AtomicInteger tolerableFailureCount = new AtomicInteger((voters.size() - 1) / 2);
    for (NodeId voter : voters) {
      transport
          .send(voter, RatisLogFactory.TERM, groupId, TransportRpc.TIMEOUT)
          .whenComplete(
              (voterTerm, failure) -> {
                if (failure == null && voterTerm <= term) {
                  if (missingCount.decrementAndGet() == 0) {
                    majority.complete(null);
                  }
                } else if (tolerableFailureCount.getAndDecrement() == 0) {
                  majority.cancel(false);
                }
              });
    }
    return majority;
  }

  private static CompletableFuture<Void> checkReply(CompletableFuture<RaftClientReply> future) {
    return future.handle(
        (reply, failure) -> {
          if (failure != null || !reply.isSuccess()) {
            throw new OutcomeUnknownException(
                String.valueOf(failure != null ? failure : reply.getException()));
          }
          return null;
        });
  }

  private RefusedException createNotLeader() {
    RaftPeerId leader = division.getInfo().getLeaderId();
    return new RefusedException(
        Reason.NOT_LEADER,
        leader == null || leader.equals(server.getId()) ? null : RatisIds.toNodeId(leader),
        "node " + server.getId() + " does not lead " + groupId);
  }
}
