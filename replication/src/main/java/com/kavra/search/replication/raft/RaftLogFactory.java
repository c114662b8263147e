package com.kavra.search.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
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
import com.kavra.search.replication.raft.storage.LogMemory;
import com.kavra.search.replication.raft.storage.LogStore;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens the {@link RaftLog}s of one node, and routes their messages. Thread-safe. */
public final class RaftLogFactory implements LogFactory {
  record Envelope(GroupId groupId, RaftMessage message) {}

  static final OneWayMessageType<Envelope> MESSAGE =
      new OneWayMessageType<>(
          "raft.message",
          Lane.WRITE,
          Codec.of(
              (writer, envelope) -> {
                GroupId.CODEC.write(writer, envelope.groupId);
                RaftMessage.write(writer, envelope.message);
              },
              reader -> new Envelope(GroupId.CODEC.read(reader), RaftMessage.read(reader))));

  static final OneWayMessageType<Envelope> CONTROL_MESSAGE =
      new OneWayMessageType<>("raft.control", Lane.INTERACTIVE, MESSAGE.codec());

  static final MessageType<GroupId, Long> READ_INDEX =
      new MessageType<>(
          "raft.read_index",
          GroupId.CODEC,
          Codec.of(BinaryWriter::writeVarLong, BinaryReader::readVarLong));

  /** Since feature version 4. */
  static final MessageType<GroupId, ElectionGuard.Positions> POSITIONS =
      new MessageType<>(
          "raft.positions", GroupId.CODEC, Codec.ofRecord(ElectionGuard.Positions.class));

  private final Transport transport;
  private final SerialExecutor timerExecutor;
  private final Executor diskExecutor;
  private final @Nullable Path recordDirectory;
  private final ExistingGroups existingGroups;
  private final RaftSettings settings;
  private final SplittableRandom random;
  private final LogMemory memory;
  private final SendWindows sendWindows = new SendWindows();
  private final Map<GroupId, RaftLog> logs = new ConcurrentHashMap<>();
  private volatile FeatureVersion featureVersion = FeatureVersion.IMPLICIT;

  /**
   * Registers the message handlers.
   *
   * @param timerExecutor sends heartbeats, so it must run no long task
   * @param diskExecutor writes and syncs the logs, one task for each at a time; it should run those
   *     of different logs concurrently, and nothing slow
   * @param recordDirectory an existing directory in memory that outlives the process, in which the
   *     logs record their positions; null if there is none
   * @param randomSeed spreads out the election timeouts; should differ between nodes
   */
  public RaftLogFactory(
      Transport transport,
      SerialExecutor timerExecutor,
      Executor diskExecutor,
      @Nullable Path recordDirectory,
      long randomSeed,
      RaftSettings settings,
      HeapAccount logAccount) {
    this.memory = new LogMemory(logAccount);
    this.transport = transport;
    this.timerExecutor = timerExecutor;
    this.diskExecutor = diskExecutor;
    this.recordDirectory = recordDirectory;
    existingGroups = new ExistingGroups(recordDirectory);
    this.settings = settings;
    this.random = new SplittableRandom(randomSeed);
    transport.registerOneWay(MESSAGE, this::deliverMessage);
    transport.registerOneWay(CONTROL_MESSAGE, this::deliverMessage);
    transport.register(
        READ_INDEX, (sender, groupId) -> getOpenLog(groupId).confirmReadIndex(sender));
    transport.register(
        POSITIONS, (_, groupId) -> completedFuture(getOpenLog(groupId).getPositions()));
  }

  @Override
  public CompletableFuture<ReplicatedLog> openLog(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex,
      LogListener listener) {
    RaftContext context =
        new RaftContext(
            groupId,
            transport,
            timerExecutor,
            diskExecutor,
            splitRandom(),
            settings,
            sendWindows,
            () -> featureVersion);
    return CompletableFuture.supplyAsync(
        () -> {
          LogStore store = openStore(groupId, directory, foundingVoters, checkpoint, minimumIndex);
          RaftLog log =
              new RaftLog(
                  new RaftMember(context, store, listener, checkpoint.index(), minimumIndex));
          logs.put(groupId, log);
          log.start().thenRun(() -> logs.remove(groupId, log));
          return log;
        },
        diskExecutor);
  }

  @Override
  public LogPosition readBasePosition(Path directory) throws IOException {
    return LogStore.readBasePosition(directory);
  }

  @Override
  public void forEachEntry(Path directory, Consumer<LogEntry> consumer) throws IOException {
    LogStore.forEachEntry(directory, consumer);
  }

  @Override
  public void recordExistingGroups(List<GroupId> groupIds) {
    existingGroups.recordGroups(groupIds);
  }

  @Override
  public void forgetLog(GroupId groupId) throws IOException {
    Path recordFile = getRecordFile(groupId);
    if (recordFile != null) {
      Files.deleteIfExists(recordFile);
    }
  }

  @Override
  public void setFeatureVersion(FeatureVersion version) {
    featureVersion = version;
  }

  @Override
  public long getDiskReserveBytes() {
    return settings.storage().minFreeDiskBytes();
  }

  private @Nullable Path getRecordFile(GroupId groupId) {
    return recordDirectory == null ? null : recordDirectory.resolve(groupId.name());
  }

  private LogStore openStore(
      GroupId groupId,
      Path directory,
      List<NodeId> foundingVoters,
      LogCheckpoint checkpoint,
      long minimumIndex) {
    try {
      return LogStore.open(
          directory,
          getRecordFile(groupId),
          existingGroups.isNewGroup(groupId),
          foundingVoters,
          checkpoint,
          minimumIndex,
          settings.storage(),
          memory,
          diskExecutor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized SplittableRandom splitRandom() {
    return random.split();
  }

  private void deliverMessage(NodeId sender, Envelope envelope) {
    RaftLog log = logs.get(envelope.groupId);
    if (log != null) {
      log.receiveMessage(sender, envelope.message);
    }
  }

  private RaftLog getOpenLog(GroupId groupId) {
    RaftLog log = logs.get(groupId);
    if (log == null) {
      throw ErrorType.UNAVAILABLE.createException("the log of %s is not open", groupId);
    }
    return log;
  }
}
