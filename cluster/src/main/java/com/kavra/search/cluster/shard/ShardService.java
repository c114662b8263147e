package com.kavra.search.cluster.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.shard.protocol.AggregationMessages;
import com.kavra.search.cluster.shard.protocol.AggregationMessages.BatchReply;
import com.kavra.search.cluster.shard.protocol.BatchResult;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.LeaderReply;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.cluster.shard.protocol.ShardMessages.LeaderView;
import com.kavra.search.cluster.shard.state.ShardDirectory;
import com.kavra.search.engine.EngineFactory;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.replication.GroupConfig;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.GroupStatus;
import com.kavra.search.replication.PhaseTimes;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.replication.group.ReplicationService;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.scheduler.memory.HeapAccount;
import com.kavra.search.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shard replicas of one node. Opens and closes them, and answers the messages that other nodes
 * address to them.
 *
 * <p>Thread-safe. The caller starts a life cycle operation on a shard only when the previous one on
 * that shard has completed.
 */
public final class ShardService {
  private static final String GROUP_PREFIX = "shard-";

  private final ReplicationService replicationService;
  private final EngineFactory engineFactory;
  private final Executor fileExecutor;
  private final ShardSettings settings;
  private final ClusterMapSource mapSource;
  private final WriteQueueMemory queueMemory;
  private final Map<ShardId, ShardReplica> replicas = new ConcurrentSkipListMap<>();
  private final List<Consumer<ShardReplica>> openListeners = new CopyOnWriteArrayList<>();

  public ShardService(
      Transport transport,
      ReplicationService replicationService,
      EngineFactory engineFactory,
      Executor fileExecutor,
      ShardSettings settings,
      ClusterMapSource mapSource,
      HeapAccount queueAccount) {
    this.mapSource = mapSource;
    this.replicationService = replicationService;
    this.engineFactory = engineFactory;
    this.fileExecutor = fileExecutor;
    this.settings = settings;
    queueMemory = new WriteQueueMemory(settings.maxNodeQueuedBytes(), queueAccount);
    registerHandlers(transport);
  }

  /** Returns the open replica of {@code shardId}, or null. */
  public @Nullable ShardReplica findReplica(ShardId shardId) {
    return replicas.get(shardId);
  }

  /** Returns the open replicas in shard order. */
  public List<ShardReplica> getReplicas() {
    return List.copyOf(replicas.values());
  }

  public PhaseTimes getPhaseTimes() {
    return replicationService.getPhaseTimes();
  }

  public EngineFactory getEngineFactory() {
    return engineFactory;
  }

  /** Returns the report of each open replica, in shard order. */
  public List<ShardReport> getReports() {
    return replicas.values().stream().map(ShardReplica::getReport).toList();
  }

  /** Returns the size of the write batches that the replicas have not answered. */
  public long getQueuedWriteBytes() {
    return queueMemory.getUsedBytes();
  }

  public static GroupId toGroupId(ShardId shardId) {
    return new GroupId(GROUP_PREFIX + shardId);
  }

  public static ShardId toShardId(GroupId groupId) {
    return ShardId.parse(groupId.name().substring(GROUP_PREFIX.length()));
  }

  /** Calls {@code listener} with each replica that opens later, on that replica's writer thread. */
  public void addOpenListener(Consumer<ShardReplica> listener) {
    openListeners.add(listener);
  }

  /**
   * Opens or creates a replica. Replaces a damaged checkpoint with a peer's, and fails with {@link
   * CorruptLogException} if the log is damaged.
   *
   * @param directory exists durably, and is empty for a new replica
   * @param foundingVoters as in {@link GroupConfig}
   * @param hosts the nodes that can supply a checkpoint, in order of preference
   * @param writerExecutor the replica's writer thread; the caller shuts it down once the replica
   *     has closed or has failed to open
   */
  public CompletableFuture<ShardReplica> openReplica(
      ShardId shardId,
      Path directory,
      List<NodeId> foundingVoters,
      List<NodeId> hosts,
      SerialExecutor writerExecutor) {
    checkState(!replicas.containsKey(shardId), "the replica of shard %s is already open", shardId);
    return new ReplicaOpener(
            shardId,
            new ShardDirectory(directory),
            replicationService,
            engineFactory,
            writerExecutor,
            fileExecutor,
            settings)
        .openReplica(foundingVoters, hosts)
        .thenApplyAsync(this::addReplica, writerExecutor);
  }

  /** Closes the replica of {@code shardId}, if it is open. Its files stay. */
  public CompletableFuture<Void> closeReplica(ShardId shardId) {
    ShardReplica replica = replicas.remove(shardId);
    return replica == null ? completedFuture(null) : replica.close();
  }

  /** Applies {@code operation} to the replica of {@code shardId}, or refuses if there is none. */
  public <T> CompletableFuture<LeaderReply<T>> callReplica(
      ShardId shardId, Function<ShardReplica, CompletableFuture<LeaderReply<T>>> operation) {
    ShardReplica replica = replicas.get(shardId);
    return replica != null
        ? operation.apply(replica)
        : completedFuture(
            new LeaderReply.Failed<>(
                LeaderReply.Reason.NOT_LEADER, "the node has no replica of shard " + shardId));
  }

  private ShardReplica addReplica(ShardReplica replica) {
    new ShardMaintenance(replica, settings, mapSource).start();
    openListeners.forEach(listener -> listener.accept(replica));
    replicas.put(replica.getShardId(), replica);
    return replica;
  }

  private void registerHandlers(Transport transport) {
    transport.register(
        ShardMessages.WRITE,
        (sender, request) ->
            callReplica(
                request.shardId(),
                replica -> {
                  if (replica
                      .getAggregationAdvisor()
                      .shouldSendAdvice(request.batch(), mapSource.getMap())) {
                    transport.sendOneWay(
                        sender, AggregationMessages.ADVISE_AGGREGATION, request.shardId());
                  }
                  return queueMemory.submitBatch(
                      replica, request.batch(), /* isAggregated= */ false);
                }));
    transport.register(
        AggregationMessages.WRITE_BATCHES, (_, request) -> submitAggregatedBatches(request));
    transport.register(
        ShardMessages.COMMAND,
        (_, request) ->
            callReplica(
                request.shardId(),
                replica -> LeaderReply.from(replica.submitCommand(request.command()))));
    transport.register(
        ShardMessages.CHANGE_VOTERS,
        (_, request) ->
            callGroup(
                request.shardId(),
                group ->
                    group
                        .changeVoters(request.changeNumber(), request.newVoters())
                        .thenApply(CommandResult.Voters::new)));
    transport.register(
        ShardMessages.TRANSFER_LEADERSHIP,
        (_, request) ->
            callGroup(
                request.shardId(),
                group ->
                    group
                        .transferLeadership(request.target())
                        .thenApply(_ -> new CommandResult.Done())));
    transport.register(
        ShardMessages.GET_LEADER, (_, shardId) -> completedFuture(getLeaderView(shardId)));
  }

  private CompletableFuture<List<BatchReply>> submitAggregatedBatches(
      AggregationMessages.ShardBatches request) {
    List<CompletableFuture<LeaderReply<BatchResult>>> replies =
        request.batches().stream()
            .map(
                batch ->
                    callReplica(
                        request.shardId(),
                        replica ->
                            queueMemory.submitBatch(replica, batch, /* isAggregated= */ true)))
            .toList();
    ShardReplica replica = replicas.get(request.shardId());
    boolean isAdvised =
        replica != null && replica.getAggregationAdvisor().isAggregationAdvised(mapSource.getMap());
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                replies.stream()
                    .map(reply -> new BatchReply(reply.resultNow(), isAdvised))
                    .toList());
  }

  private CompletableFuture<LeaderReply<CommandResult>> callGroup(
      ShardId shardId, Function<ReplicatedGroup<?>, CompletableFuture<CommandResult>> operation) {
    return callReplica(shardId, replica -> LeaderReply.from(operation.apply(replica.getGroup())));
  }

  private LeaderView getLeaderView(ShardId shardId) {
    ShardReplica replica = replicas.get(shardId);
    if (replica == null) {
      return LeaderView.NONE;
    }
    GroupStatus status = replica.getGroup().getStatus();
    return new LeaderView(status.term(), status.isLeader(), status.leader(), status.voters());
  }
}
