package com.kavra.search.cluster.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Sets;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.HealthSummary;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.controller.context.ControllerContext;
import com.kavra.search.cluster.controller.context.ControllerSettings;
import com.kavra.search.cluster.controller.context.LoadReports;
import com.kavra.search.cluster.controller.context.MapCommitter;
import com.kavra.search.cluster.controller.context.MetadataUnavailableException;
import com.kavra.search.cluster.controller.context.TaskRunner;
import com.kavra.search.cluster.controller.placement.GenerationCoordinator;
import com.kavra.search.cluster.controller.placement.LeaderHandover;
import com.kavra.search.cluster.controller.placement.MoveCoordinator;
import com.kavra.search.cluster.controller.placement.NodePoller;
import com.kavra.search.cluster.controller.placement.NodeRegistry;
import com.kavra.search.cluster.controller.placement.Rebalancer;
import com.kavra.search.cluster.controller.placement.VoterChangeCoordinator;
import com.kavra.search.cluster.controller.template.TemplateComposition;
import com.kavra.search.cluster.controller.template.TemplatePlanner;
import com.kavra.search.cluster.metadata.CoalescedOperation;
import com.kavra.search.cluster.metadata.LocalClusterMap;
import com.kavra.search.cluster.shard.ShardClient;
import com.kavra.search.cluster.snapshot.BackupRunner;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.MapChange;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.GuardedStep;
import com.kavra.search.scheduler.SerialExecutor;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  /** Bounds the heap of requests whose senders have answered and released their memory accounts. */
  private static final int MAX_EXPIRED_REQUESTS = 2;

  private static final int POLLS_PER_LAG_WINDOW = 5;

  /** Planning takes at most about one part in this many of the control executor's time. */
  private static final int PLANNING_DUTY_DIVISOR = 10;

  private final ControllerContext context;
  private final NodePoller poller;
  private final NodeRegistry nodeRegistry;
  private final SchemaCoordinator schemas;
  private final SourceRetention sourceRetention;
  private final UpgradeCoordinator upgrades;
  private final AnalyzerPreloader analyzerPreloader;
  private final GenerationCoordinator generations;
  private final MoveCoordinator moves;
  private final VoterChangeCoordinator voterChanges;
  private final Rebalancer rebalancer;
  private final StatusBuilder statusBuilder;
  private final SnapshotCoordinator snapshots;
  private final CoalescedOperation<Void> reconciliation;
  private final CoalescedOperation<Void> planning;
  private final CoalescedOperation<ClusterStatus> statusCollection;
  private final Set<ReceivedRequest> timedRequests = Sets.newIdentityHashSet();
  private @Nullable HealthSummary healthSummary;
  private CompletableFuture<Boolean> lastTemplateChange = completedFuture(true);
  private int pendingRequestCount;
  private int pendingStatusCount;
  private long pollCount;
  private boolean stopped;

  Controller(
      NodeEnvironment environment,
      ControllerSettings settings,
      LocalClusterMap localMap,
      ReplicatedGroup<Boolean> group,
      ShardClient shardClient,
      BackupRunner snapshotRunner) {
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
            new MapCommitter(localMap, group, executor),
            new TaskRunner(executor, reconciliation::requestRun),
            reports);
    poller = new NodePoller(context);
    nodeRegistry = new NodeRegistry(context, poller);
    schemas = new SchemaCoordinator(context);
    sourceRetention = new SourceRetention(context, schemas);
    upgrades = new UpgradeCoordinator(context, schemas);
    analyzerPreloader = new AnalyzerPreloader(context);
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

  @SuppressWarnings("ReachabilityFenceUsage") // whenCompleteAsync serves as the finally block.
  CompletableFuture<ControllerReply> handleRequest(ControllerService.Envelope envelope) {
    ControllerRequest request = envelope.request();

    // Health must answer while changes fill their queue, and must not cause their refusal.
    boolean isStatus = request instanceof ControllerRequest.GetStatus;
    if (isStatus
        ? pendingStatusCount >= 2 * MAX_PENDING_REQUESTS
        : pendingRequestCount - pendingStatusCount >= MAX_PENDING_REQUESTS) {
      throw ErrorType.BUSY.createException(
          "the controller has %d requests pending", pendingRequestCount);
    }
    if (envelope.timeoutNanos() != null
        && timedRequests.stream().filter(ReceivedRequest::isExpired).count()
            >= MAX_EXPIRED_REQUESTS) {
      return completedFuture(
          new ControllerReply.Interrupted(
              "the controller still holds requests that passed their timeout"));
    }
    ReceivedRequest received =
        new ReceivedRequest(envelope, context.getExecutor(), context.getNanos());
    CompletableFuture<?> analyzers = analyzerPreloader.buildAnalyzers(request);
    if (envelope.timeoutNanos() != null) {
      timedRequests.add(received);
    }
    pendingRequestCount++;
    pendingStatusCount += isStatus ? 1 : 0;
    return analyzers
        .thenCompose(_ -> confirmLeadership())
        .thenCompose(_ -> dispatchRequest(received))
        .exceptionallyCompose(
            failure ->
                switch (KavraException.unwrap(failure)) {
                  case MetadataUnavailableException error ->
                      completedFuture(new ControllerReply.Interrupted(error.getMessage()));
                  case ReceivedRequest.StaleMapException _ ->
                      completedFuture(new ControllerReply.StaleMap());
                  default -> failedFuture(failure);
                })
        .whenCompleteAsync(
            (_, _) -> {
              timedRequests.remove(received);
              pendingRequestCount--;
              pendingStatusCount -= isStatus ? 1 : 0;
              Reference.reachabilityFence(analyzers);
            },
            context.getExecutor());
  }

  private CompletableFuture<ControllerReply> dispatchRequest(ReceivedRequest received) {
    return switch (received.envelope().request()) {
      case ControllerRequest.RegisterNode register ->
          nodeRegistry
              .registerNode(register.join())
              .thenApply(map -> new ControllerReply.Done(map.getVersion()));
      case ControllerRequest.CreateIndex create ->
          changeSchema(
              received,
              planner -> {
                planner.checkTemplateHash(create.index(), create.templateHash());
                planner.createIndex(create.index(), create.aliases());
              });
      case ControllerRequest.AutoCreateIndex create ->
          changeSchema(
              received,
              planner -> {
                planner.checkTemplateHash(create.index(), create.templateHash());
                planner.autoCreateIndex(create.index(), create.aliases());
              });
      case ControllerRequest.DeleteIndices delete ->
          changeSchema(received, planner -> planner.deleteIndices(delete.indexIds()));
      case ControllerRequest.PutMapping put ->
          changeSchema(received, planner -> planner.putMapping(put.expression(), put.update()));
      case ControllerRequest.AddDynamicFields add ->
          replyAfterPush(schemas.addDynamicFields(add, received.computeDeadline(REQUEST_TIMEOUT)));
      case ControllerRequest.UpdateSettings update ->
          changeSchema(
              received, planner -> planner.updateSettings(update.expression(), update.update()));
      case ControllerRequest.SetCodebooks update ->
          changeSchema(received, planner -> planner.setCodebooks(update));
      case ControllerRequest.UpdateAliases update ->
          changeSchema(received, planner -> planner.updateAliases(update.actions()));
      case ControllerRequest.RollOver rollOver ->
          replyAfterPush(
              generations.rollOverIndex(
                  rollOver.indexId(),
                  rollOver.generation(),
                  received.computeDeadline(REQUEST_TIMEOUT)));
      case ControllerRequest.DrainNodes drain ->
          commitAndReply(received, map -> NodeRegistry.planDrain(map, drain.nodeNames()));
      case ControllerRequest.CancelDrain cancel ->
          commitAndReply(
              received, map -> NodeRegistry.planDrainCancellation(map, cancel.nodeNames()));
      case ControllerRequest.AbortMove abort ->
          commitAndReply(received, map -> moves.planAbort(map, abort.moveId()));
      case ControllerRequest.StartMove move ->
          commitOnce(
                  received,
                  map -> moves.planManualMove(map, move.indexId(), move.partition(), move.target()))
              .thenApply(
                  map ->
                      new ControllerReply.MoveStarted(
                          map.getVersion(),
                          requireNonNull(received.getId().findRecord(map)).operationId()));
      case ControllerRequest.PutRepository put ->
          commitAndReply(received, map -> SnapshotPlanner.planRegistration(map, put.repository()));
      case ControllerRequest.DeleteRepository delete ->
          commitAndReply(received, map -> SnapshotPlanner.planRemoval(map, delete.name()));
      case ControllerRequest.PutTemplate put -> replyAfterPush(putTemplate(received, put));
      case ControllerRequest.DeleteTemplates delete ->
          commitAndReply(
              received,
              map -> TemplatePlanner.planDeletion(map, delete.kind(), delete.namePattern()));
      case ControllerRequest.PutSearchPipeline put ->
          commitAndReply(received, map -> SearchPipelinePlanner.planPut(map, put.pipeline()));
      case ControllerRequest.DeleteSearchPipelines delete ->
          commitAndReply(
              received, map -> SearchPipelinePlanner.planDeletion(map, delete.namePattern()));
      case ControllerRequest.PutRankingFile put ->
          commitAndReply(received, map -> RankingFilePlanner.planPut(map, put.file()));
      case ControllerRequest.DeleteRankingFiles delete ->
          commitAndReply(received, map -> RankingFilePlanner.planDeletion(map, delete.key()));
      case ControllerRequest.StartSnapshotJob start ->
          commitAndReply(received, map -> SnapshotPlanner.planStart(map, start.job()));
      case ControllerRequest.ChangeJob(JobChange change) -> changeJob(received, change);
      case ControllerRequest.RepairIndex(IndexRepair repair) ->
          commitAndReply(received, repair::planChanges);
      case ControllerRequest.RecordRecovery recovery ->
          commitAndReply(
              received,
              map ->
                  Stream.concat(
                          Stream.<MapChange>of(
                              new MapChange.StartRecovery(map.getNextOperationId()),
                              new MapChange.ExpelNodes(recovery.expelledNodes())),
                          Stream.ofNullable(recovery.group())
                              .flatMap(group -> group.planChanges(map).stream()))
                      .toList());
      case ControllerRequest.FinishRecovery _ ->
          commitAndReply(received, _ -> List.of(new MapChange.FinishRecovery()));
      case ControllerRequest.EndRestore end ->
          replyAfterPush(snapshots.endRestore(end.jobId(), end.opensIndices()));
      case ControllerRequest.FinalizeUpgrade upgrade ->
          replyAfterPush(upgrades.finalizeUpgrade(upgrade));
      case ControllerRequest.GetStatus _ ->
          statusCollection
              .requestRun()
              .thenApply(status -> new ControllerReply.Status(status.mapVersion(), status));
    };
  }

  /**
   * Parses the compositions on the file executor, since a component can have 500 users. A change
   * waits for the previous one, which would otherwise outdate that work.
   */
  private CompletableFuture<ClusterMap> putTemplate(
      ReceivedRequest received, ControllerRequest.PutTemplate put) {
    Set<TemplateComposition> validCompositions = new HashSet<>();
    Function<ClusterMap, List<? extends MapChange>> planChanges =
        map -> TemplatePlanner.planPut(map, put.template(), put.mustBeNew(), validCompositions);
    CompletableFuture<ClusterMap> commit =
        lastTemplateChange
            .thenComposeAsync(
                _ -> {
                  ClusterMap map = context.getMap();
                  return stopped || received.isExpired() || received.getId().findRecord(map) != null
                      ? CompletableFuture.allOf()
                      : CompletableFuture.runAsync(
                          () -> GuardedStep.callStep(() -> planChanges.apply(map)),
                          context.environment().fileExecutor());
                },
                context.getExecutor())
            // An error is left to the plan of the commit, whose map may be newer.
            .handleAsync((_, _) -> commitOnce(received, planChanges), context.getExecutor())
            .thenCompose(Function.identity());
    lastTemplateChange = commit.handle((_, _) -> true);
    return commit;
  }

  private CompletableFuture<ControllerReply> changeJob(ReceivedRequest received, JobChange change) {
    Function<Consumer<SchemaChangePlanner>, CompletableFuture<ClusterMap>> schemaChanger =
        request ->
            schemas.changeSchema(
                received.getId(), request, received.computeDeadline(REQUEST_TIMEOUT));
    CompletableFuture<ClusterMap> commit =
        switch (change) {
          case JobChange.Register(Job job) when job.findReservedIndex().isPresent() ->
              schemaChanger.apply(planner -> JobPlanner.planLiveRegistration(planner, job));
          case JobChange.Register(Job job) ->
              commitOnce(received, map -> JobPlanner.planRegistration(map, job));
          case JobChange.TakeOver takeOver ->
              commitOnce(
                  received,
                  map ->
                      JobPlanner.planTakeOver(map, takeOver, context.mayLackChangesOfShards(map)));
          // Checkpoints are numbered, and too frequent for the map's record of applied requests.
          case JobChange.Checkpoint checkpoint ->
              context.committer().commitChanges(map -> JobPlanner.planCheckpoint(map, checkpoint));
          case JobChange.Cancel cancel ->
              commitOnce(received, map -> JobPlanner.planCancellation(map, cancel));
          case JobChange.Rethrottle rethrottle ->
              commitOnce(received, map -> JobPlanner.planRethrottle(map, rethrottle));
          case JobChange.FenceSource fence ->
              schemaChanger.apply(planner -> JobPlanner.planFence(planner, fence));
          case JobChange.SwapAliases swap ->
              sourceRetention
                  .isRetentionRequired(swap.jobId())
                  .thenCompose(
                      retainsSource ->
                          schemaChanger.apply(
                              planner -> JobPlanner.planSwap(planner, swap, retainsSource)));
        };
    // Waiting for a push would let one slow node delay every job.
    return commit.thenApply(map -> new ControllerReply.Done(map.getVersion()));
  }

  private CompletableFuture<ControllerReply> changeSchema(
      ReceivedRequest received, Consumer<SchemaChangePlanner> request) {
    return replyAfterPush(
        schemas.changeSchema(
            received.getId(),
            planner -> {
              received.checkNotExpired();
              GuardedStep.runStep(() -> request.accept(planner));
              planner.buildChange().ifPresent(received::checkIndicesKnown);
            },
            received.computeDeadline(REQUEST_TIMEOUT)));
  }

  private CompletableFuture<ControllerReply> commitAndReply(
      ReceivedRequest received, Function<ClusterMap, List<? extends MapChange>> planChanges) {
    return replyAfterPush(commitOnce(received, planChanges));
  }

  private CompletableFuture<ClusterMap> commitOnce(
      ReceivedRequest received, Function<ClusterMap, List<? extends MapChange>> planChanges) {
    RequestId id = received.getId();
    return context
        .committer()
        .commitChanges(
            map -> {
              if (id.findRecord(map) != null) {
                return List.of();
              }
              received.checkNotExpired();
              return id.appendRecord(map, GuardedStep.callStep(() -> planChanges.apply(map)));
            });
  }

  /** The barrier keeps a deposed controller from answering a request from an old map. */
  private CompletableFuture<Void> confirmLeadership() {
    return context
        .metadataGroup()
        .awaitReadBarrier()
        .handleAsync(
            (_, failure) -> {
              if (failure != null) {
                throw new MetadataUnavailableException(
                    "the controller cannot reach a majority of the metadata group");
              }
              if (stopped || !context.metadataGroup().getStatus().isLeader()) {
                throw new MetadataUnavailableException("the controller has changed");
              }
              return null;
            },
            context.getExecutor());
  }

  private CompletableFuture<ControllerReply> replyAfterPush(CompletableFuture<ClusterMap> change) {
    return change.thenCompose(
        map -> poller.awaitRound().thenApply(_ -> new ControllerReply.Done(map.getVersion())));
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
      // Until the map records its own recovery, these two could drop an index that has opened.
      if (!context.hasUnrecordedRecovery(map)) {
        schemas.reconcile(map);
        snapshots.reconcile(map);
        upgrades.reconcile(map);
        sourceRetention.reconcile(map);
      }
      generations.reconcile(map);
      moves.reconcile(map);
      voterChanges.reconcile(map);
      new LeaderHandover(context).checkLinksOfController(map);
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
    ClusterMap mapBeforePolls = context.getMap();
    return poller
        .awaitRound()
        .thenCompose(_ -> context.committer().commitChanges(nodeRegistry::planObservations))
        .thenApply(map -> statusBuilder.buildStatus(mapBeforePolls, map));
  }
}
