package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.planner.CreationPacing;
import com.kavra.search.cluster.recovery.GroupRecovery.Survivor;
import com.kavra.search.cluster.recovery.RecoveryMessages.DuplicateCheck;
import com.kavra.search.cluster.recovery.RecoveryPlan.LostGroup;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.shard.ownership.MoveId;
import com.kavra.search.cluster.shard.ownership.ShardLocation;
import com.kavra.search.cluster.shard.protocol.CommandResult;
import com.kavra.search.cluster.shard.protocol.CommandResult.ShardContent;
import com.kavra.search.cluster.shard.protocol.ShardCommand;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.MoveInfo;
import com.kavra.search.model.cluster.SchemaChange;
import com.kavra.search.model.cluster.ShardInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Recovers the shards of one index. Used once, on the control executor.
 *
 * <ol>
 *   <li>{@link ShardSuspension} suspends the survivor of each lost shard: it then serves no request
 *       and takes part in no move.
 *   <li>Moves into shards without a copy or without their files are reclaimed, {@link ImportMerge}
 *       completes the unfinished imports, and {@link MapRepair} corrects the map.
 *   <li>{@link DuplicateRemoval} removes the revived ids that a later generation holds.
 *   <li>{@link ShardRepair} gives each survivor the partitions of that map, and resumes it.
 * </ol>
 *
 * A shard counts as lost until the last step, so another recovery repeats an interrupted one. A
 * shard with a majority whose import is the newest copy is suspended in the second step, and the
 * next plan then takes the remaining steps.
 */
final class IndexRecovery {
  /** More operations than a recovered map is assumed to lack after its last lost move. */
  private static final long MAX_LOST_OPERATION_COUNT = 1_000_000_000;

  private final GroupRecovery groups;
  private final ShardClient shardClient;
  private final IndexId indexId;
  private final SortedMap<ShardId, LostGroup> lostGroups = new TreeMap<>();
  private final SortedMap<ShardId, Survivor> survivors = new TreeMap<>();
  private final Set<MoveId> mergedMoves = new HashSet<>();
  private Set<ShardId> incompleteOwners = Set.of();
  private Map<ShardId, List<ShardCommand>> importCommands = Map.of();
  private boolean hasIncompleteImport;
  private boolean hasSuspendedMoveTargets;

  IndexRecovery(
      GroupRecovery groups,
      ShardClient shardClient,
      IndexId indexId,
      List<LostGroup> allLostGroups) {
    this.groups = groups;
    this.shardClient = shardClient;
    this.indexId = indexId;
    for (LostGroup group : allLostGroups) {
      ShardInfo shard = group.shard();
      if (shard != null && shard.indexId().equals(indexId)) {
        lostGroups.put(shard.id(), group);
      }
    }
  }

  boolean hasLostShard() {
    return !lostGroups.isEmpty();
  }

  /** Runs the first step. */
  CompletableFuture<Void> suspendShards() {
    return new ShardSuspension(groups, shardClient, lostGroups)
        .suspendShards()
        .thenAccept(suspended -> survivors.putAll(suspended));
  }

  /** Call it after {@link #suspendShards}. */
  CompletableFuture<IndexShardStates> surveyIndex() {
    return groups.retryWhileUnavailable(() -> surveyShards(groups.mapSource().getMap()));
  }

  /** Runs the steps after {@link #suspendShards}, and returns whether another plan must follow. */
  CompletableFuture<Boolean> recoverIndex() {
    return groups
        .retryWhileUnavailable(this::skipNumbersOfFencedSources)
        .thenCompose(_ -> groups.retryWhileUnavailable(this::repairIndex))
        .thenCompose(_ -> hasSuspendedMoveTargets ? completedFuture(true) : resumeShards());
  }

  private CompletableFuture<Boolean> resumeShards() {
    return groups
        .awaitAll(survivors.keySet().stream().map(this::resumeShard))
        .thenCompose(_ -> groups.retryWhileUnavailable(() -> markShardsSuspended(incompleteOwners)))
        .thenApply(_ -> hasIncompleteImport || !incompleteOwners.isEmpty());
  }

  /** The next plan lists these shards as lost, and so gives them the partitions of the map. */
  private CompletableFuture<Void> markShardsSuspended(Set<ShardId> shardIds) {
    return groups.awaitAll(
        groups.mapSource().getMap().getShards(indexId).stream()
            .filter(shard -> shardIds.contains(shard.id()))
            .map(shardClient::suspendServing));
  }

  /** The target of a move may have taken over, and numbered writes, in entries that it has lost. */
  private CompletableFuture<Void> skipNumbersOfFencedSources() {
    ClusterMap map = groups.mapSource().getMap();
    return groups.awaitAll(
        map.getMoves().stream()
            .filter(
                move ->
                    lostGroups.containsKey(move.target()) && !lostGroups.containsKey(move.source()))
            .map(
                move ->
                    shardClient.execute(
                        locateShard(map.getShard(move.source())),
                        new ShardCommand.SkipSequenceNumbers(ShardRepair.getMoveId(move)),
                        CommandResult.class)));
  }

  /** Repeats the survey until it finds nothing to change in the map. */
  private CompletableFuture<Void> repairIndex() {
    return groups
        .mapSource()
        .confirmLatestMap()
        .thenComposeAsync(
            map ->
                map.findIndex(indexId) == null
                    ? completedFuture(null)
                    : reclaimMoves(map)
                        .thenCompose(_ -> surveyShards(map))
                        .thenCompose(this::applySurvey),
            groups.environment().executor());
  }

  /**
   * A restore can advance the operation ids by more than a new lineage skips, so a move that the
   * map has lost would count as one that began after {@code survey}.
   */
  private CompletableFuture<Void> skipIdsOfLostMoves(IndexShardStates survey) {
    long epoch = survey.computeHighestMoveEpoch();
    // Recording and removing an empty change only advances the ids, on every release.
    SchemaChange gap = new SchemaChange(epoch + MAX_LOST_OPERATION_COUNT, List.of(), List.of());
    return groups
        .mapSource()
        .confirmLatestMap()
        .thenCompose(
            map ->
                epoch < map.getNextOperationId()
                    ? completedFuture(null)
                    : groups
                        .admin()
                        .repairIndex(
                            new IndexRepair(
                                indexId,
                                map.getRouting(indexId).getAllGenerations(),
                                List.of(
                                    new MapChange.PutSchemaChange(gap),
                                    new MapChange.RemoveSchemaChange(gap.id())),
                                survey.map().getIndex(indexId).schema())));
  }

  private CompletableFuture<Void> applySurvey(IndexShardStates survey) {
    if (ClusterMap.getLineage(survey.map().getVersion()) > 0
        && survey.computeHighestMoveEpoch() >= survey.map().getNextOperationId()) {
      return skipIdsOfLostMoves(survey).thenCompose(_ -> repairIndex());
    }
    List<MoveInfo> moves = survey.listMovesToReclaim();
    List<IndexShardStates.Copy> secondOwners = survey.listSecondOwners();

    if (!moves.isEmpty() || !secondOwners.isEmpty()) {
      return groups
          .awaitAll(
              Stream.concat(
                  moves.stream().map(move -> reclaimMove(survey.map(), move)),
                  secondOwners.stream().map(copy -> disownPartition(survey.map(), copy))))
          .thenCompose(_ -> repairIndex());
    }

    // A resumed source would abort its move, and so drop the import.
    Set<ShardId> moveTargets = MapRepair.findNewestImports(survey);
    if (!moveTargets.isEmpty() && !survey.map().isBeingDeleted(indexId)) {
      hasSuspendedMoveTargets = true;
      return markShardsSuspended(moveTargets);
    }

    // The merge precedes the repair of the map, after which the source's copy may be dropped.
    Optional<ImportMerge> merge =
        survey.listImportMerges().stream()
            .filter(candidate -> !mergedMoves.contains(candidate.move()))
            .findFirst();
    if (merge.isPresent()) {
      return merge
          .get()
          .mergeChanges(shardClient)
          .thenComposeAsync(
              _ -> {
                mergedMoves.add(merge.get().move());
                return repairIndex();
              },
              groups.environment().executor());
    }

    IndexRepair repair = MapRepair.planRepair(survey);
    if (!repair.changes().isEmpty()
        || repair.schema().epoch() != survey.map().getNewestDefinition(indexId).schema().epoch()) {
      return groups.admin().repairIndex(repair).thenCompose(_ -> repairIndex());
    }
    Optional<MoveInfo> incompleteImport = survey.findIncompleteImport();
    hasIncompleteImport = incompleteImport.isPresent();
    // A suspended shard runs no move, so the next plan waits in that case.
    if (incompleteImport.isPresent() && survivors.isEmpty()) {
      MoveInfo move = incompleteImport.get();
      throw ErrorType.UNAVAILABLE.createException(
          "shard %s is still copying partition %s to shard %s; run the recovery again",
          move.source(), move.partition(), move.target());
    }
    incompleteOwners = survey.findIncompleteOwners();
    importCommands = Maps.toMap(survivors.keySet(), survey::planImportCommands);
    return removeDuplicates(survey);
  }

  private CompletableFuture<Void> reclaimMoves(ClusterMap map) {
    return groups.awaitAll(
        map.getMoves().stream()
            .filter(move -> hasNoCopy(move.target()) && IndexShardStates.canReclaim(map, move))
            .map(move -> reclaimMove(map, move)));
  }

  /** The abort comes first, because it also prevents a move that has not begun. */
  private CompletableFuture<?> reclaimMove(ClusterMap map, MoveInfo move) {
    ShardLocation source = locateShard(map.getShard(move.source()));
    MoveId id = ShardRepair.getMoveId(move);
    return shardClient
        .execute(source, new ShardCommand.RequestAbort(id), CommandResult.class)
        .thenCompose(
            _ -> shardClient.execute(source, new ShardCommand.Reclaim(id), CommandResult.class));
  }

  private CompletableFuture<?> disownPartition(ClusterMap map, IndexShardStates.Copy copy) {
    return shardClient.execute(
        locateShard(map.getShard(copy.shardId())),
        new ShardCommand.DisownPartition(new MoveId(copy.content().id(), copy.getState().epoch())),
        CommandResult.class);
  }

  private CompletableFuture<IndexShardStates> surveyShards(ClusterMap map) {
    SortedMap<ShardId, ShardContent> contents = new TreeMap<>();
    return groups
        .awaitAll(
            map.getShards(indexId).stream()
                .filter(
                    shard ->
                        survivors.containsKey(shard.id())
                            || (!hasNoCopy(shard.id()) && !CreationPacing.isDeferred(map, shard)))
                .map(
                    shard ->
                        shardClient
                            .execute(
                                locateShard(shard),
                                new ShardCommand.DescribeShard(),
                                ShardContent.class)
                            .thenAcceptAsync(
                                content -> contents.put(shard.id(), content),
                                groups.environment().executor())))
        .thenApply(
            _ ->
                new IndexShardStates(
                    map, indexId, contents, lostGroups.keySet(), this::locateShard));
  }

  /** Checks one partition at a time. */
  private CompletableFuture<Void> removeDuplicates(IndexShardStates survey) {
    CompletableFuture<Boolean> result = completedFuture(true);
    for (DuplicateCheck check : survey.listDuplicateChecks(/* isSuspended= */ true)) {
      NodeId nodeId = requireNonNull(survivors.get(check.copy().shard().shardId())).nodeId();
      result = result.thenCompose(_ -> runCheck(nodeId, check));
    }
    return result.thenAccept(_ -> {});
  }

  /**
   * Takes the last step of a restore on the shards that have a majority. {@link #recoverIndex}
   * checks the others.
   */
  CompletableFuture<Void> removeRestoredDuplicates(IndexShardStates survey) {
    CompletableFuture<Boolean> result = completedFuture(true);
    for (DuplicateCheck check : survey.listDuplicateChecks(/* isSuspended= */ false)) {
      result = result.thenCompose(_ -> groups.retryWhileUnavailable(() -> runCheckOnLeader(check)));
    }
    return result.thenAccept(_ -> {});
  }

  private CompletableFuture<Boolean> runCheckOnLeader(DuplicateCheck check) {
    ShardLocation shard = check.copy().shard();
    return shardClient
        .getLeaderDirectory()
        .probeLeader(shard)
        .thenComposeAsync(
            leader -> {
              if (leader.isEmpty()) {
                throw ErrorType.UNAVAILABLE.createException(
                    "shard %s has no leader", shard.shardId());
              }
              return runCheck(leader.get().route().leader(), check);
            },
            groups.environment().executor());
  }

  private CompletableFuture<Boolean> runCheck(NodeId nodeId, DuplicateCheck check) {
    return groups
        .sendRequest(nodeId, RecoveryMessages.REMOVE_DUPLICATES, check)
        .thenCompose(hasEnded -> hasEnded ? completedFuture(true) : runCheck(nodeId, check));
  }

  private CompletableFuture<Void> resumeShard(ShardId shardId) {
    return groups
        .retryWhileUnavailable(
            () ->
                ShardRepair.settleIncomingMoves(
                    groups.mapSource().getMap(), shardId, lostGroups.keySet(), shardClient))
        .thenCompose(
            map -> {
              ShardInfo shard = map.findShard(shardId);
              return shard == null
                  ? completedFuture(null)
                  : groups.continueGroup(
                      requireNonNull(survivors.get(shardId)),
                      ShardRepair.createCommands(
                          map,
                          shard,
                          importCommands.getOrDefault(shardId, List.of()),
                          groups.environment().random()));
            });
  }

  /** A survivor may be a search replica, which the map's location omits. */
  private ShardLocation locateShard(ShardInfo shard) {
    Survivor survivor = survivors.get(shard.id());
    return survivor == null
        ? ShardLocation.of(shard)
        : new ShardLocation(shard.id(), List.of(survivor.nodeId()));
  }

  private boolean hasNoCopy(ShardId shardId) {
    return lostGroups.containsKey(shardId) && !survivors.containsKey(shardId);
  }
}
