package com.kavra.search.cluster.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.metadata.CoalescedOperation;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.snapshot.JobRunner;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership of the metadata group.
 *
 * <p>The controller records each intention in the map before it acts, and derives every action from
 * the committed map. It therefore has nothing to hand over, and a deposed controller that keeps
 * running only repeats idempotent commands. Confined to the control executor.
 */
final class Controller {
  /**
   * Below the timeout of the requesting node, so that the client sees the controller's explanation.
   */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(25);

  private static final int MAX_PENDING_REQUESTS = 2000;
  private static final int POLLS_PER_LAG_WINDOW = 5;

  /** Planning takes at most about one part in this many of the control executor's time. */
  private static final int PLANNING_DUTY_DIVISOR = 10;

  private final ControllerContext context;
  private final NodePoller poller;
  private final NodeRegistry nodeRegistry;
  private final SchemaCoordinator schemas;
  private final GenerationCoordinator generations;
  private final MoveCoordinator moves;
  private final VoterChangeCoordinator voterChanges;
  private final Rebalancer rebalancer;
  private final StatusBuilder statusBuilder;
  private final SnapshotCoordinator snapshots;
  private final CoalescedOperation<Void> reconciliation;
  private final CoalescedOperation<Void> planning;
  private final CoalescedOperation<ClusterStatus> statusCollection;
  private @Nullable HealthSummary healthSummary;
  private int pendingRequestCount;
  private long pollCount;
  private boolean stopped;

  Controller(
      NodeEnvironment environment,
      ControllerSettings settings,
      LocalClusterMap localMap,
      ReplicatedGroup<Boolean> group,
      ShardClient shardClient,
      JobRunner snapshotRunner) {
    SerialExecutor executor = environment.executor();
    reconciliation = new CoalescedOperation<>(executor, this::reconcile);
    planning = new CoalescedOperation<>(executor, this::runPlanner);
    statusCollection = new CoalescedOperation<>(executor, this::collectStatus);
    LoadReports reports = new LoadReports();
    context =
        new ControllerContext(
            environment,
            settings,
            localMap,
            group,
            shardClient,
            new MapCommitter(localMap, group, reports, executor),
            new TaskRunner(executor, reconciliation::requestRun),
            reports);
    poller = new NodePoller(context);
    nodeRegistry = new NodeRegistry(context, poller);
    schemas = new SchemaCoordinator(context);
    generations = new GenerationCoordinator(context);
    moves = new MoveCoordinator(context);
    snapshots = new SnapshotCoordinator(context, snapshotRunner, schemas, () -> stopped);
    voterChanges = new VoterChangeCoordinator(context, poller);
    rebalancer = new Rebalancer(context);
    statusBuilder = new StatusBuilder(context, moves, rebalancer);
  }

  void start() {
    pollPeriodically();
  }

  void stop() {
    stopped = true;
    poller.stop();
  }

  /** Returns null until the first poll has ended. */
  @Nullable HealthSummary findHealthSummary() {
    return healthSummary;
  }

  void handleMapChange() {
    poller.requestRound();
    reconciliation.requestRun();
    planning.requestRun();
  }

  CompletableFuture<ControllerReply> handleRequest(ControllerRequest request) {
    if (pendingRequestCount >= MAX_PENDING_REQUESTS) {
      throw ErrorType.BUSY.createException(
          "the controller has %d requests pending", pendingRequestCount);
    }
    pendingRequestCount++;
    return completedFuture(request)
        .thenCompose(this::dispatchRequest)
        .whenCompleteAsync((_, _) -> pendingRequestCount--, context.getExecutor());
  }

  private CompletableFuture<ControllerReply> dispatchRequest(ControllerRequest request) {
    return switch (request) {
      case ControllerRequest.RegisterNode register ->
          nodeRegistry
              .registerNode(register.join())
              .thenApply(map -> new ControllerReply.Done(map.getVersion()));
      case ControllerRequest.CreateIndex create ->
          changeSchema(planner -> planner.createIndex(create.index(), create.aliases()));
      case ControllerRequest.AutoCreateIndex create ->
          changeSchema(planner -> planner.autoCreateIndex(create.index()));
      case ControllerRequest.DeleteIndices delete ->
          changeSchema(planner -> planner.deleteIndices(delete.indexIds()));
      case ControllerRequest.PutMapping put ->
          changeSchema(planner -> planner.putMapping(put.expression(), put.update()));
      case ControllerRequest.AddDynamicFields add ->
          changeSchema(
              planner ->
                  planner.addDynamicFields(add.indexId(), add.schemaEpoch(), add.extended()));
      case ControllerRequest.UpdateSettings update ->
          changeSchema(planner -> planner.updateSettings(update.expression(), update.update()));
      case ControllerRequest.UpdateAliases update ->
          changeSchema(planner -> planner.updateAliases(update.actions()));
      case ControllerRequest.RollOver rollOver ->
          replyAfterPush(
              generations.rollOverIndex(
                  rollOver.indexId(), rollOver.generation(), computeDeadline()));
      case ControllerRequest.DrainNodes drain ->
          replyAfterPush(nodeRegistry.drainNodes(drain.nodeNames()));
      case ControllerRequest.CancelDrain cancel ->
          replyAfterPush(nodeRegistry.cancelDrain(cancel.nodeNames()));
      case ControllerRequest.AbortMove abort -> replyAfterPush(moves.abortMove(abort.moveId()));
      case ControllerRequest.StartMove move ->
          moves
              .startManualMove(move.indexId(), move.partition(), move.target())
              .thenApply(
                  moveId -> new ControllerReply.MoveStarted(context.getMap().getVersion(), moveId));
      case ControllerRequest.PutRepository put ->
          commitAndReply(map -> SnapshotPlanner.planRegistration(map, put.repository()));
      case ControllerRequest.DeleteRepository delete ->
          commitAndReply(map -> SnapshotPlanner.planRemoval(map, delete.name()));
      case ControllerRequest.StartSnapshotJob start ->
          commitAndReply(map -> SnapshotPlanner.planStart(map, start.job()));
      case ControllerRequest.RepairIndex(IndexRepair repair) -> commitAndReply(repair::planChanges);
      case ControllerRequest.RecordRecovery recovery ->
          commitAndReply(
              map ->
                  Stream.concat(
                          Stream.of(new MapChange.ExpelNodes(recovery.expelledNodes())),
                          Stream.ofNullable(recovery.group())
                              .flatMap(group -> group.planChanges(map).stream()))
                      .toList());
      case ControllerRequest.GetStatus _ ->
          statusCollection
              .requestRun()
              .thenApply(status -> new ControllerReply.Status(status.mapVersion(), status));
    };
  }

  /** The barrier keeps a deposed controller from validating a request against an old map. */
  private CompletableFuture<ControllerReply> changeSchema(Consumer<SchemaChangePlanner> request) {
    long deadlineNanos = computeDeadline();
    return replyAfterPush(
        confirmMap().thenCompose(_ -> schemas.changeSchema(request, deadlineNanos)));
  }

  private CompletableFuture<ControllerReply> commitAndReply(
      Function<ClusterMap, List<? extends MapChange>> planChanges) {
    return replyAfterPush(
        confirmMap().thenCompose(_ -> context.committer().commitChanges(planChanges)));
  }

  private CompletableFuture<Void> confirmMap() {
    return context
        .metadataGroup()
        .awaitReadBarrier()
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw ErrorType.UNAVAILABLE.createException(
                    "the controller cannot reach a majority of the metadata group");
              }
              return null;
            },
            context.getExecutor());
  }

  private CompletableFuture<ControllerReply> replyAfterPush(CompletableFuture<ClusterMap> change) {
    return change.thenCompose(
        map -> poller.awaitRound().thenApply(_ -> new ControllerReply.Done(map.getVersion())));
  }

  private long computeDeadline() {
    return context.getNanos() + REQUEST_TIMEOUT.toNanos();
  }

  private void pollPeriodically() {
    if (stopped) {
      return;
    }
    Duration interval = NodePoller.computeInterval(context.getMap());
    context.getExecutor().schedule(interval, this::pollPeriodically);
    if (pollCount++ % POLLS_PER_LAG_WINDOW == 0) {
      context.reports().advanceLagWindow();
    }
    context.reports().countDisconnections();
    voterChanges.startInterval(interval);
    statusBuilder.startInterval(interval);
    poller.startInterval(interval);
    poller
        .awaitRound()
        .thenRun(reconciliation::requestRun)
        .thenRun(() -> healthSummary = statusBuilder.buildHealthSummary(context.getMap()));
    planning.requestRun();
  }

  private CompletableFuture<Void> reconcile() {
    if (!stopped) {
      ClusterMap map = context.getMap();
      context.commitIfNeeded("record observations", nodeRegistry::planObservations);
      schemas.reconcile(map);
      generations.reconcile(map);
      moves.reconcile(map);
      snapshots.reconcile(map);
      voterChanges.reconcile(map);
    }
    return completedFuture(null);
  }

  private CompletableFuture<Void> runPlanner() {
    long startNanos = context.getNanos();
    if (!stopped) {
      rebalancer.reconcile(context.getMap());
    }
    return context.awaitDelay(
        Duration.ofNanos(PLANNING_DUTY_DIVISOR * (context.getNanos() - startNanos)));
  }

  private CompletableFuture<ClusterStatus> collectStatus() {
    return poller
        .awaitRound()
        .thenCompose(_ -> context.committer().commitChanges(nodeRegistry::planObservations))
        .thenApply(statusBuilder::buildStatus);
  }
}
