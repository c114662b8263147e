package com.kavra.search.replication.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.replication.CorruptLogException;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.LogEnd;
import com.kavra.search.replication.LogPosition;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.StateMachine;
import com.kavra.search.replication.StoredCommands;
import com.kavra.search.replication.files.FileTransfer;
import com.kavra.search.replication.files.UnreadableLogException;
import com.kavra.search.replication.group.barrier.BarrierRoundScheduler;
import com.kavra.search.replication.group.checkpoint.CheckpointPositionFile;
import com.kavra.search.replication.group.checkpoint.CheckpointRestorer;
import com.kavra.search.replication.group.state.ApplyBudget;
import com.kavra.search.replication.group.state.GroupCheckpoint;
import com.kavra.search.replication.group.state.GroupContext;
import com.kavra.search.replication.group.state.GroupMessages;
import com.kavra.search.replication.group.state.GroupRecord;
import com.kavra.search.replication.log.LogEntry;
import com.kavra.search.replication.log.LogFactory;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's entry point to replicated groups and file copies. It holds the open replicas, and routes
 * their peers' messages to them. Thread-safe.
 */
public final class ReplicationService {
  private static final Duration FILE_QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final LogFactory logFactory;
  private final Executor fileExecutor;
  private final FileTransfer fileTransfer;
  private final ReplicationSettings settings;
  private final BarrierRoundScheduler roundScheduler;
  private final DurableIndexes durableIndexes = new DurableIndexes();
  private final PhaseTimes phaseTimes = new PhaseTimes();
  private final ApplyBudget applyBudget;
  private final Map<GroupId, GroupReplica<?>> replicas = new ConcurrentHashMap<>();

  private volatile FeatureVersion featureVersion = FeatureVersion.IMPLICIT;
  private volatile Set<NodeId> supersededNodes = Set.of();
  private volatile boolean isNodeHealthy = true;
  private volatile BooleanSupplier isServingSearches = () -> true;
  private volatile Predicate<GroupId> soleVoterCheck = _ -> true;
  private volatile @Nullable BiFunction<NodeId, GroupId, CompletableFuture<LogEnd>> positionSource;

  /** {@code uncommittedFiles} is set if the entry at the minimum index may be uncommitted. */
  private record RestoreRequirement(
      GroupMessages.CheckpointRequest request,
      GroupMessages.@Nullable FileQuery uncommittedFiles) {}

  /**
   * Registers the message handlers.
   *
   * @param timerExecutor starts read barrier rounds under load, so it must run no long task
   * @param fileExecutor runs blocking file operations
   * @param readQueueDelayNanos how long a read that passes its barrier now would wait for a worker
   */
  public ReplicationService(
      Transport transport,
      LogFactory logFactory,
      SerialExecutor timerExecutor,
      Executor fileExecutor,
      LongSupplier readQueueDelayNanos,
      ReplicationSettings settings,
      HeapAccount applyAccount) {
    this.applyBudget = new ApplyBudget(applyAccount);
    this.transport = transport;
    this.logFactory = logFactory;
    this.fileExecutor = fileExecutor;
    this.fileTransfer =
        new FileTransfer(
            transport,
            timerExecutor,
            fileExecutor,
            settings.fileCopyBytesPerSecond(),
            logFactory.getDiskReserveBytes());
    this.settings = settings;
    this.roundScheduler =
        new BarrierRoundScheduler(
            transport,
            timerExecutor,
            readQueueDelayNanos,
            settings.readBarrierInterval(),
            phaseTimes);
    registerHandlers();
  }

  /** Returns the free disk space without which this node cannot join a group. */
  public long getDiskReserveBytes() {
    return logFactory.getDiskReserveBytes();
  }

  /** Sets the cluster's feature version, which selects the messages between replicas. */
  public void setFeatureVersion(FeatureVersion version) {
    featureVersion = version;
    logFactory.setFeatureVersion(version);
  }

  /** Sets the nodes that the cluster will never readmit. */
  public void setSupersededNodes(Set<NodeId> nodes) {
    supersededNodes = nodes;
  }

  /** See {@link LogListener#isNodeHealthy}. */
  public void setNodeHealthy(boolean isHealthy) {
    isNodeHealthy = isHealthy;
  }

  /**
   * Sets the implementation of {@link LogListener#fetchLastPosition} for the groups that are opened
   * later. It must not block.
   */
  public void setPositionSource(BiFunction<NodeId, GroupId, CompletableFuture<LogEnd>> source) {
    positionSource = source;
  }

  /** While {@code check} returns false, the node's leaders let a voter apply its log much later. */
  public void setSearchTrafficCheck(BooleanSupplier check) {
    isServingSearches = check;
  }

  /** Sets the implementation of {@link LogListener#mayLeadAlone}. */
  public void setSoleVoterCheck(Predicate<GroupId> check) {
    soleVoterCheck = check;
  }

  /** See {@link LogFactory#recordExistingGroups}. */
  public void recordExistingGroups(List<GroupId> groupIds) {
    logFactory.recordExistingGroups(groupIds);
  }

  /** See {@link LogFactory#forgetLog}. */
  public void forgetLog(GroupId groupId) throws IOException {
    logFactory.forgetLog(groupId);
  }

  /** Returns the silent voters for which any open replica withholds its vote. */
  public List<NodeId> listAwaitedVoters() {
    return replicas.values().stream()
        .flatMap(replica -> replica.listAwaitedVoters().stream())
        .distinct()
        .toList();
  }

  public DurableIndexes getDurableIndexes() {
    return durableIndexes;
  }

  public PhaseTimes getPhaseTimes() {
    return phaseTimes;
  }

  public FileTransfer getFileTransfer() {
    return fileTransfer;
  }

  /**
   * Opens this node's replica of a group, which must not be open. The future completes on {@code
   * executor}, before the first call to {@code stateMachine}. It fails with {@link
   * CorruptLogException} if the stored log is damaged.
   */
  public <R> CompletableFuture<ReplicatedGroup<R>> openGroup(
      GroupConfig config, StateMachine<R> stateMachine, SerialExecutor executor) {
    GroupId groupId = config.groupId();
    GroupContext context =
        new GroupContext(
            groupId,
            config.directory(),
            transport,
            executor,
            fileExecutor,
            fileTransfer,
            applyBudget,
            settings,
            () -> featureVersion,
            node -> supersededNodes.contains(node),
            () -> isServingSearches.getAsBoolean(),
            phaseTimes);
    return executor.submit(
        () -> {
          GroupCheckpoint checkpoint = GroupCheckpoint.decode(config.checkpointState());
          var source = positionSource;
          LogEvents events =
              new LogEvents(
                  executor,
                  phaseTimes,
                  () -> isNodeHealthy,
                  () -> soleVoterCheck.test(groupId),
                  source == null ? null : voter -> source.apply(voter, groupId));
          CompletableFuture<ReplicatedGroup<R>> result = new CompletableFuture<>();
          logFactory
              .openLog(
                  groupId,
                  context.getLogDirectory(),
                  config.foundingVoters(),
                  checkpoint.log(),
                  durableIndexes.getIndex(groupId),
                  events)
              .thenApplyAsync(
                  log -> {
                    durableIndexes.addLog(groupId, log);
                    return new GroupReplica<>(
                        context, log, stateMachine, checkpoint, roundScheduler);
                  },
                  executor)
              .whenCompleteAsync(
                  (replica, failure) -> {
                    if (failure != null) {
                      result.completeExceptionally(failure);
                      return;
                    }
                    replicas.put(groupId, replica);
                    replica.getCloseStart().thenRun(() -> replicas.remove(groupId, replica));
                    replica.getCloseStart().thenRun(() -> durableIndexes.removeLog(groupId));
                    result.complete(replica);
                    executor.execute(() -> events.attachReplica(replica));
                  },
                  executor);
          return result;
        });
  }

  /**
   * Returns the commands of a group that is not open.
   *
   * @param directory as in {@link GroupConfig}
   */
  public StoredCommands getStoredCommands(Path directory) {
    Path logDirectory = GroupContext.getLogDirectory(directory);
    return consumer -> {
      if (Files.notExists(logDirectory)) {
        return;
      }
      try {
        logFactory.forEachEntry(
            logDirectory,
            entry -> {
              if (entry instanceof LogEntry.Data data
                  && GroupRecord.decode(data.payload())
                      instanceof GroupRecord.Command(byte[] command)) {
                consumer.accept(command, entry.index());
              }
            });
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }

  /**
   * Installs a peer's checkpoint in an empty state machine whose own checkpoint is damaged, and
   * returns the state to pass to {@link #openGroup}. The damaged files stay unless that succeeds.
   *
   * @param directory as in {@link GroupConfig}
   * @param hosts the nodes with a replica of the group, in order of preference
   */
  public CompletableFuture<byte[]> restoreCheckpoint(
      GroupId groupId,
      Path directory,
      List<NodeId> hosts,
      StateMachine<?> stateMachine,
      SerialExecutor executor) {
    GroupContext context =
        new GroupContext(
            groupId,
            directory,
            transport,
            executor,
            fileExecutor,
            fileTransfer,
            applyBudget,
            settings,
            () -> featureVersion,
            node -> supersededNodes.contains(node),
            () -> isServingSearches.getAsBoolean(),
            phaseTimes);
    List<NodeId> peers =
        hosts.stream().filter(host -> !host.equals(context.getLocalNode())).toList();
    return planRestore(context, stateMachine, peers, /* endIndex= */ Long.MAX_VALUE)
        .thenComposeAsync(
            request ->
                new CheckpointRestorer(context, stateMachine, request).restoreFromPeers(peers),
            executor);
  }

  /**
   * Omits the uncommitted entries whose files a peer has, since that peer cannot apply them yet.
   */
  private CompletableFuture<GroupMessages.CheckpointRequest> planRestore(
      GroupContext context, StateMachine<?> stateMachine, List<NodeId> peers, long endIndex) {
    return CompletableFuture.supplyAsync(
            () -> readRestoreRequirement(context, stateMachine, endIndex), fileExecutor)
        .thenCompose(
            requirement -> {
              GroupMessages.CheckpointRequest request = requirement.request();
              GroupMessages.FileQuery query = requirement.uncommittedFiles();
              if (query == null) {
                return completedFuture(request);
              }
              List<CompletableFuture<Boolean>> answers =
                  peers.stream()
                      .map(
                          peer ->
                              transport
                                  .send(peer, GroupMessages.HAS_FILES, query, FILE_QUERY_TIMEOUT)
                                  .exceptionally(_ -> false))
                      .toList();
              return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                  .thenCompose(
                      _ ->
                          answers.stream().anyMatch(CompletableFuture::join)
                              ? planRestore(context, stateMachine, peers, request.minimumIndex())
                              : completedFuture(request));
            });
  }

  /**
   * The new checkpoint must reach the start of the log, and every entry before {@code endIndex}
   * whose files only the damaged checkpoint may still hold. A peer without a leader reaches only
   * entries that are known to be committed.
   */
  private RestoreRequirement readRestoreRequirement(
      GroupContext context, StateMachine<?> stateMachine, long endIndex) {
    Path logDirectory = context.getLogDirectory();
    try {
      long committedIndex = readCommittedIndex(context);
      LogPosition base = logFactory.readBasePosition(logDirectory);
      GroupId groupId = context.groupId();
      AtomicReference<RestoreRequirement> requirement =
          new AtomicReference<>(
              new RestoreRequirement(
                  new GroupMessages.CheckpointRequest(groupId, base.index(), base), null));
      logFactory.forEachEntry(
          logDirectory,
          entry -> {
            boolean isCommitted = entry.index() <= committedIndex;
            if (entry.index() < endIndex
                && entry instanceof LogEntry.Data data
                && GroupRecord.decode(data.payload()) instanceof GroupRecord.Command(byte[] command)
                && stateMachine.needsFiles(command)
                && (isCommitted || !stateMachine.hasFiles(command))) {
              LogPosition committed =
                  isCommitted ? new LogPosition(entry.term(), entry.index()) : base;
              requirement.set(
                  new RestoreRequirement(
                      new GroupMessages.CheckpointRequest(groupId, entry.index(), committed),
                      isCommitted ? null : new GroupMessages.FileQuery(groupId, command)));
            }
          });
      return requireNonNull(requirement.get());
    } catch (UnreadableLogException e) {
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      throw new CorruptLogException("cannot list the log in " + logDirectory, e);
    }
  }

  /** A checkpoint can precede the log's fsync, so only the entries of its own term are certain. */
  private long readCommittedIndex(GroupContext context) throws IOException {
    long durableIndex = durableIndexes.getIndex(context.groupId());
    LogPosition checkpoint = new CheckpointPositionFile(context).readPosition().orElse(null);
    if (checkpoint == null || checkpoint.index() <= durableIndex) {
      return durableIndex;
    }
    return logFactory
        .findLastPosition(
            context.getLogDirectory(),
            entry -> entry.term() == checkpoint.term() && entry.index() <= checkpoint.index())
        .map(position -> Math.max(position.index(), durableIndex))
        .orElse(durableIndex);
  }

  private void registerHandlers() {
    transport.register(
        GroupMessages.APPLIED_INDEXES,
        (_, groupIds) -> CompletableFuture.completedFuture(getBarrierIndexes(groupIds)));
    transport.registerOneWay(
        GroupMessages.PROGRESS,
        (sender, report) ->
            runIfOpen(report.groupId(), replica -> replica.receiveProgress(sender, report)));
    transport.registerOneWay(
        GroupMessages.STORED_INDEX,
        (sender, report) ->
            runIfOpen(
                report.groupId(), replica -> replica.receiveStoredIndex(sender, report.index())));
    transport.registerOneWay(
        GroupMessages.WRITER_SPEED,
        (sender, report) ->
            runIfOpen(report.groupId(), replica -> replica.receiveWriterSpeed(sender, report)));
    transport.registerOneWay(
        GroupMessages.APPLIED_POSITION,
        (_, report) ->
            runIfOpen(
                report.groupId(), replica -> replica.receiveAppliedPosition(report.position())));
    transport.register(
        GroupMessages.LEASE_CHECKPOINT,
        (sender, request) -> {
          GroupReplica<?> replica = replicas.get(request.groupId());
          if (replica == null) {
            throw ErrorType.UNAVAILABLE.createException("group %s is not open", request.groupId());
          }
          return replica.leaseCheckpoint(sender, request);
        });
    transport.register(
        GroupMessages.BLOCKED_INDEX,
        (_, groupId) -> {
          GroupReplica<?> replica = replicas.get(groupId);
          return completedFuture(
              replica == null ? GroupMessages.NO_INDEX : replica.getBlockedIndex());
        });
    transport.register(
        GroupMessages.HAS_FILES,
        (_, query) -> {
          GroupReplica<?> replica = replicas.get(query.groupId());
          return replica == null ? completedFuture(false) : replica.checkFiles(query.command());
        });
    transport.registerOneWay(
        GroupMessages.RENEW_CHECKPOINT_LEASE,
        (sender, groupId) -> runIfOpen(groupId, replica -> replica.renewCheckpointLease(sender)));
    transport.registerOneWay(
        GroupMessages.RENEW_LOG_LEASE,
        (sender, request) ->
            runIfOpen(
                request.groupId(),
                replica -> replica.renewLogLease(sender, request.neededIndex())));
    transport.registerOneWay(
        GroupMessages.END_CHECKPOINT_LEASE,
        (sender, groupId) -> runIfOpen(groupId, replica -> replica.endCheckpointLease(sender)));
    transport.registerOneWay(
        GroupMessages.VERIFY_CHECKPOINT,
        (sender, groupId) -> runIfOpen(groupId, replica -> replica.verifyCheckpoint(sender)));
  }

  private void runIfOpen(GroupId groupId, Consumer<GroupReplica<?>> action) {
    GroupReplica<?> replica = replicas.get(groupId);
    if (replica != null) {
      action.accept(replica);
    }
  }

  private long[] getBarrierIndexes(List<GroupId> groupIds) {
    long[] indexes = new long[groupIds.size()];
    for (int i = 0; i < indexes.length; i++) {
      GroupReplica<?> replica = replicas.get(groupIds.get(i));
      indexes[i] = replica == null ? GroupMessages.NO_INDEX : replica.getBarrierIndex();
    }
    return indexes;
  }
}
