package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.membership.DataDirectory;
import com.kavra.search.cluster.membership.MembershipService;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.metadata.MetadataReplica;
import com.kavra.search.cluster.recovery.RecoveryMessages.DuplicateCheck;
import com.kavra.search.cluster.recovery.RecoveryMessages.ForceRequest;
import com.kavra.search.cluster.recovery.RecoveryMessages.ReplicaPosition;
import com.kavra.search.cluster.recovery.RecoveryMessages.SoleVoterGroup;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.cluster.shard.state.ShardStateMachine;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.GroupId;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.transport.FencedTransport;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.RequestHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in recoveries: it obeys the node that runs one, keeps the expelled nodes out, and
 * gives up its identity if it is one of them. Confined to the control executor.
 *
 * @param findGroup returns this node's open replica of a group
 */
public record RecoveryParticipant(
    NodeEnvironment environment,
    DataDirectory directory,
    LocalClusterMap localMap,
    MapExchange mapSource,
    MembershipService membership,
    ShardService shardService,
    ShardClient shardClient,
    Function<GroupId, @Nullable ReplicatedGroup<?>> findGroup) {

  private static final Duration REMOVAL_POLL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REPLAY_POLL_INTERVAL = Duration.ofMillis(50);

  /** Call it before the node opens a replica. */
  public void start() {
    FencedTransport transport = environment.transport();
    transport.expelNodes(directory.getInitiallyExpelledNodes());
    transport.expelNodes(localMap.getMap().getExpelledNodes());
    localMap.addListener(map -> transport.expelNodes(map.getExpelledNodes()));
    transport
        .getExpulsion()
        .thenAcceptAsync(
            informer ->
                membership.discardIdentity(
                    "node [%s] says that a recovery has expelled it"
                        .formatted(localMap.getMap().getNodeName(informer))),
            environment.executor());

    leaveIfMembershipWasLost();

    registerHandler(RecoveryMessages.SURVEY, (_, _) -> completedFuture(createSurvey()));
    registerHandler(RecoveryMessages.EXPEL, this::expelNodes);
    registerHandler(RecoveryMessages.GET_POSITION, (_, groupId) -> readPosition(groupId));
    registerHandler(
        RecoveryMessages.LIST_MISSING_IMPORTS, (_, shardId) -> listMissingImports(shardId));
    Map<DuplicateCheck, CompletableFuture<Boolean>> removals = new HashMap<>();
    registerHandler(RecoveryMessages.REMOVE_DUPLICATES, (_, check) -> pollRemoval(removals, check));
    registerHandler(RecoveryMessages.FORCE_SOLE_VOTER, (_, request) -> forceSoleVoter(request));
    registerHandler(
        RecoveryMessages.CLOSE_REPLICA,
        (_, request) ->
            isOutdated(request.groupId(), request.changeNumber())
                ? completedFuture(false)
                : membership
                    .closeUntilRemoval(request.groupId(), request.survivor())
                    .thenApply(_ -> true));
    registerHandler(
        RecoveryMessages.REMOVE_METADATA_HOSTS, (_, _) -> replaceMetadataGroup(List.of()));
    registerHandler(RecoveryMessages.DELETE_METADATA_REPLICA, this::deleteMetadataReplica);
    registerHandler(
        RecoveryMessages.BOOTSTRAP_METADATA_GROUP,
        (_, mapVersion) -> {
          checkMapVersion(mapVersion);
          return replaceMetadataGroup(List.of(environment.getLocalNodeId()));
        });
  }

  private Survey createSurvey() {

    return new Survey(
        localMap.getMap().getVersion(),
        membership.getIrreparableReplicas(),
        membership.getDamagedCheckpoints(),
        listLedGroups(),
        listGroups(group -> group.getStatus().isRecovered() && group.getStatus().failure() == null),
        listGroups(group -> group.needsCheckpoint() || group.isWaitingForNewerLog()),
        listSuspendedGroups(),
        listSoleVoterGroups(),
        listClosedCopies(),
        listGroups(group -> !group.listAwaitedVoters().isEmpty()));
  }

  /**
   * A recovery cannot expel a node whose join it has lost, but that node's logs may be as foreign.
   */
  private void leaveIfMembershipWasLost() {
    AtomicLong lastVersion = new AtomicLong(localMap.getMap().getVersion());
    localMap.addListener(
        map -> {
          if (map.hasLostMember(
              environment.getLocalNodeId(), lastVersion.getAndSet(map.getVersion()))) {
            membership.discardIdentity("the metadata group was recovered without it");
          }
        });
  }

  /** Omits groups with one voter, which an interrupted recovery may have left suspended. */
  private List<GroupId> listLedGroups() {
    return listGroups(
        group -> group.getStatus().isLeader() && group.getStatus().voters().size() > 1);
  }

  private List<GroupId> listSuspendedGroups() {
    return shardService.getReplicas().stream()
        .filter(ShardReplica::isSuspendedLeader)
        .map(replica -> ShardService.toGroupId(replica.getShardId()))
        .toList();
  }

  private List<RecoveryPlan.ClosedCopy> listClosedCopies() {
    return membership.getSurvivorsOfClosedGroups().entrySet().stream()
        .map(
            entry ->
                new RecoveryPlan.ClosedCopy(
                    entry.getKey(), environment.getLocalNodeId(), entry.getValue()))
        .toList();
  }

  private List<SoleVoterGroup> listSoleVoterGroups() {
    List<SoleVoterGroup> groups = new ArrayList<>();
    for (GroupId groupId : listGroups(group -> group.getStatus().voters().size() == 1)) {
      ReplicatedGroup<?> group = findGroup.apply(groupId);
      if (group != null) {
        groups.add(new SoleVoterGroup(groupId, group.getVoterChangeNumber()));
      }
    }
    return groups;
  }

  private List<GroupId> listGroups(Predicate<ReplicatedGroup<?>> filter) {
    return Stream.concat(
            Stream.of(MetadataReplica.GROUP_ID),
            shardService.getReplicas().stream()
                .map(replica -> ShardService.toGroupId(replica.getShardId())))
        .filter(
            groupId -> {
              ReplicatedGroup<?> group = findGroup.apply(groupId);
              return group != null && filter.test(group);
            })
        .toList();
  }

  private CompletableFuture<ReplicaPosition> readPosition(GroupId groupId) {
    ReplicatedGroup<?> group = getGroup(groupId);
    if (groupId.equals(MetadataReplica.GROUP_ID)) {
      return completedFuture(createPosition(group, /* preparedImportCount= */ 0, List.of()));
    }
    ShardReplica replica = getReplica(ShardService.toShardId(groupId));
    return CompletableFuture.supplyAsync(
        () ->
            createPosition(
                group,
                replica.getStateMachine().getImports().countPreparedImports(),
                PendingImport.listImports(replica)),
        replica.getWriterExecutor());
  }

  /** Answers once the entries before them are applied, so that the replica can repeat exports. */
  private CompletableFuture<RecoveryMessages.MissingImports> listMissingImports(ShardId shardId) {
    ShardReplica replica = getReplica(shardId);
    return CompletableFuture.supplyAsync(
            () -> MissingImport.startReplay(replica), replica.getWriterExecutor())
        .thenCompose(
            imports ->
                awaitReplay(shardId, imports.isEmpty() ? 0 : imports.getFirst().logIndex() - 1)
                    .thenApply(_ -> new RecoveryMessages.MissingImports(imports)));
  }

  /** Also completes if the replica is blocked before {@code logIndex}. Runs on any thread. */
  private CompletableFuture<Void> awaitReplay(ShardId shardId, long logIndex) {
    ReplicatedGroup<?> group = getReplica(shardId).getGroup();
    return group.getAppliedIndex() >= logIndex || group.needsCheckpoint()
        ? completedFuture(null)
        : completedFuture(null)
            .thenComposeAsync(
                _ -> awaitReplay(shardId, logIndex),
                task -> environment.executor().schedule(REPLAY_POLL_INTERVAL, task));
  }

  private ReplicaPosition createPosition(
      ReplicatedGroup<?> group, int preparedImportCount, List<PendingImport> pendingImports) {
    return new ReplicaPosition(
        environment.getLocalNodeId(),
        group.getLastLogPosition(),
        preparedImportCount,
        group.getAppliedIndex(),
        group.hasCaughtUp(),
        group.needsCheckpoint(),
        pendingImports);
  }

  /** Answers when the removal ends, or with false after {@link #REMOVAL_POLL_TIMEOUT}. */
  private CompletableFuture<Boolean> pollRemoval(
      Map<DuplicateCheck, CompletableFuture<Boolean>> removals, DuplicateCheck check) {
    CompletableFuture<Boolean> removal =
        removals.computeIfAbsent(
            check,
            _ ->
                new DuplicateRemoval(getReplica(check.copy().shard().shardId()), shardClient, check)
                    .removeDuplicates());
    CompletableFuture<Boolean> answer = removal.copy();
    environment.executor().schedule(REMOVAL_POLL_TIMEOUT, () -> answer.complete(false));
    // No result is kept, since a later recovery must run its own check.
    removal.whenCompleteAsync((_, _) -> removals.remove(check, removal), environment.executor());
    return answer;
  }

  private CompletableFuture<Boolean> expelNodes(NodeId sender, MapChange.ExpelNodes expulsion) {
    environment.transport().expelNodes(expulsion.nodeIds());
    membership.recordRecovery();
    return CompletableFuture.runAsync(
            () -> directory.writeExpelledNodes(environment.transport().getExpelledNodes()),
            environment.fileExecutor())
        .thenCompose(_ -> membership.storeMapOfPeer(sender));
  }

  /** A request that arrives after its recovery is in the map would split the regrown group. */
  private boolean isOutdated(GroupId groupId, long changeNumber) {
    GroupMembership current = RecoveryPlan.findMembership(localMap.getMap(), groupId);
    return current == null || current.changeNumber() >= changeNumber;
  }

  private CompletableFuture<Boolean> forceSoleVoter(ForceRequest request) {
    GroupId groupId = request.groupId();
    if (RecoveryPlan.findMembership(localMap.getMap(), groupId) == null) {
      return completedFuture(false);
    }
    if (isOutdated(groupId, request.changeNumber())) {
      throw ErrorType.VERSION_CONFLICT.createException(
          "another recovery has continued %s; request the plan again", groupId);
    }
    return (groupId.equals(MetadataReplica.GROUP_ID)
            ? forceGroup(getGroup(groupId), request)
            : forceShard(getReplica(ShardService.toShardId(groupId)), request))
        .thenApply(_ -> true);
  }

  private static CompletableFuture<Void> forceGroup(
      ReplicatedGroup<?> group, ForceRequest request) {
    return group.forceSoleVoter(
        request.changeNumber(), request.commands(), request.peers(), request.lastIndexOfPeers());
  }

  /** An entry that was applied without its files cannot be replayed, so a checkpoint follows. */
  private static CompletableFuture<Void> forceShard(ShardReplica replica, ForceRequest request) {
    ShardStateMachine machine = replica.getStateMachine();
    return replica
        .getWriterExecutor()
        .submit(
            () -> {
              machine.setLastIndexOfPeers(request.lastIndexOfPeers());
              return forceGroup(replica.getGroup(), request);
            })
        .thenComposeAsync(
            _ -> {
              machine.setLastIndexOfPeers(Long.MAX_VALUE);
              return machine.hasAppliedWithoutFiles()
                  ? replica.getGroup().writeCheckpoint()
                  : completedFuture(null);
            },
            replica.getWriterExecutor());
  }

  private ShardReplica getReplica(ShardId shardId) {
    ShardReplica replica = shardService.findReplica(shardId);
    if (replica == null) {
      throw ErrorType.UNAVAILABLE.createException("the replica of shard %s is not open", shardId);
    }
    return replica;
  }

  /** The map is stored first, or this node would create an empty replica of the old group. */
  private CompletableFuture<Boolean> deleteMetadataReplica(NodeId sender, long mapVersion) {
    return mapSource
        .fetchFromPeer(sender)
        .thenRun(() -> checkMapVersion(mapVersion))
        .thenCompose(_ -> membership.storeMapOfPeer(sender))
        .thenComposeAsync(
            _ -> {
              checkMapVersion(mapVersion);
              return membership.deleteRemovedReplica(MetadataReplica.GROUP_ID);
            },
            environment.executor())
        .thenApply(_ -> true);
  }

  /** Refuses a request that arrives after a new metadata group was founded. */
  private void checkMapVersion(long expectedVersion) {
    if (localMap.getMap().getVersion() != expectedVersion) {
      throw ErrorType.UNAVAILABLE.createException(
          "the cluster map has version %d instead of %d; request the plan again",
          localMap.getMap().getVersion(), expectedVersion);
    }
  }

  private CompletableFuture<Boolean> replaceMetadataGroup(List<NodeId> voters) {
    MapChange groupCreation = new MapChange.PutMetadataGroup(GroupMembership.create(voters));
    ClusterMap map = localMap.getMap();
    localMap.applyUpdates(
        List.of(
            map.applyChanges(
                    List.of(
                        new MapChange.StartRecovery(map.getNextOperationId()),
                        map.planNewLineage(),
                        new MapChange.ExpelNodes(environment.transport().getExpelledNodes()),
                        groupCreation))
                .toUpdate()));
    return completedFuture(true);
  }

  private ReplicatedGroup<?> getGroup(GroupId groupId) {
    ReplicatedGroup<?> group = findGroup.apply(groupId);
    if (group == null && isBeyondRepair(groupId)) {
      throw membership.mayOpenReplica(groupId)
          ? ErrorType.VERSION_CONFLICT.createException(
              "the replica of %s is damaged; request the plan again", groupId)
          : RecoveryMessages.createLostLogException(groupId);
    }
    if (group == null) {
      throw ErrorType.UNAVAILABLE.createException(
          "the replica of %s does not open; see that node's log", groupId);
    }
    return group;
  }

  /** A restarted node finds damage only after the expulsion, when the plan is already confirmed. */
  private boolean isBeyondRepair(GroupId groupId) {
    GroupMembership group = RecoveryPlan.findMembership(localMap.getMap(), groupId);
    return membership.getIrreparableReplicas().contains(groupId)
        || (membership.getDamagedCheckpoints().contains(groupId)
            && group != null
            && group.getHosts().stream()
                .filter(host -> !host.equals(environment.getLocalNodeId()))
                .allMatch(environment.transport().getExpelledNodes()::contains));
  }

  private <Q, R> void registerHandler(MessageType<Q, R> type, RequestHandler<Q, R> handler) {
    environment
        .transport()
        .register(
            type,
            (sender, request) ->
                environment.executor().submit(() -> handler.handleRequest(sender, request)));
  }
}
