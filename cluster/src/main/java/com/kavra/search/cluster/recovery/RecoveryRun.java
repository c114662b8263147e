package com.kavra.search.cluster.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.cluster.recovery.RecoveryPlan.LostGroup;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.NodeState;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.job.CancellationCause;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.job.JobIndex;
import com.kavra.search.model.job.JobPlan;
import com.kavra.search.model.job.JobState;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out a confirmed plan. After an interruption, a new plan lists what is left to do.
 *
 * <ol>
 *   <li>Every remaining node stores the expelled ids, and stops talking to them.
 *   <li>The metadata group, if it is lost, continues from its best replica or from the newest map.
 *   <li>The jobs on affected indices are cancelled, and each lost shard continues from its best
 *       replica: see {@link IndexRecovery}.
 * </ol>
 *
 * The planner then adds voters as after any failure. Confined to the control executor.
 */
final class RecoveryRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryRun.class);

  private final MapExchange mapSource;
  private final ClusterAdmin admin;
  private final ShardClient shardClient;
  private final RecoveryPlan plan;
  private final Map<NodeId, Survey> surveys;
  private final GroupRecovery groups;

  RecoveryRun(
      NodeEnvironment environment,
      MapExchange mapSource,
      ClusterAdmin admin,
      ShardClient shardClient,
      RecoveryPlan plan,
      Map<NodeId, Survey> surveys) {
    this.mapSource = mapSource;
    this.admin = admin;
    this.shardClient = shardClient;
    this.plan = plan;
    this.surveys = surveys;
    groups = new GroupRecovery(environment, mapSource, admin, plan);
  }

  /**
   * Runs the first two steps if the plan has the metadata group, and otherwise the first and the
   * last. Returns whether another plan must follow.
   */
  CompletableFuture<Boolean> start() {

    Optional<LostGroup> metadataGroup = plan.findMetadataGroup();
    LOGGER.warn("Expelling the nodes {}", plan.map().getSortedNodeNames(plan.expelledNodes()));
    return sendExpulsion()
        .thenCompose(
            _ ->
                metadataGroup
                    .map(group -> recoverMetadataGroup(group).thenApply(_ -> true))
                    .orElseGet(this::recoverShards));
  }

  /** Makes every remaining node store the expelled ids, and this node's map. */
  private CompletableFuture<List<Boolean>> sendExpulsion() {
    MapChange.ExpelNodes expulsion = new MapChange.ExpelNodes(plan.expelledNodes());
    return Futures.collectAll(
        surveys.keySet().stream()
            .map(nodeId -> groups.sendRequest(nodeId, RecoveryMessages.EXPEL, expulsion))
            .toList());
  }

  private CompletableFuture<Void> cancelDrainsIfNoNodeIsActive() {
    Collection<NodeInfo> nodes = mapSource.getMap().getNodes();
    return nodes.stream().anyMatch(node -> node.state() == NodeState.ACTIVE)
        ? completedFuture(null)
        : admin.cancelDrain(
            nodes.stream()
                .filter(node -> node.state() == NodeState.DRAINING)
                .map(NodeInfo::name)
                .toList());
  }

  private CompletableFuture<Void> recoverMetadataGroup(LostGroup group) {
    if (!group.candidates().isEmpty()) {
      return groups
          .selectSurvivor(group)
          .thenCompose(
              survivor ->
                  survivor.isEmpty()
                      ? completedFuture(null)
                      : groups
                          .closeOmittedReplicas(survivor.get())
                          .thenCompose(_ -> groups.continueGroup(survivor.get(), List.of())));
    }
    return groups
        .sendRequest(
            groups.environment().getLocalNodeId(), RecoveryMessages.REMOVE_METADATA_HOSTS, true)
        .thenCompose(_ -> foundMetadataGroup(group));
  }

  /** Every old replica is deleted first, since the new group's log uses the same terms again. */
  private CompletableFuture<Void> foundMetadataGroup(LostGroup group) {
    long mapVersion = mapSource.getMap().getVersion();
    NodeId founder =
        Collections.min(surveys.keySet(), Comparator.comparing(group.membership()::isHostedBy));
    return Futures.collectAll(
            surveys.keySet().stream()
                .map(
                    nodeId ->
                        groups.retryWhileUnavailable(
                            () ->
                                groups.sendRequest(
                                    nodeId, RecoveryMessages.DELETE_METADATA_REPLICA, mapVersion)))
                .toList())
        .thenCompose(
            _ -> groups.sendRequest(founder, RecoveryMessages.BOOTSTRAP_METADATA_GROUP, mapVersion))
        .thenCompose(_ -> mapSource.fetchFromPeer(founder))
        .thenCompose(_ -> admin.recordRecovery(plan.expelledNodes(), null));
  }

  private CompletableFuture<Boolean> recoverShards() {
    return admin
        .recordRecovery(plan.expelledNodes(), null)
        .thenComposeAsync(
            _ -> cancelAffectedJobs(mapSource.getMap()), groups.environment().executor())
        .thenCompose(_ -> recoverIndices(mapSource.getMap()))
        .thenCompose(
            needsAnotherPlan ->
                sendExpulsion()
                    .thenCompose(_ -> cancelDrainsIfNoNodeIsActive())
                    .thenCompose(_ -> awaitRevertedDeletions())
                    .thenApply(hasRevertedDeletion -> needsAnotherPlan || hasRevertedDeletion));
  }

  /**
   * Returns whether a swap has kept the source that it was to delete. That may have suspended
   * shards, which the next plan resumes. A deletion can arrive until they have their next epoch.
   */
  private CompletableFuture<Boolean> awaitRevertedDeletions() {
    ClusterMap map = mapSource.getMap();
    List<IndexId> indexIds =
        plan.map().getSchemaChanges().stream()
            .flatMap(change -> change.deletedIndices().stream())
            .filter(indexId -> map.findIndex(indexId) != null && !map.isBeingDeleted(indexId))
            .toList();
    return awaitMap(
            current -> indexIds.stream().allMatch(id -> current.findSchemaChange(id).isEmpty()),
            "the source of a reverted swap waits for unavailable shards")
        .thenApply(_ -> !indexIds.isEmpty());
  }

  private CompletableFuture<Boolean> awaitMap(Predicate<ClusterMap> condition, String cause) {
    return groups.retryWhileUnavailable(
        () ->
            condition.test(mapSource.getMap())
                ? completedFuture(true)
                : failedFuture(
                    ErrorType.UNAVAILABLE.createException("%s; run the recovery again", cause)));
  }

  /**
   * A job's progress counts writes that a lost shard may lack, and a recovered map may lack that
   * progress or the job's end. The cancellation precedes the resumption of any shard.
   */
  private CompletableFuture<Void> cancelAffectedJobs(ClusterMap map) {
    Set<IndexId> lostIndexIds =
        RecoveryPlan.findLostGroups(map, plan.expelledNodes(), surveys).stream()
            .flatMap(group -> Stream.ofNullable(group.shard()))
            .map(ShardInfo::indexId)
            .collect(Collectors.toSet());
    Predicate<Job> isAffected =
        job -> {
          JobPlan jobPlan = requireNonNull(job.plan());
          JobIndex destination = jobPlan.destination();
          // An intact destination has every document once the swap is recorded.
          return (destination != null && lostIndexIds.contains(destination.id()))
              || (!isSwapping(job)
                  && (map.mayLackChangesOfShards()
                      || jobPlan.sources().stream()
                          .anyMatch(index -> lostIndexIds.contains(index.id()))));
        };
    return groups
        .awaitAll(
            map.getJobs().stream()
                .filter(job -> job.isActive() && isAffected.test(job))
                .map(job -> groups.retryWhileUnavailable(() -> cancelJob(job))))
        .thenCompose(
            _ ->
                awaitMap(
                    current ->
                        current.getJobs().stream()
                            .noneMatch(job -> hasCancelledPendingSwap(current, job)),
                    "the controller has not decided on a cancelled swap"))
        .thenAccept(_ -> {});
  }

  private static boolean isSwapping(Job job) {
    return job.isActive() && job.state().cutover() == JobState.Cutover.SWAPPING;
  }

  private static boolean hasCancelledPendingSwap(ClusterMap map, Job job) {
    return isSwapping(job)
        && job.state().isCancelled()
        && job.findFencedIndex().flatMap(map::findSchemaChange).isPresent();
  }

  /** The controller refuses to cancel a job that has ended or has published its swap. */
  private CompletableFuture<Void> cancelJob(Job job) {
    return admin
        .changeJob(new JobChange.Cancel(job.id(), CancellationCause.RECOVERY))
        .thenRun(
            () ->
                LOGGER.warn(
                    "Cancelled task [{}], because the recovery may lose its progress: {}",
                    job.getTaskId(),
                    job.description()))
        .exceptionallyCompose(
            failure ->
                switch (KavraException.from(failure).getType()) {
                  case NOT_FOUND, ILLEGAL_ARGUMENT -> completedFuture(null);
                  default -> failedFuture(failure);
                });
  }

  /** Returns whether {@link IndexRecovery} needs another plan. */
  private CompletableFuture<Boolean> recoverIndices(ClusterMap map) {
    List<LostGroup> lostGroups = RecoveryPlan.findLostGroups(map, plan.expelledNodes(), surveys);
    Function<IndexId, IndexRecovery> createRecovery =
        indexId -> new IndexRecovery(groups, shardClient, indexId, lostGroups);
    // A map that was itself recovered may be older than any shard, and an earlier plan may have
    // reopened a shard.
    Predicate<IndexRecovery> isAffected =
        index ->
            index.hasLostShard()
                || plan.map().hasUnfinishedRecovery()
                || ClusterMap.getLineage(map.getVersion()) > 0;
    Predicate<IndexId> isBeingRestored =
        indexId ->
            map.findIndex(indexId) != null && map.isBeingRestored(map.getNewestDefinition(indexId));
    Stream<CompletableFuture<Boolean>> indices =
        map.getIndices().stream()
            .map(IndexMetadata::id)
            .filter(isBeingRestored.negate())
            .map(createRecovery)
            .filter(isAffected)
            .map(index -> index.suspendShards().thenCompose(_ -> index.recoverIndex()));
    Stream<CompletableFuture<Boolean>> restores =
        map.getSnapshotJobs().stream()
            .filter(
                job ->
                    job.isActive() && job.getRestoredIndexIds().stream().allMatch(isBeingRestored))
            .map(
                job ->
                    new RestoreRecovery(
                        groups,
                        job.id(),
                        job.getRestoredIndexIds().stream().map(createRecovery).toList()))
            .filter(restore -> restore.indices().stream().anyMatch(isAffected))
            .map(RestoreRecovery::recoverIndices);
    // Opening a restore advances the epochs of other indices, so the map must have their schemas.
    return Futures.collectAll(indices.toList())
        .thenComposeAsync(
            indexResults ->
                Futures.collectAll(restores.toList())
                    .thenApply(results -> results.contains(true) || indexResults.contains(true)),
            groups.environment().executor());
  }
}
