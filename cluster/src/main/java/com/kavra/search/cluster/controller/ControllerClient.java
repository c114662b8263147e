package com.kavra.search.cluster.controller;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.AsyncSteps;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.IndexRepair;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.RecoveredGroup;
import com.kavra.search.cluster.UpgradeStatus;
import com.kavra.search.cluster.membership.DeletionReserve;
import com.kavra.search.cluster.membership.MembershipMessages;
import com.kavra.search.cluster.membership.UpgradeMessages;
import com.kavra.search.cluster.metadata.MapExchange;
import com.kavra.search.cluster.metadata.SeedCheck;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexDefinition;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.cluster.IndexNames;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.SnapshotJob;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.job.Job;
import com.kavra.search.model.job.JobChange;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.MappingUpdate;
import com.kavra.search.model.vector.CodebookVersions;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Transport;
import com.kavra.search.transport.TransportException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends requests to the controller, wherever it runs. It also passes on the join requests that this
 * node receives. Public methods are thread-safe; the state is confined to the control executor.
 */
public final class ControllerClient implements ClusterAdmin {
  private static final Duration CHANGE_TIMEOUT = Controller.REQUEST_TIMEOUT.plusSeconds(5);

  /**
   * For a {@link ControllerRequest.Retryable} request, so that a paused controller does not use up
   * the whole timeout.
   */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  /** How long a request waits for a controller to be elected. */
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(8);

  /** How long replicas that a full disk has stopped may take to open and elect a leader. */
  private static final Duration REOPENING_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration TAKEOVER_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final NodeEnvironment environment;
  private final SerialExecutor executor;
  private final MapExchange mapSource;
  private final SeedCheck seedCheck;

  /** Runs one task at a time, which bounds their heap. */
  private final Executor templateExecutor;

  private final AtomicInteger nextVoterIndex;
  private final @Nullable Deadline deadline;

  private record Deadline(Duration timeout, long monotonicNanos) {}

  public ControllerClient(NodeEnvironment environment, MapExchange mapSource, SeedCheck seedCheck) {
    this.seedCheck = seedCheck;
    this.environment = environment;
    this.executor = environment.executor();
    this.mapSource = mapSource;
    templateExecutor = MoreExecutors.newSequentialExecutor(environment.fileExecutor());
    nextVoterIndex = new AtomicInteger();
    deadline = null;
    environment
        .transport()
        .register(
            MembershipMessages.JOIN,
            new JoinHandler(
                    environment.transport(),
                    mapSource,
                    join -> sendRequest(new ControllerRequest.RegisterNode(join)))
                ::handleRequest);
  }

  private ControllerClient(ControllerClient parent, Deadline deadline) {
    environment = parent.environment;
    executor = parent.executor;
    mapSource = parent.mapSource;
    seedCheck = parent.seedCheck;
    templateExecutor = parent.templateExecutor;
    nextVoterIndex = parent.nextVoterIndex;
    this.deadline = deadline;
  }

  @Override
  public ClusterAdmin withTimeout(Duration timeout) {
    return timeout.isZero()
        ? this
        : new ControllerClient(
            this, new Deadline(timeout, executor.getMonotonicNanos() + timeout.toNanos()));
  }

  @Override
  public CompletableFuture<Void> createIndex(String name, IndexDefinition definition) {
    return sendCreation(name, definition, create -> create);
  }

  @Override
  public CompletableFuture<Void> createIndexWithoutAliases(
      String name, IndexDefinition definition) {
    return sendCreation(
        name,
        definition,
        create ->
            new ControllerRequest.CreateIndex(
                create.index().withAliasOptions(Map.of()), List.of(), create.templateHash()));
  }

  @Override
  public CompletableFuture<Void> autoCreateIndex(String name) {
    return sendCreation(
            name,
            IndexDefinition.EMPTY,
            create ->
                new ControllerRequest.AutoCreateIndex(
                    create.index(), create.aliases(), create.templateHash()))
        // The name of an existing alias need not be valid for an index.
        .exceptionallyCompose(
            failure ->
                KavraException.from(failure).getType() == ErrorType.INVALID_INDEX_NAME
                        && !mapSource.getMap().getNameResolver().findIndices(name).isEmpty()
                    ? completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<Void> putTemplate(IndexTemplate template, boolean mustBeNew) {
    return sendChange(() -> new ControllerRequest.PutTemplate(template, mustBeNew));
  }

  @Override
  public CompletableFuture<Void> deleteTemplates(IndexTemplate.Kind kind, String namePattern) {
    return sendChange(() -> new ControllerRequest.DeleteTemplates(kind, namePattern));
  }

  @Override
  public CompletableFuture<Void> putSearchPipeline(StoredPipeline pipeline) {
    return sendChange(() -> new ControllerRequest.PutSearchPipeline(pipeline));
  }

  @Override
  public CompletableFuture<Void> deleteSearchPipelines(String namePattern) {
    return sendChange(() -> new ControllerRequest.DeleteSearchPipelines(namePattern));
  }

  @Override
  public CompletableFuture<Void> putRankingFile(StoredRankingFile file) {
    return sendChange(() -> new ControllerRequest.PutRankingFile(file));
  }

  @Override
  public CompletableFuture<Void> deleteRankingFiles(@Nullable String key) {
    return sendChange(() -> new ControllerRequest.DeleteRankingFiles(key));
  }

  @Override
  public CompletableFuture<Void> deleteIndices(String expression) {
    CompletableFuture<Boolean> release =
        namesAnyIndex(expression)
            ? DeletionReserve.requestRelease(environment, mapSource.getMap())
            : completedFuture(false);
    long endNanos = executor.getMonotonicNanos() + REOPENING_TIMEOUT.toNanos();
    return awaitUntilDeadline(
            confirmMapAfterRelease(release, endNanos),
            () -> "the metadata group did not confirm the cluster map")
        .thenCompose(
            map ->
                sendChange(
                    () ->
                        new ControllerRequest.DeleteIndices(
                            ConcreteIndices.resolveForDeletion(map, expression))));
  }

  private boolean namesAnyIndex(String expression) {
    try {
      return !ConcreteIndices.resolveForDeletion(mapSource.getMap(), expression).isEmpty();
    } catch (KavraException _) {
      // The request reports the error from a confirmed map.
      return false;
    }
  }

  @Override
  public CompletableFuture<Void> putMapping(String expression, JsonNode mappings) {
    return sendChange(
        () -> new ControllerRequest.PutMapping(expression, MappingUpdate.parse(mappings)));
  }

  @Override
  public CompletableFuture<Void> addDynamicFields(
      IndexId indexId, long schemaEpoch, Mapping extended) {
    return sendChange(() -> new ControllerRequest.AddDynamicFields(indexId, schemaEpoch, extended));
  }

  @Override
  public CompletableFuture<Void> updateSettings(String expression, JsonNode settings) {
    return sendChange(
        () -> {
          IndexSettings update = IndexSettings.parse(settings);
          update.checkExactResetKeys();
          return new ControllerRequest.UpdateSettings(expression, update);
        });
  }

  @Override
  public CompletableFuture<Void> updateAliases(List<AliasAction> actions) {
    return sendChange(() -> new ControllerRequest.UpdateAliases(actions));
  }

  /**
   * Gives a vector field the {@code updated} codebooks, if it still has the {@code expected} ones.
   */
  public CompletableFuture<Void> setCodebooks(
      IndexId indexId, int fieldOrdinal, CodebookVersions expected, CodebookVersions updated) {
    return sendChange(
        () -> new ControllerRequest.SetCodebooks(indexId, fieldOrdinal, expected, updated));
  }

  @Override
  public CompletableFuture<Integer> rollOverIndex(String name) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              IndexId indexId = resolveIndex(map, name);
              int generation = map.getRouting(indexId).getNewestGeneration().number();
              return sendRequest(new ControllerRequest.RollOver(indexId, generation))
                  .thenApply(_ -> generation + 1);
            });
  }

  @Override
  public CompletableFuture<Long> startMove(
      String indexName, PartitionId partition, ShardId target) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map ->
                sendRequest(
                    new ControllerRequest.StartMove(
                        resolveIndex(map, indexName), partition, target)))
        .thenApply(reply -> ((ControllerReply.MoveStarted) reply).moveId());
  }

  @Override
  public CompletableFuture<Void> abortMove(long moveId) {
    return sendChange(() -> new ControllerRequest.AbortMove(moveId));
  }

  @Override
  public CompletableFuture<Void> drainNodes(List<String> nodeNames) {
    return sendChange(() -> new ControllerRequest.DrainNodes(nodeNames));
  }

  @Override
  public CompletableFuture<Void> cancelDrain(List<String> nodeNames) {
    return sendChange(() -> new ControllerRequest.CancelDrain(nodeNames));
  }

  @Override
  public CompletableFuture<Void> putRepository(RepositoryInfo repository) {
    return sendChange(() -> new ControllerRequest.PutRepository(repository));
  }

  @Override
  public CompletableFuture<Void> deleteRepository(String name) {
    return sendChange(() -> new ControllerRequest.DeleteRepository(name));
  }

  @Override
  public CompletableFuture<Void> startSnapshotJob(SnapshotJob job) {
    return sendChange(() -> new ControllerRequest.StartSnapshotJob(job));
  }

  @Override
  public CompletableFuture<Void> changeJob(JobChange change) {
    return sendChange(() -> new ControllerRequest.ChangeJob(change));
  }

  @Override
  public CompletableFuture<Void> registerJob(Job job, long minOperationId) {
    return sendRequest(
            () -> new ControllerRequest.ChangeJob(new JobChange.Register(job)),
            new RequestId(job.id(), minOperationId))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> finishRecovery() {
    return sendRequest(new ControllerRequest.FinishRecovery()).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> endRestore(String jobId, boolean opensIndices) {
    return sendRequest(new ControllerRequest.EndRestore(jobId, opensIndices)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> repairIndex(IndexRepair repair) {
    return sendRequest(new ControllerRequest.RepairIndex(repair)).thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<Void> recordRecovery(
      List<NodeId> expelledNodes, @Nullable RecoveredGroup group) {
    return sendRequest(new ControllerRequest.RecordRecovery(expelledNodes, group))
        .thenAccept(_ -> {});
  }

  @Override
  public CompletableFuture<ClusterStatus> fetchStatus() {
    return sendRequest(new ControllerRequest.GetStatus())
        .thenApply(reply -> ((ControllerReply.Status) reply).status());
  }

  @Override
  public CompletableFuture<UpgradeStatus> fetchUpgradeStatus() {
    return mapSource
        .refreshMap()
        .thenCompose(
            map ->
                UpgradeMessages.fetchReleases(environment, map.getMembers())
                    .thenApply(releases -> new UpgradeStatus(map, releases)));
  }

  @Override
  public CompletableFuture<Void> finalizeUpgrade() {
    return fetchUpgradeStatus()
        .thenCompose(
            status -> {
              // Checked here, because a controller of the previous release cannot decode the
              // request.
              List<String> blockingNodes = status.listBlockingNodes();
              if (!status.hasFinalizationStarted() && !blockingNodes.isEmpty()) {
                throw ErrorType.UPGRADE_INCOMPLETE.createException(
                    "cannot finalize the upgrade: %s", String.join(", ", blockingNodes));
              }
              return sendChange(
                  () ->
                      new ControllerRequest.FinalizeUpgrade(
                          FeatureVersion.LATEST, List.copyOf(status.releases().keySet())));
            });
  }

  /** Applies templates on the file executor, since an index can have 100 large ones. */
  private CompletableFuture<Void> sendCreation(
      String name,
      IndexDefinition requested,
      Function<ControllerRequest.CreateIndex, ControllerRequest> createRequest) {
    NewIndexDefinition definition = new NewIndexDefinition(name, requested);
    Supplier<ControllerRequest> supplier = () -> createRequest.apply(defineIndex(name, definition));
    if (!mapSource.getMap().getTemplates().hasMatch(name)) {
      return sendChange(supplier);
    }
    // An error is left to defineIndex, whose map may be newer.
    CompletableFuture<Boolean> preparation =
        CompletableFuture.supplyAsync(
                () -> definition.resolveTemplates(mapSource.getMap()), templateExecutor)
            .handle((_, _) -> true);
    return awaitUntilDeadline(
            preparation, () -> "the templates of other new indices are being applied")
        .thenCompose(_ -> sendChange(supplier));
  }

  private ControllerRequest.CreateIndex defineIndex(String name, NewIndexDefinition requested) {
    IndexNames.validateIndexName(name);
    ClusterMap map = mapSource.getMap();
    NewIndexDefinition.Resolved definition = requested.resolveTemplates(map);
    IndexMetadata index =
        IndexMetadata.create(
                IndexId.generate(environment.random()),
                name,
                executor.getEpochMillis(),
                definition.settings(),
                definition.mapping())
            .withAliasOptions(definition.aliases());
    return new ControllerRequest.CreateIndex(
        index.withSchema(index.schema().toInitialSchema(map.getFeatureVersion())),
        List.copyOf(definition.aliases().keySet()),
        definition.templateHash());
  }

  private static IndexId resolveIndex(ClusterMap map, String name) {
    IndexMetadata index = map.getNameResolver().findSingleIndex(name);
    if (index == null) {
      throw IndexNameResolver.createNotFoundException(name);
    }
    return index.id();
  }

  private CompletableFuture<Void> sendChange(Supplier<ControllerRequest> createRequest) {
    return awaitUntilDeadline(
            seedCheck.awaitPassed(), () -> "not all of [cluster.seeds] have answered")
        .thenComposeAsync(_ -> sendRequest(createRequest), executor)
        .thenAccept(_ -> {});
  }

  private CompletableFuture<ControllerReply.Accepted> sendRequest(ControllerRequest request) {
    return sendRequest(() -> request);
  }

  /** Calls {@code createRequest} again whenever the controller finds this node's map stale. */
  private CompletableFuture<ControllerReply.Accepted> sendRequest(
      Supplier<ControllerRequest> createRequest) {
    return sendRequest(createRequest, /* id= */ null);
  }

  private CompletableFuture<ControllerReply.Accepted> sendRequest(
      Supplier<ControllerRequest> createRequest, @Nullable RequestId id) {
    return executor.submit(
        () -> {
          try {
            return startCall(createRequest, id);
          } catch (KavraException e) {
            if (e.getType().getHttpStatus() != 400) {
              throw e;
            }
            // The cause may be an outdated template or feature version in this node's map.
            long mapVersion = mapSource.getMap().getVersion();
            return confirmLatestMap()
                .thenComposeAsync(
                    map ->
                        map.getVersion() > mapVersion
                            ? startCall(createRequest, id)
                            : CompletableFuture.failedFuture(e),
                    executor);
          }
        });
  }

  private CompletableFuture<ControllerReply.Accepted> startCall(
      Supplier<ControllerRequest> createRequest, @Nullable RequestId id) {
    Call call = new Call(createRequest);
    call.id = id;
    call.sendTo(mapSource.getMap().getMetadataGroup().leader());
    return awaitUntilDeadline(call.result, () -> call.delayReason);
  }

  private CompletableFuture<ClusterMap> confirmLatestMap() {
    return awaitUntilDeadline(
        mapSource.confirmLatestMap(), () -> "the metadata group did not confirm the cluster map");
  }

  /** Retries until {@code endNanos} if {@code release} has freed space on a full disk. */
  private CompletableFuture<ClusterMap> confirmMapAfterRelease(
      CompletableFuture<Boolean> release, long endNanos) {
    return mapSource
        .confirmLatestMap()
        .exceptionallyCompose(
            failure ->
                release.thenComposeAsync(
                    isReleased ->
                        isReleased && executor.getMonotonicNanos() - endNanos < 0
                            ? confirmMapAfterRelease(release, endNanos)
                            : CompletableFuture.failedFuture(failure),
                    task -> executor.schedule(RETRY_DELAY, task)));
  }

  /** Returns zero once the deadline has passed, and null without one. */
  private @Nullable Duration findRemainingTime() {
    return deadline == null
        ? null
        : Duration.ofNanos(Math.max(0, deadline.monotonicNanos() - executor.getMonotonicNanos()));
  }

  private <T> CompletableFuture<T> awaitUntilDeadline(
      CompletableFuture<T> step, Supplier<String> getReason) {
    Duration remainingTime = findRemainingTime();
    if (remainingTime == null || step.isDone()) {
      return step;
    }
    CompletableFuture<T> bounded = step.copy();
    SerialExecutor.ScheduledTask timer =
        executor.schedule(
            remainingTime,
            () -> bounded.completeExceptionally(createTimeoutError(getReason.get())));
    return bounded.whenComplete((_, _) -> timer.cancel());
  }

  private KavraException createTimeoutError(String reason) {
    return ErrorType.UNAVAILABLE.createException(
        "the request did not finish within its [timeout] of %d ms: %s",
        requireNonNull(deadline).timeout().toMillis(), reason);
  }

  /** One request, from its first attempt until this node's map shows its effect. */
  private final class Call {
    final Supplier<ControllerRequest> createRequest;
    final CompletableFuture<ControllerReply.Accepted> result = new CompletableFuture<>();
    final long startNanos = executor.getMonotonicNanos();
    final SilencedControllers silencedControllers = new SilencedControllers();
    ControllerRequest request;
    boolean isRequestStale;
    boolean mayHaveBeenDelivered;

    /** Whether an attempt has timed out, and so may reach a controller at any later time. */
    boolean hasPendingAttempt;

    @Nullable RequestId id;
    String delayReason = "it was not sent";

    /** The latest 503 of a controller, which says more than a later failure to reach one. */
    @Nullable KavraException controllerError;

    Call(Supplier<ControllerRequest> createRequest) {
      this.createRequest = createRequest;
      request = createRequest.get();
    }

    /** Sends to {@code hint}, or without one to the next metadata voter in turn. */
    void sendTo(@Nullable NodeId hint) {
      // Read before the clock, so that it has no index that was created after the deadline.
      ClusterMap map = mapSource.getMap();
      Duration timeUntilDeadline = findRemainingTime();
      if (Duration.ZERO.equals(timeUntilDeadline)) {
        throw createTimeoutError(delayReason);
      }
      List<NodeId> voters = map.getMetadataGroup().getHosts();
      if (voters.isEmpty()) {
        retryOrFail(null, "this node has not joined a cluster yet");
        return;
      }
      if (isRequestStale) {
        request = createRequest.get();
        isRequestStale = false;
      }
      request.checkSupportedBy(map.getFeatureVersion());
      NodeId node =
          hint != null
              ? hint
              : voters.get(Math.floorMod(nextVoterIndex.getAndIncrement(), voters.size()));
      if (!silencedControllers.allowsSending(node, /* isController= */ hint != null)) {
        retryOrFail(null, "two controllers have not answered it");
        return;
      }
      Duration remainingTime = CHANGE_TIMEOUT.minusNanos(executor.getMonotonicNanos() - startNanos);
      Duration timeout =
          request instanceof ControllerRequest.Retryable
              ? ATTEMPT_TIMEOUT
              : Comparators.max(ATTEMPT_TIMEOUT, remainingTime);
      delayReason = "the controller has not confirmed it, and it may still take effect";
      CompletableFuture<ControllerReply> attempt =
          sendAttempt(
                  node,
                  createEnvelope(map, timeUntilDeadline),
                  Comparators.min(timeout, requireNonNullElse(timeUntilDeadline, timeout)))
              .copy();
      endAttemptAfterTakeover(attempt, node, hint == null ? null : map.getMetadataGroup().leader());
      attempt.whenCompleteAsync(
          (reply, failure) ->
              AsyncSteps.runStep(
                  result,
                  () -> {
                    if (ControllerRequest.hasDefinition(request)) {
                      NodeId leader = mapSource.getMap().getMetadataGroup().leader();
                      silencedControllers.recordOutcome(
                          node, /* isController= */ hint != null || node.equals(leader), failure);
                    }
                    handleReply(node, reply, failure);
                  }),
          executor);
    }

    /**
     * A paused node neither answers nor closes its connection. {@code formerLeader} is the map's
     * leader when {@code node} was named as the controller, so it proves no takeover.
     */
    void endAttemptAfterTakeover(
        CompletableFuture<ControllerReply> attempt, NodeId node, @Nullable NodeId formerLeader) {
      SerialExecutor.ScheduledTask check =
          executor.schedule(
              TAKEOVER_CHECK_INTERVAL,
              () -> {
                NodeId leader = mapSource.getMap().getMetadataGroup().leader();
                if (leader == null || leader.equals(node) || leader.equals(formerLeader)) {
                  endAttemptAfterTakeover(attempt, node, formerLeader);
                } else {
                  attempt.completeExceptionally(
                      new TransportException(
                          TransportException.Reason.TIMEOUT,
                          "no reply from node %s, and node %s is the controller"
                              .formatted(node, leader)));
                }
              });
      attempt.whenComplete((_, _) -> check.cancel());
    }

    ControllerService.Envelope createEnvelope(ClusterMap map, @Nullable Duration timeout) {
      if (id == null) {
        id = new RequestId(environment.random().nextLong(), map.getNextOperationId());
      }
      return new ControllerService.Envelope(
          id,
          request,
          timeout == null ? null : timeout.toNanos(),
          request instanceof ControllerRequest.ByName
              ? map.getIndices().stream().map(IndexMetadata::id).toList()
              : List.of());
    }

    void handleReply(NodeId node, ControllerReply reply, @Nullable Throwable failure) {
      if (failure != null) {
        handleFailure(KavraException.unwrap(failure));
        return;
      }
      switch (reply) {
        case ControllerReply.NotController redirect ->
            retryOrFail(redirect.controllerHint(), "the metadata group has no leader");
        case ControllerReply.Interrupted interrupted -> {
          mayHaveBeenDelivered = true;
          retryOrFail(null, interrupted.reason());
        }
        case ControllerReply.StaleMap _ ->
            AsyncSteps.propagateFailure(
                result,
                mapSource
                    .fetchFromPeer(node)
                    .thenRun(
                        () -> {
                          mayHaveBeenDelivered = true;
                          isRequestStale = true;
                          retryOrFail(
                              node, "this node's map lacks an index or template of the request");
                        }));
        case ControllerReply.Accepted accepted -> completeWithMap(node, accepted);
      }
    }

    /** A local request is timed on this executor, because the transport's timer wakes a thread. */
    CompletableFuture<ControllerReply> sendAttempt(
        NodeId node, ControllerService.Envelope envelope, Duration timeout) {
      Transport transport = environment.transport();
      if (!node.equals(environment.getLocalNodeId())) {
        return transport.send(node, ControllerService.REQUEST, envelope, timeout);
      }
      CompletableFuture<ControllerReply> reply =
          transport.send(node, ControllerService.REQUEST, envelope, Transport.NO_LOCAL_TIMEOUT);
      SerialExecutor.ScheduledTask timer =
          executor.schedule(
              timeout,
              () ->
                  reply.completeExceptionally(
                      new TransportException(
                          TransportException.Reason.TIMEOUT,
                          "no reply from the local controller within " + timeout)));
      return reply.whenComplete((_, _) -> timer.cancel());
    }

    void completeWithMap(NodeId controller, ControllerReply.Accepted reply) {
      boolean isCurrent = mapSource.getMap().getVersion() >= reply.mapVersion();
      AsyncSteps.propagateFailure(
          result,
          (isCurrent ? completedFuture(null) : mapSource.fetchFromPeer(controller))
              .thenRun(
                  () -> {
                    if (mapSource.getMap().getVersion() >= reply.mapVersion()) {
                      result.complete(reply);
                    } else {
                      mayHaveBeenDelivered = true;
                      retryOrFail(controller, "this node cannot fetch the map that has its effect");
                    }
                  }));
    }

    void handleFailure(Throwable failure) {
      boolean wasNotDelivered =
          failure instanceof TransportException error && !error.mayHaveBeenDelivered();
      mayHaveBeenDelivered |= !wasNotDelivered;
      if (failure instanceof TransportException transportError) {
        hasPendingAttempt |= transportError.getReason() == TransportException.Reason.TIMEOUT;
        retryOrFail(null, String.valueOf(failure.getMessage()));
      } else if (failure instanceof KavraException error
          && error.getType() == ErrorType.UNAVAILABLE
          && request instanceof ControllerRequest.Retryable) {
        controllerError = error;
        retryOrFail(null, error.getMessage());
      } else if (hasPendingAttempt && !(request instanceof ControllerRequest.Retryable)) {
        // The map records no refusal, so that attempt would be planned again.
        result.completeExceptionally(
            ErrorType.UNAVAILABLE.createException(
                "an unanswered attempt of the request may still take effect, and the next one failed: %s",
                failure.getMessage()));
      } else {
        result.completeExceptionally(failure);
      }
    }

    void retryOrFail(@Nullable NodeId hint, String reason) {
      boolean isChange =
          !(request instanceof ControllerRequest.GetStatus
              || request instanceof ControllerRequest.RegisterNode);
      Duration timeout =
          mayHaveBeenDelivered && isChange ? Controller.REQUEST_TIMEOUT : DISCOVERY_TIMEOUT;
      if (executor.getMonotonicNanos() - startNanos < timeout.toNanos()) {
        executor.schedule(RETRY_DELAY, () -> AsyncSteps.runStep(result, () -> sendTo(hint)));
      } else {
        result.completeExceptionally(
            ErrorType.UNAVAILABLE.createException(
                "no controller completed the request: %s",
                controllerError == null ? reason : controllerError.getMessage()));
      }
    }
  }
}
