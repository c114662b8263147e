package com.kavra.search.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.GroupMembership;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.ReplicatedGroup;
import com.kavra.search.scheduler.SerialExecutor;
import com.kavra.search.transport.Lane;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.Transport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves this node's map to others and fetches theirs, so that maps spread without the controller
 * (I1). Public methods are thread-safe; the state is confined to the control executor.
 */
public final class MapExchange implements ClusterMapSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapExchange.class);
  private static final MessageType<FetchRequest, FetchResponse> FETCH_MAP =
      MessageType.ofRecords("map.fetch", FetchRequest.class, FetchResponse.class);
  private static final MessageType<Long, Download> DOWNLOAD_MAP =
      new MessageType<>(
          "map.download", Lane.BULK, Codec.ofRecord(Long.class), Codec.ofRecord(Download.class));

  /** A fetch goes to several nodes and has a short timeout, so it leaves more to a download. */
  private static final int MAX_FETCH_BYTES = 64 << 10;

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final int MIN_DOWNLOAD_TIMEOUT_SECONDS = 2;
  private static final int MAX_DOWNLOAD_TIMEOUT_SECONDS = 64;
  private static final Duration HEDGE_DELAY = Duration.ofMillis(100);
  private static final Duration SPACING_PER_NODE = Duration.ofMillis(1);
  private static final int MAX_NODES_WITHOUT_SPACING = 12;
  private static final int RANDOM_PEER_COUNT = 3;

  private final NodeEnvironment environment;
  private final SerialExecutor executor;
  private final LocalClusterMap localMap;
  private final MetadataReplica metadataReplica;
  private final SeedCheck seedCheck;
  private final CoalescedOperation<Boolean> refresh;
  private final CoalescedOperation<Void> download;

  /** The peer that last reported updates past {@link #MAX_FETCH_BYTES}. */
  private @Nullable NodeId downloadSource;

  /** Doubles after each failure, since the size and the bandwidth are unknown. */
  private int downloadTimeoutSeconds = MIN_DOWNLOAD_TIMEOUT_SECONDS;

  /** {@code confirm} asks a metadata replica to pass a read barrier before it answers. */
  record FetchRequest(long knownVersion, boolean confirm) {}

  /** {@code updates} is empty if those up to {@code version} must be downloaded. */
  record FetchResponse(List<MapUpdate> updates, long version, boolean confirmed) {}

  record Download(List<MapUpdate> updates) {}

  public MapExchange(
      NodeEnvironment environment,
      LocalClusterMap localMap,
      MetadataReplica metadataReplica,
      SeedCheck seedCheck) {
    this.seedCheck = seedCheck;
    this.environment = environment;
    this.executor = environment.executor();
    this.localMap = localMap;
    this.metadataReplica = metadataReplica;
    refresh =
        new CoalescedOperation<>(
            executor, () -> computeSpacing(getMap()), () -> new Refresh().start());
    environment
        .transport()
        .register(FETCH_MAP, (_, request) -> executor.submit(() -> handleFetch(request)));
    download = new CoalescedOperation<>(executor, this::downloadUpdates);
    environment
        .transport()
        .register(
            DOWNLOAD_MAP,
            (_, version) ->
                CompletableFuture.supplyAsync(
                    () -> new Download(localMap.getUpdatesSince(version)), executor));
  }

  @Override
  public ClusterMap getMap() {
    return localMap.getMap();
  }

  @Override
  public CompletableFuture<ClusterMap> refreshMap() {
    return executor.submit(refresh::requestRun).thenApply(_ -> getMap());
  }

  @Override
  public CompletableFuture<ClusterMap> confirmLatestMap() {
    return seedCheck.awaitPassed().thenCompose(_ -> confirmWithMetadataGroup());
  }

  private CompletableFuture<ClusterMap> confirmWithMetadataGroup() {
    ReplicatedGroup<Boolean> group = metadataReplica.findGroup();
    if (group == null) {
      return confirmByRefresh();
    }
    // The replica publishes to the local map before its barrier passes, so no fetch is needed.
    return group
        .awaitReadBarrier()
        .thenApply(_ -> getMap())
        .exceptionallyCompose(_ -> confirmByRefresh());
  }

  private CompletableFuture<ClusterMap> confirmByRefresh() {
    return executor
        .submit(refresh::requestRun)
        .thenApply(
            confirmed -> {
              if (!confirmed) {
                throw ErrorType.UNAVAILABLE.createException(
                    getMap().getVersion() == 0
                        ? "this node has not joined a cluster yet"
                        : "this node cannot reach a majority of the metadata group");
              }
              return getMap();
            });
  }

  @Override
  public CompletableFuture<ClusterMap> awaitNewerMap(long version, Duration timeout) {
    return executor.submit(() -> localMap.awaitMap(map -> map.getVersion() > version, timeout));
  }

  @Override
  public void addListener(Consumer<ClusterMap> listener) {
    localMap.addListener(listener);
  }

  /** Returns the map of the node at {@code address}, for a process that is no cluster member. */
  public static CompletableFuture<ClusterMap> downloadMap(
      Transport transport, InetSocketAddress address, Duration timeout) {
    return transport
        .sendToAddress(address, DOWNLOAD_MAP, 0L, timeout)
        .thenApply(
            download -> {
              ClusterMap map = ClusterMap.EMPTY;
              for (MapUpdate update : download.updates()) {
                map = map.apply(update);
              }
              return map;
            });
  }

  /** Applies whatever {@code peer} has beyond this node's map. Never fails. */
  public CompletableFuture<Void> fetchFromPeer(NodeId peer) {
    return fetchUpdates(peer, false).thenAccept(_ -> {});
  }

  /**
   * Returns the least time between two exchanges of the controller with one node. It grows with the
   * cluster, which bounds the controller's total message rate.
   */
  public static Duration computeSpacing(ClusterMap map) {
    return SPACING_PER_NODE.multipliedBy(
        Math.max(0, map.getNodes().size() - MAX_NODES_WITHOUT_SPACING));
  }

  /** Returns whether the response was confirmed, after applying it. Never fails. */
  private CompletableFuture<Boolean> fetchUpdates(NodeId node, boolean confirm) {
    return completedFuture(new FetchRequest(getMap().getVersion(), confirm))
        .thenCompose(
            request -> environment.transport().send(node, FETCH_MAP, request, FETCH_TIMEOUT))
        .handleAsync(
            (response, failure) ->
                failure == null ? applyResponse(node, response) : completedFuture(false),
            executor)
        .thenCompose(confirmed -> confirmed)
        .exceptionally(
            failure -> {
              LOGGER.error("Cannot apply the cluster map of node {}", node, failure);
              return false;
            });
  }

  private CompletableFuture<Boolean> applyResponse(NodeId node, FetchResponse response) {
    localMap.applyUpdates(response.updates());
    if (getMap().getVersion() < response.version()) {
      downloadSource = node;
      download.requestRun();
    }
    return localMap
        .awaitMap(map -> map.getVersion() >= response.version(), FETCH_TIMEOUT)
        .thenApply(map -> response.confirmed() && map.getVersion() >= response.version());
  }

  private CompletableFuture<Void> downloadUpdates() {
    return environment
        .transport()
        .send(
            requireNonNull(downloadSource),
            DOWNLOAD_MAP,
            getMap().getVersion(),
            Duration.ofSeconds(downloadTimeoutSeconds))
        .handleAsync(
            (response, failure) -> {
              if (failure == null) {
                downloadTimeoutSeconds = MIN_DOWNLOAD_TIMEOUT_SECONDS;
                localMap.applyUpdates(response.updates());
              } else {
                downloadTimeoutSeconds =
                    Math.min(2 * downloadTimeoutSeconds, MAX_DOWNLOAD_TIMEOUT_SECONDS);
              }
              return null;
            },
            executor);
  }

  private CompletableFuture<FetchResponse> handleFetch(FetchRequest request) {
    ReplicatedGroup<Boolean> group = metadataReplica.findGroup();
    CompletableFuture<Boolean> confirmation =
        request.confirm() && group != null
            ? group.awaitReadBarrier().handle((_, failure) -> failure == null)
            : completedFuture(false);
    return confirmation.thenApplyAsync(
        confirmed ->
            new FetchResponse(
                localMap
                    .findRecentUpdates(request.knownVersion(), MAX_FETCH_BYTES)
                    .orElse(List.of()),
                getMap().getVersion(),
                confirmed),
        executor);
  }

  /** One refresh. It asks one metadata voter, then the others and a few peers if that is slow. */
  private final class Refresh {
    private final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    private final Set<NodeId> askedNodes = new HashSet<>();
    private int pendingCount;

    CompletableFuture<Boolean> start() {
      GroupMembership metadataGroup = getMap().getMetadataGroup();
      NodeId localNodeId = environment.getLocalNodeId();
      NodeId firstChoice =
          metadataGroup.voters().contains(localNodeId) ? localNodeId : metadataGroup.leader();
      if (firstChoice != null) {
        askNode(firstChoice);
      }
      executor.schedule(HEDGE_DELAY, this::askOtherNodes);
      return confirmation;
    }

    private void askOtherNodes() {
      if (confirmation.isDone()) {
        return;
      }
      pendingCount++;
      askMetadataHosts();
      List<NodeInfo> nodes = List.copyOf(getMap().getNodes());
      for (int i = 0; i < Math.min(RANDOM_PEER_COUNT, nodes.size()); i++) {
        askNode(nodes.get(environment.random().nextInt(nodes.size())).id());
      }
      finishRequest();
    }

    private void askMetadataHosts() {
      getMap().getMetadataGroup().getHosts().forEach(host -> askNode(host));
    }

    private void askNode(NodeId node) {
      if (askedNodes.add(node)) {
        pendingCount++;
        fetchUpdates(node, true)
            .thenAccept(
                confirmed -> {
                  if (confirmed) {
                    confirmation.complete(true);
                  } else if (!confirmation.isDone()) {
                    askMetadataHosts();
                  }
                  finishRequest();
                });
      }
    }

    private void finishRequest() {
      if (--pendingCount == 0) {
        confirmation.complete(false);
      }
    }
  }
}
