package com.kavra.search.replication.ratis;

import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;

/** Sends one group's Ratis requests over the transport. Blocks the calling Ratis thread. */
final class TransportRpc implements RaftServerRpc {
  static final Duration TIMEOUT = Duration.ofMillis(1500);

  /** An entry cannot be split, so it extends the timeout by its transfer time at this rate. */
  private static final int MIN_BYTES_PER_MILLISECOND = 1_000;

  private static final int VOTE_ATTEMPTS = 20;
  private static final Duration VOTE_RETRY_DELAY = Duration.ofMillis(20);

  /**
   * {@code admissionIndex} is that of the sender's configuration, or 0 if that lists the receiver.
   */
  record Request<Q>(GroupId groupId, long admissionIndex, Q message) {}

  static final MessageType<Request<AppendEntriesRequestProto>, AppendEntriesReplyProto> APPEND =
      createType("append", AppendEntriesRequestProto.parser(), AppendEntriesReplyProto.parser());
  static final MessageType<Request<RequestVoteRequestProto>, RequestVoteReplyProto> VOTE =
      createType("vote", RequestVoteRequestProto.parser(), RequestVoteReplyProto.parser());
  static final MessageType<Request<InstallSnapshotRequestProto>, InstallSnapshotReplyProto>
      INSTALL =
          createType(
              "install", InstallSnapshotRequestProto.parser(), InstallSnapshotReplyProto.parser());
  static final MessageType<Request<StartLeaderElectionRequestProto>, StartLeaderElectionReplyProto>
      TAKE_OVER =
          createType(
              "take_over",
              StartLeaderElectionRequestProto.parser(),
              StartLeaderElectionReplyProto.parser());

  private final GroupId groupId;
  private final Transport transport;
  private final RatisDirectory directory;
  private volatile boolean isJoinerAbandoned;
  private final CompletableFuture<RaftServer> server = new CompletableFuture<>();

  TransportRpc(GroupId groupId, Transport transport, RatisDirectory directory) {
    this.groupId = groupId;
    this.transport = transport;
    this.directory = directory;
  }

  /**
   * Ratis ends the addition of a joiner only if that is silent, so requests to an abandoned one
   * fail.
   */
  void setJoinerAbandoned(boolean isAbandoned) {
    isJoinerAbandoned = isAbandoned;
  }

  /** Called once, before any request. */
  void setServer(RaftServer owner) {
    server.complete(owner);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    long firstEntryBytes =
        request.getEntriesCount() == 0 ? 0 : request.getEntries(0).getSerializedSize();
    return call(
        APPEND,
        request.getServerRequest(),
        request,
        TIMEOUT.plusMillis(firstEntryBytes / MIN_BYTES_PER_MILLISECOND));
  }

  /** Retries briefly, because the other founders of a new group may open it a moment later. */
  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    directory.syncCurrentDirectory();
    for (int attempt = 1; ; attempt++) {
      try {
        return call(VOTE, request.getServerRequest(), request, TIMEOUT);
      } catch (IOException e) {
        if (attempt == VOTE_ATTEMPTS || request.getCandidateTerm() > 0) {
          throw e;
        }
      }
      try {
        Thread.sleep(VOTE_RETRY_DELAY);
      } catch (InterruptedException e) {
        throw toInterruptedIo();
      }
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return call(INSTALL, request.getServerRequest(), request, TIMEOUT);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return call(TAKE_OVER, request.getServerRequest(), request, TIMEOUT);
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  /** Ratis only prints this. Peers are addressed by node id. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}

  private <Q, R> R call(
      MessageType<Request<Q>, R> type, RaftRpcRequestProto header, Q message, Duration timeout)
      throws IOException {
    long admissionIndex = computeAdmissionIndex(header);
    if (isJoinerAbandoned && admissionIndex > 0) {
      throw new IOException("the joiner of " + groupId + " was abandoned");
    }
    try {
      return transport
          .send(
              RatisIds.toNodeId(header.getReplyId()),
              type,
              new Request<>(groupId, admissionIndex, message),
              timeout)
          .get();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      throw toInterruptedIo();
    }
  }

  private long computeAdmissionIndex(RaftRpcRequestProto header) throws IOException {
    var configuration =
        server
            .join()
            .getDivision(RaftGroupId.valueOf(header.getRaftGroupId().getId()))
            .getRaftConf();
    return configuration.getPeer(RaftPeerId.valueOf(header.getReplyId())) == null
        ? configuration.getLogEntryIndex() + 1
        : 0;
  }

  private static InterruptedIOException toInterruptedIo() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }

  private static <Q extends MessageLite, R extends MessageLite>
      MessageType<Request<Q>, R> createType(String name, Parser<Q> request, Parser<R> response) {
    Codec<Q> messageCodec = createCodec(request);
    return new MessageType<>(
        "ratis." + name,
        Lane.WRITE,
        Codec.of(
            (writer, value) -> {
              GroupId.CODEC.write(writer, value.groupId);
              messageCodec.write(writer.writeVarLong(value.admissionIndex), value.message);
            },
            reader ->
                new Request<>(
                    GroupId.CODEC.read(reader), reader.readVarLong(), messageCodec.read(reader))),
        createCodec(response));
  }

  private static <T extends MessageLite> Codec<T> createCodec(Parser<T> parser) {
    return Codec.of(
        (writer, message) -> writer.writeByteArray(message.toByteArray()),
        reader -> {
          int length = reader.readVarInt();
          try {
            return parser.parseFrom(reader.getBuffer(), reader.skipBytes(length), length);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
