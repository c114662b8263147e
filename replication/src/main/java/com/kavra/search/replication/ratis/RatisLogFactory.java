package com.kavra.search.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.log.LogCheckpoint;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.replication.log.LogListener;
import com.kavra.search.replication.log.ReplicatedLog;
import com.kavra.search.replication.ratis.TransportRpc.Request;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.metrics.MetricRegistries;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.io.netty.util.internal.PlatformDependent;
import org.apache.ratis.util.function.CheckedBiFunction;

/**
 * Opens logs on Apache Ratis. Each gets a server of its own, so that a stored group stays silent
 * until it is opened and a failed one affects no other. Thread-safe.
 */
public final class RatisLogFactory implements LogFactory {
  private static final Codec<Long> NUMBER =
      Codec.of(BinaryWriter::writeVarLong, BinaryReader::readVarLong);

  static final MessageType<GroupId, Long> READ_INDEX =
      new MessageType<>("ratis.read_index", GroupId.CODEC, NUMBER);
  static final MessageType<GroupId, Long> TERM =
      new MessageType<>("ratis.term", GroupId.CODEC, NUMBER);

  private static final long UNKNOWN_TERM = -1;

  private final Transport transport;
  private final Map<GroupId, RatisLog> logs = new ConcurrentHashMap<>();

  /** Registers the message handlers. */
  public RatisLogFactory(Transport transport) {
    this.transport = transport;
    transport.register(READ_INDEX, (_, groupId) -> getLog(groupId).confirmReadIndex());
    transport.register(TERM, (_, groupId) -> completedFuture(getLog(groupId).getTerm()));
    registerRpc(TransportRpc.APPEND, RatisLog::appendEntries);
    registerRpc(
        TransportRpc.VOTE,
        (log, request) -> {
          var reply = log.getServer().requestVote(request.message());
          log.getDirectory().syncCurrentDirectory();
          return completedFuture(reply);
        });
    registerRpc(
        TransportRpc.INSTALL, (log, request) -> completedFuture(log.installSnapshot(request)));
    registerRpc(
        TransportRpc.TAKE_OVER,
        (log, request) -> completedFuture(log.getServer().startLeaderElection(request.message())));
  }

  @Override
  public boolean canForceVoters() {
    return false;
  }

  @Override
  public CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            RatisLog log =
                startServer(groupId, directory, foundingVoters, checkpoint, minimumIndex, listener);
            logs.put(groupId, log);
            log.getCloseStart().thenRun(() -> logs.remove(groupId, log));
            return log;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().name("ratis-open").daemon()::start);
  }

  @Override
  public LogPosition readBasePosition(Path directory) throws IOException {
    List<RatisSegment> segments = RatisSegment.listSegments(directory);
    if (segments.isEmpty()) {
      return new LogPosition(UNKNOWN_TERM, 0);
    }
    List<LogEntry> entries = segments.getFirst().readEntries();
    return new LogPosition(
        entries.isEmpty() ? UNKNOWN_TERM : entries.getFirst().term(),
        segments.getFirst().previousIndex());
  }

  @Override
  public void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    for (RatisSegment segment : RatisSegment.listSegments(directory)) {
      segment.readEntries().forEach(consumer);
    }
  }

  /** A quarter of the direct memory is left to the transport, HTTP and file reads. */
  @Override
  public int getMaxLogCount() {
    return (int) (PlatformDependent.maxDirectMemory() / 4 * 3 / RatisProperties.WRITE_BUFFER_BYTES);
  }

  private RatisLog startServer(
      GroupId groupId,
      Path root,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener)
      throws IOException {
    RaftGroupId ratisGroupId =
        RaftGroupId.valueOf(UUID.nameUUIDFromBytes(groupId.name().getBytes(UTF_8)));
    RatisDirectory directory = new RatisDirectory(root, ratisGroupId);
    boolean isNew = !directory.exists();
    directory.syncTree();
    AcknowledgedIndex acknowledgedIndex = directory.recoverLog(checkpoint, minimumIndex);
    Admission admission = new Admission(root, isNew, /* isFounder= */ !foundingVoters.isEmpty());
    NodeId localNode = transport.getLocalNodeId();
    TransportRpc rpc = new TransportRpc(groupId, transport, directory);
    Parameters parameters = new Parameters();
    parameters.put(TransportRpcType.RPC_PARAMETER, rpc, TransportRpc.class);
    ListenerStateMachine stateMachine =
        new ListenerStateMachine(listener, directory, acknowledgedIndex, checkpoint);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(RatisIds.toPeerId(localNode))
            .setGroup(RaftGroup.valueOf(ratisGroupId, RatisIds.toPeers(foundingVoters)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(
                RatisProperties.create(root, isNew && foundingVoters.indexOf(localNode) == 0))
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
    } catch (IOException | RuntimeException e) {
      stateMachine.expectClose();
      server.close();
      releaseUnopenedLog(RaftGroupMemberId.valueOf(server.getId(), ratisGroupId).toString());
      throw new IOException("Ratis cannot start on the intact log in " + root, e);
    }
    if (isNew) {
      directory.syncParents();
    }
    return new RatisLog(
        groupId,
        transport,
        server.getDivision(ratisGroupId),
        stateMachine,
        directory,
        admission,
        rpc);
  }

  /**
   * Ratis does not close a log that it fails to load, whose thread and metrics retain its write
   * buffer.
   */
  private static void releaseUnopenedLog(String memberId) {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(memberId + "-cacheEviction"))
        .forEach(Thread::interrupt);
    MetricRegistries registries = MetricRegistries.global();
    List.copyOf(registries.getMetricRegistryInfos()).stream()
        .filter(info -> info.getPrefix().equals(memberId))
        .forEach(registries::remove);
  }

  private <Q, R> void registerRpc(
      MessageType<Request<Q>, R> type,
      CheckedBiFunction<RatisLog, Request<Q>, CompletableFuture<R>, IOException> handler) {
    transport.register(
        type,
        (_, request) -> {
          RatisLog log = getLog(request.groupId());
          log.getAdmission().checkRequest(request);
          return log.callRatis(() -> handler.apply(log, request));
        });
  }

  private RatisLog getLog(GroupId groupId) {
    RatisLog log = logs.get(groupId);
    if (log == null) {
      throw ErrorType.UNAVAILABLE.createException("the log of %s is not open", groupId);
    }
    return log;
  }
}
