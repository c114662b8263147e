package com.kavra.search.cluster.search.pointintime;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.kavra.search.cluster.search.IndexTarget;
import com.kavra.search.cluster.search.SearchEnvironment;
import com.kavra.search.cluster.search.fanout.ReadDispatcher;
import com.kavra.search.cluster.search.fanout.ReadPlan;
import com.kavra.search.cluster.search.fanout.ReadScope;
import com.kavra.search.cluster.search.pointintime.PointInTimeMessages.Close;
import com.kavra.search.cluster.search.pointintime.PointInTimeMessages.PinnedRead;
import com.kavra.search.cluster.search.pointintime.PointInTimeMessages.Retain;
import com.kavra.search.cluster.search.pointintime.PointInTimeMessages.Summaries;
import com.kavra.search.cluster.search.protocol.ReadMessages;
import com.kavra.search.cluster.search.serving.ActiveRead;
import com.kavra.search.cluster.search.serving.Futures;
import com.kavra.search.cluster.search.serving.ReadServer;
import com.kavra.search.cluster.search.serving.ViewSource;
import com.kavra.search.engine.search.ResumableTask;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.search.PointInTimeId;
import com.kavra.search.model.search.PointInTimeReference;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates, resolves, lists and deletes points in time for the whole cluster, and holds this node's
 * parts of them. Nothing is stored or replicated. See journal/point-in-time.md. Thread-safe.
 */
public final class PointInTimeService {
  private static final Duration MESSAGE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(250);

  /** Lets a renewal be late by three intervals, whatever the keep-alive. */
  private static final long RENEWAL_DELAY_MILLIS = 4 * RENEWAL_INTERVAL.toMillis();

  private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 512;

  /** For the mappings and analyzers that only the cache may keep. */
  private static final long MAX_REPLACED_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private record CachedDefinition(PointInTimeDefinition definition, int encodedBytes) {}

  private final SearchEnvironment environment;
  private final ReadDispatcher dispatcher;
  private final PointInTimeStore store;
  private final Cache<PointInTimeId, CachedDefinition> definitions =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHE_BYTES)
          .<PointInTimeId, CachedDefinition>weigher((_, cached) -> cached.encodedBytes)
          .build();

  /** Creates the service and registers its message handlers. */
  public PointInTimeService(
      SearchEnvironment environment, ReadDispatcher dispatcher, ReadServer server) {
    this.environment = environment;
    this.dispatcher = dispatcher;
    store = new PointInTimeStore(environment);
    environment.mapSource().addListener(this::evictReplacedDefinitions);
    Transport transport = environment.transport();
    server.register(PointInTimeMessages.PIN, (read, _) -> completedFuture(pinRead(read)));
    transport.register(
        PointInTimeMessages.RETAIN,
        (sender, request) ->
            server.continuePinnedRead(
                sender,
                request.pinRequestId(),
                ActiveRead.class,
                read -> retainRead(read, request)));
    transport.register(
        PointInTimeMessages.DESCRIBE,
        (_, reference) -> completedFuture(store.getDefinition(reference)));
    transport.register(
        PointInTimeMessages.LIST, (_, _) -> completedFuture(new Summaries(store.listSummaries())));
    transport.register(
        PointInTimeMessages.RENEW,
        (_, request) -> {
          store.restartKeepAlive(request);
          return completedFuture(true);
        });
    transport.register(PointInTimeMessages.CLOSE, (_, request) -> closeParts(request));
  }

  public PointInTimeUsage getUsage() {
    return store.getUsage();
  }

  public ViewSource getViewSource() {
    return store;
  }

  /** Creates a point in time that has every write that was acknowledged before this call. */
  public CompletableFuture<PointInTimeSummary> createPointInTime(
      IndexTarget target, long keepAliveMillis, @Nullable String keyName) {
    return dispatcher.runRead(
        ReadMessages.DEFAULT_TIMEOUT,
        new PointInTimeCreation(
            target,
            keepAliveMillis,
            keyName,
            environment,
            id -> broadcastClose(new Close(List.of(id), null))));
  }

  /**
   * Returns the points in time of which a responding node holds a part, oldest first. Fails with a
   * 503 unless every node that is reachable in the latest map responds.
   */
  public CompletableFuture<List<PointInTimeSummary>> listPointsInTime() {
    return environment
        .mapSource()
        .confirmLatestMap()
        .thenCompose(
            map -> {
              map.checkJoined();
              return Futures.collectAll(map.getNodes().stream().map(this::fetchSummaries).toList());
            })
        .thenApply(
            replies -> {
              Map<PointInTimeId, PointInTimeSummary> summaries = new LinkedHashMap<>();
              replies.forEach(
                  reply ->
                      reply.summaries().forEach(summary -> summaries.put(summary.id(), summary)));
              return summaries.values().stream()
                  .sorted(Comparator.comparingLong(PointInTimeSummary::creationEpochMillis))
                  .toList();
            });
  }

  private CompletableFuture<Summaries> fetchSummaries(NodeInfo node) {
    return sendMessage(node.id(), PointInTimeMessages.LIST, true)
        .exceptionally(
            failure -> {
              if (node.reachable()) {
                throw new KavraException(
                    ErrorType.UNAVAILABLE,
                    "node [%s] did not list its points in time".formatted(node.name()),
                    failure);
              }
              return new Summaries(List.of());
            });
  }

  /**
   * Deletes {@code ids}, and returns for each whether its home node has confirmed that. Every
   * search visits that node, so no later one succeeds.
   */
  public CompletableFuture<List<Boolean>> deletePointsInTime(List<PointInTimeId> ids) {
    dispatcher.getMap().checkJoined();
    Map<NodeId, CompletableFuture<Boolean>> confirmations = broadcastClose(new Close(ids, null));
    return Futures.collectAll(
        ids.stream()
            .map(id -> confirmations.getOrDefault(id.homeNode(), completedFuture(false)))
            .toList());
  }

  /**
   * Completes in {@code scope} with the definition, or with a 404 if the point in time has ended.
   */
  public CompletableFuture<PointInTimeDefinition> resolveDefinition(
      ReadScope scope, ClusterMap map, PointInTimeReference reference) {
    map.checkJoined();
    PointInTimeId id = reference.id();
    CachedDefinition cached = definitions.getIfPresent(id);
    CompletableFuture<PointInTimeDefinition> pending =
        cached != null
            ? completedFuture(cached.definition)
            : checkNotLost(
                    scope,
                    map,
                    id,
                    latest -> PointInTimeDefinition.findLossReason(latest, id.homeNode()))
                .thenCompose(_ -> fetchDefinition(scope, reference));
    return pending.thenCompose(
        definition ->
            checkNotLost(scope, map, id, definition::findLossReason).thenApply(_ -> definition));
  }

  /**
   * Keeps the parts of {@code reference} from expiring while {@code search} waits or runs, and
   * restarts their keep-alive when it ends, whatever its outcome. A node cannot do that by itself,
   * because its share of a search may end long before the others.
   */
  public void renewDuringSearch(PointInTimeReference reference, CompletableFuture<?> search) {

    environment.executor().execute(() -> renewUntilDone(reference, search));
    var _ =
        search.whenCompleteAsync(
            (_, _) -> sendRenewals(reference, /* delayMillis= */ 0), environment.executor());
  }

  private void renewUntilDone(PointInTimeReference reference, CompletableFuture<?> search) {
    if (!search.isDone()) {
      sendRenewals(reference, RENEWAL_DELAY_MILLIS);
      environment.executor().schedule(RENEWAL_INTERVAL, () -> renewUntilDone(reference, search));
    }
  }

  /** Without a cached definition, any node may have a part. */
  private void sendRenewals(PointInTimeReference reference, long delayMillis) {
    CachedDefinition cached = definitions.getIfPresent(reference.id());
    List<NodeId> nodes =
        cached != null
            ? cached.definition.listNodes()
            : dispatcher.getMap().getNodes().stream().map(NodeInfo::id).toList();
    PointInTimeMessages.Renew request = new PointInTimeMessages.Renew(reference, delayMillis);
    for (NodeId node : nodes) {
      var _ = sendMessage(node, PointInTimeMessages.RENEW, request);
    }
  }

  /** Frees the other parts of {@code id} if {@code failure} says that one part has ended. */
  public void recordSearchFailure(PointInTimeId id, Throwable failure) {
    KavraException error = KavraException.from(failure);
    if (error.getType() == ErrorType.SEARCH_CONTEXT_MISSING) {
      broadcastClose(new Close(List.of(id), error.getMessage()));
    }
  }

  static <T> CompletableFuture<T> translateFailure(Throwable failure) {
    return CompletableFuture.failedFuture(
        ReadScope.isRetryable(failure)
            ? new KavraException(
                ErrorType.UNAVAILABLE, ReadPlan.PointInTime.UNAVAILABLE_MESSAGE, failure)
            : failure);
  }

  /** {@code map} may be older than the point in time, so only the latest map proves a loss. */
  private static CompletableFuture<Void> checkNotLost(
      ReadScope scope,
      ClusterMap map,
      PointInTimeId id,
      Function<ClusterMap, @Nullable String> reasonFinder) {
    if (reasonFinder.apply(map) == null) {
      return completedFuture(null);
    }
    return scope
        .confirmLatestMap()
        .thenAccept(
            latestMap -> {
              String reason = reasonFinder.apply(latestMap);
              if (reason != null) {
                throw id.createMissingException(reason);
              }
            });
  }

  private CompletableFuture<PointInTimeDefinition> fetchDefinition(
      ReadScope scope, PointInTimeReference reference) {
    CompletableFuture<byte[]> encoded =
        sendMessage(reference.id().homeNode(), PointInTimeMessages.DESCRIBE, reference)
            .exceptionallyCompose(PointInTimeService::translateFailure);
    return scope.submitTaskAfter(
        encoded,
        ResumableTask.fromStep(
            () -> {
              byte[] bytes = encoded.resultNow();
              scope.reserveTemporarily(bytes.length);
              PointInTimeDefinition definition = PointInTimeDefinition.CODEC.decode(bytes);
              definitions.put(reference.id(), new CachedDefinition(definition, bytes.length));
              evictReplacedDefinitions(environment.mapSource().getMap());
              return definition;
            }));
  }

  /**
   * Returns for each node whether it has confirmed. A node that has not frees its parts when they
   * expire.
   */
  private Map<NodeId, CompletableFuture<Boolean>> broadcastClose(Close request) {
    Map<NodeId, CompletableFuture<Boolean>> confirmations = new HashMap<>();
    for (NodeInfo node : dispatcher.getMap().getNodes()) {
      confirmations.put(
          node.id(),
          sendMessage(node.id(), PointInTimeMessages.CLOSE, request).exceptionally(_ -> false));
    }
    return confirmations;
  }

  private <Q, R> CompletableFuture<R> sendMessage(NodeId node, MessageType<Q, R> type, Q request) {
    return environment.transport().send(node, type, request, MESSAGE_TIMEOUT);
  }

  private static PinnedRead pinRead(ActiveRead read) {
    read.pinSnapshots(ReadMessages.DEFAULT_TIMEOUT, read);
    return new PinnedRead(
        read.getArrivalNanos(),
        read.getViews().stream()
            .mapToLong(view -> view.snapshot().engine().getLiveDocumentCount())
            .sum(),
        read.getViews().stream().map(PointInTimeStore::toTarget).toList());
  }

  private CompletableFuture<Boolean> retainRead(ActiveRead read, Retain request) {
    if (request.executionId() != read.getArrivalNanos()) {
      throw new KavraException(ErrorType.UNAVAILABLE, "the pinned snapshots have been replaced");
    }
    store.retainViews(request, read.getViews());
    return completedFuture(true);
  }

  /** A cached definition keeps its built analyzers, which its encoded size does not show. */
  private void evictReplacedDefinitions(ClusterMap map) {
    if (definitions.asMap().isEmpty()) {
      return;
    }
    ReplacedDefinitions replaced = new ReplacedDefinitions(map);
    definitions
        .asMap()
        .values()
        .removeIf(
            cached -> {
              Map<IndexId, IndexSchema> schemas = new LinkedHashMap<>();
              cached
                  .definition
                  .resolveIndices(map)
                  .forEach(index -> schemas.put(index.id(), index.schema()));
              return schemas.keySet().stream().anyMatch(indexId -> map.findIndex(indexId) == null)
                  || !replaced.tryAddSchemas(schemas, MAX_REPLACED_BYTES);
            });
  }

  private CompletableFuture<Boolean> closeParts(Close request) {
    definitions.invalidateAll(request.ids());
    for (PointInTimeId id : request.ids()) {
      store.closePart(
          id,
          requireNonNullElseGet(
              request.errorMessage(),
              () -> id.createMissingException("it was deleted").getMessage()));
    }
    return completedFuture(true);
  }
}
