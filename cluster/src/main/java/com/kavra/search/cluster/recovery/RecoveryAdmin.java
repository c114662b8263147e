package com.kavra.search.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.recovery.RecoveryMessages.Survey;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexRouting;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.cluster.ShardInfo;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Plans and runs a recovery from any member. It needs no controller. Thread-safe. */
public final class RecoveryAdmin {
  static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(5);

  /** Enough for a node to find that a log is still unreadable. */
  private static final Duration REOPENING_DELAY = Duration.ofSeconds(20);

  private final NodeEnvironment environment;
  private final MapExchange mapSource;
  private final ClusterAdmin admin;
  private final ShardClient shardClient;
  private final AtomicBoolean isRecovering = new AtomicBoolean();

  public RecoveryAdmin(
      NodeEnvironment environment,
      MapExchange mapSource,
      ClusterAdmin admin,
      ShardClient shardClient) {
    this.environment = environment;
    this.mapSource = mapSource;
    this.admin = admin;
    this.shardClient = shardClient;
  }

  /** Returns what {@link #recoverGroups} would do now. Changes nothing. */
  public CompletableFuture<RecoveryPlan> planRecovery() {
    return surveyNodes().thenApply(surveys -> RecoveryPlan.create(mapSource.getMap(), surveys));
  }

  /** Carries out the current plan, or fails with a 409 unless that has {@code confirmationCode}. */
  public CompletableFuture<RecoveryPlan> recoverGroups(String confirmationCode) {
    if (!isRecovering.compareAndSet(false, true)) {
      throw ErrorType.VERSION_CONFLICT.createException("this node is already running a recovery");
    }
    return completedFuture(null)
        .thenCompose(_ -> surveyNodes())
        .thenComposeAsync(
            surveys -> {
              RecoveryPlan plan = RecoveryPlan.create(mapSource.getMap(), surveys);
              if (plan.isEmpty() || !plan.computeConfirmationCode().equals(confirmationCode)) {
                throw ErrorType.VERSION_CONFLICT.createException(
                    "[%s] is not the confirmation code of the current plan; request the plan again",
                    confirmationCode);
              }
              return runPlan(plan, surveys, plan)
                  .thenCompose(_ -> retryAbandonedShards(plan, surveys.keySet()))
                  .thenCompose(_ -> admin.finishRecovery())
                  .thenApply(_ -> plan);
            },
            environment.executor())
        .whenComplete((_, _) -> isRecovering.set(false));
  }

  /** Reopens the shards that an earlier recovery abandoned, whose files may be readable by now. */
  private CompletableFuture<Void> retryAbandonedShards(
      RecoveryPlan plan, Set<NodeId> confirmedSurvivors) {
    List<IndexId> indexIds =
        mapSource.getMap().getShards().stream()
            .filter(shard -> plan.map().isShardAbandoned(shard.id()))
            .map(ShardInfo::indexId)
            .distinct()
            .toList();
    if (indexIds.isEmpty()) {
      return completedFuture(null);
    }
    GroupRecovery groups = new GroupRecovery(environment, mapSource, admin, plan);
    return Futures.collectAll(
            indexIds.stream()
                .map(indexId -> groups.retryWhileUnavailable(() -> reopenShards(indexId)))
                .toList())
        .thenRunAsync(() -> {}, task -> environment.executor().schedule(REOPENING_DELAY, task))
        .thenCompose(_ -> recoverShardsOfNewMap(plan, confirmedSurvivors));
  }

  /** A shard that is not kept stays closed, because the moves into it may have been reclaimed. */
  private CompletableFuture<Boolean> reopenShards(IndexId indexId) {
    ClusterMap map = mapSource.getMap();
    IndexRouting routing = map.getRouting(indexId);
    if (map.findIndex(indexId) == null) {
      return completedFuture(false);
    }
    return admin
        .repairIndex(
            new IndexRepair(
                indexId,
                routing.getAllGenerations(),
                map.getShards(indexId).stream()
                    .map(ShardInfo::id)
                    .filter(id -> map.isShardAbandoned(id) && IndexShardStates.isShardKept(map, id))
                    .<MapChange>map(MapChange.ReopenShard::new)
                    .toList(),
                map.getIndex(indexId).schema()))
        .thenApply(_ -> true);
  }

  /** The metadata log may name nodes and shards that no stored map had. */
  private CompletableFuture<Void> recoverShardsOfNewMap(
      RecoveryPlan confirmedPlan, Set<NodeId> confirmedSurvivors) {
    return surveyNodes()
        .thenComposeAsync(
            surveys -> {
              if (!surveys.keySet().containsAll(confirmedSurvivors)) {
                throw ErrorType.VERSION_CONFLICT.createException(
                    "another node stopped answering; request the plan again");
              }
              RecoveryPlan plan = RecoveryPlan.create(mapSource.getMap(), surveys);
              plan.checkDeletionsConfirmed(confirmedPlan);
              return runPlan(plan, surveys, confirmedPlan);
            },
            environment.executor());
  }

  private CompletableFuture<Void> runPlan(
      RecoveryPlan plan, Map<NodeId, Survey> surveys, RecoveryPlan confirmedPlan) {
    return new RecoveryRun(environment, mapSource, admin, shardClient, plan, surveys)
        .start()
        .thenCompose(
            needsAnotherPlan ->
                needsAnotherPlan
                    ? recoverShardsOfNewMap(confirmedPlan, surveys.keySet())
                    : completedFuture(null));
  }

  /** Asks every member, and gives this node the newest map that any of them has. */
  private CompletableFuture<Map<NodeId, Survey>> surveyNodes() {
    ClusterMap map = mapSource.getMap();
    if (map.findNode(environment.getLocalNodeId()) == null) {
      return failedFuture(
          ErrorType.UNAVAILABLE.createException(
              "this node has not joined a cluster, or was replaced while it was down; send the request to a member that has kept its disk"));
    }
    return environment
        .askNodes(map.getNodes(), RecoveryMessages.SURVEY, true, SURVEY_TIMEOUT)
        .thenCompose(
            surveys -> {
              if (!surveys.containsKey(environment.getLocalNodeId())) {
                throw ErrorType.UNAVAILABLE.createException(
                    "this node is starting or overloaded; request the plan again");
              }
              NodeId newest =
                  Collections.max(
                          surveys.entrySet(),
                          Comparator.comparingLong(entry -> entry.getValue().mapVersion()))
                      .getKey();
              return mapSource
                  .fetchFromPeer(newest)
                  .thenCompose(
                      _ ->
                          mapSource.getMap().getNodes().stream()
                                  .allMatch(node -> map.findNode(node.id()) != null)
                              ? completedFuture(surveys)
                              : surveyNodes());
            });
  }
}
