package com.kavra.search.cluster.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.NodeEnvironment;
import com.kavra.search.cluster.search.query.SearchSample;
import com.kavra.search.cluster.shard.ShardReplica;
import com.kavra.search.cluster.shard.ShardService;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.transport.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Supplies the searches and the replicas with which this node warms up. Thread-safe. */
public final class WarmUpSource {

  private static final int MAX_SAMPLED_PEERS = 2;

  /** Enough to tell which peer is the busiest. */
  private static final int PROBE_SAMPLE_SIZE = 64;

  /** Asks for {@link #isLoading}. Sent from feature version 6. */
  private static final MessageType<Boolean, Boolean> IS_LOADING =
      MessageType.ofRecords("node.is_loading", Boolean.class, Boolean.class);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final NodeEnvironment environment;
  private final ClusterMapSource mapSource;
  private final ShardService shardService;
  private final SearchService searchService;
  private final BulkLoadDetector loadDetector;

  WarmUpSource(
      NodeEnvironment environment,
      ClusterMapSource mapSource,
      ShardService shardService,
      SearchService searchService) {
    this.environment = environment;
    this.mapSource = mapSource;
    this.shardService = shardService;
    this.searchService = searchService;
    loadDetector =
        new BulkLoadDetector(
            this::countDocuments,
            this::hasPendingMerges,
            environment.executor()::getMonotonicNanos);
    environment
        .transport()
        .register(
            IS_LOADING,
            (_, _) -> CompletableFuture.supplyAsync(this::isLoading, environment.executor()));
  }

  /** Returns whether this node applies a bulk load, or has yet to finish the merges of one. */
  public boolean isLoading() {
    return loadDetector.isLoading();
  }

  /** Returns whether {@link #isLoading} holds on any node that answers. */
  public CompletableFuture<Boolean> isAnyNodeLoading() {
    ClusterMap map = mapSource.getMap();
    if (!map.getFeatureVersion().isAtLeast(FeatureVersion.V6)) {
      return completedFuture(isLoading());
    }
    List<NodeInfo> nodes = map.getNodes().stream().filter(NodeInfo::reachable).toList();
    return environment
        .askNodes(nodes, IS_LOADING, true, REQUEST_TIMEOUT)
        .thenApply(answers -> answers.containsValue(true));
  }

  /**
   * Returns recent searches of the busiest of a few nodes that share a shard with this one. A node
   * without a replica asks the voters of any shard.
   */
  public CompletableFuture<SearchSample> fetchPeerSample(int maxCount) {
    // On the control executor, so that the node has started and knows its peers' addresses.
    return environment.executor().submit(() -> fetchBusiestSample(maxCount));
  }

  private CompletableFuture<SearchSample> fetchBusiestSample(int maxCount) {
    List<NodeId> peers =
        Stream.concat(
                selectPeers(ShardInfo::getVoters),
                selectPeers(shard -> shard.membership().searchReplicas().serving()))
            .toList();
    List<CompletableFuture<SearchSample>> samples =
        peers.stream()
            .map(
                peer ->
                    searchService
                        .getReplay()
                        .fetchSample(peer, Math.min(maxCount, PROBE_SAMPLE_SIZE)))
            .toList();
    return CompletableFuture.allOf(samples.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ ->
                IntStream.range(0, peers.size())
                    .boxed()
                    .max(Comparator.comparingDouble(i -> samples.get(i).join().searchesPerSecond()))
                    .map(
                        i ->
                            samples.get(i).join().searches().size() < PROBE_SAMPLE_SIZE
                                ? samples.get(i)
                                : searchService.getReplay().fetchSample(peers.get(i), maxCount))
                    .orElse(completedFuture(SearchSample.EMPTY)));
  }

  /** Runs {@code sample} on the replicas of this node, and on no other. */
  public CompletableFuture<Void> replayLocally(SearchSample sample) {
    return CompletableFuture.allOf(
        streamHostedShards()
            .map(shard -> searchService.getReplay().replayLocally(sample, shard))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns whether this node would run its own searches without any other node. */
  public boolean hostsEveryShard() {
    return streamHostedShards().count() == mapSource.getMap().getShards().size();
  }

  /** Returns whether the cluster has shards, and this node is to host none of them. */
  public boolean isSpare() {
    return !mapSource.getMap().getShards().isEmpty() && streamHostedShards().findAny().isEmpty();
  }

  /** Counts the reachable nodes that are to host no replica. */
  public long countSpareNodes() {
    ClusterMap map = mapSource.getMap();
    return map.getNodes().stream()
        .filter(NodeInfo::reachable)
        .filter(
            node ->
                map.getShards().stream()
                    .noneMatch(shard -> shard.membership().isHostedBy(node.id())))
        .count();
  }

  private boolean hasPendingMerges() {
    return shardService.getReplicas().stream()
        .anyMatch(replica -> replica.getReport().engine().pendingMergeCount() > 0);
  }

  private long countDocuments() {
    return shardService.getReplicas().stream()
        .mapToLong(replica -> replica.getReport().documentCount())
        .sum();
  }

  public boolean isCopyingCheckpoint() {
    return shardService.getReplicas().stream()
        .anyMatch(replica -> replica.getGroup().isCopyingCheckpoint());
  }

  public boolean hostsSearchReplica() {
    return streamHostedShards()
        .anyMatch(
            shard ->
                shard.membership().searchReplicas().hosts().contains(environment.getLocalNodeId()));
  }

  /** Returns whether this node has lost its disk, and its former replicas are being replaced. */
  public boolean isReplacingFormerMember() {
    return listIdentities(mapSource.getMap()).size() > 1;
  }

  /**
   * Returns an index with text, of which this node has a replica with at least {@code
   * minDocumentCount}.
   */
  public Optional<IndexMetadata> findLargeIndex(long minDocumentCount) {
    ClusterMap map = mapSource.getMap();
    return shardService.getReplicas().stream()
        .filter(replica -> replica.getReport().documentCount() >= minDocumentCount)
        .map(replica -> map.findShard(replica.getShardId()))
        .filter(Objects::nonNull)
        .map(shard -> map.getIndex(shard.indexId()))
        .filter(IndexMetadata::open)
        .filter(
            index ->
                index.schema().mapping().getVisibleFields().stream()
                    .anyMatch(field -> field.type() == FieldType.TEXT))
        .findFirst();
  }

  /**
   * Returns whether this node would serve its own searches from each replica that it is to host.
   */
  public boolean areReplicasServing() {
    return !isReplacingFormerMember()
        && streamHostedShards()
            .allMatch(
                shard -> {
                  ShardReplica replica = shardService.findReplica(shard.id());
                  return replica != null
                      && replica.getGroup().getStatus().isRecovered()
                      && shard.getServingReplicas().contains(environment.getLocalNodeId());
                });
  }

  private Stream<NodeId> selectPeers(Function<ShardInfo, List<NodeId>> getHosts) {
    ClusterMap map = mapSource.getMap();
    List<NodeId> identities = listIdentities(map);
    List<ShardInfo> hostedShards =
        map.getShards().stream()
            .filter(shard -> identities.stream().anyMatch(shard.membership()::isHostedBy))
            .toList();
    List<NodeId> peers =
        (hostedShards.isEmpty() ? map.getShards() : hostedShards)
            .stream()
                .flatMap(shard -> getHosts.apply(shard).stream())
                .filter(node -> !identities.contains(node) && map.isReachable(node))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
    // Many nodes may warm up at once, and must not all ask the same peers.
    Collections.rotate(peers, environment.getLocalNodeId().hashCode());
    return peers.stream().limit(MAX_SAMPLED_PEERS);
  }

  /** Returns the id of this node and of the former members with its name. */
  private List<NodeId> listIdentities(ClusterMap map) {
    String name = map.getNodeName(environment.getLocalNodeId());
    return map.getNodes().stream()
        .filter(node -> node.name().equals(name))
        .map(NodeInfo::id)
        .toList();
  }

  private Stream<ShardInfo> streamHostedShards() {
    return mapSource.getMap().getShards().stream()
        .filter(shard -> shard.membership().isHostedBy(environment.getLocalNodeId()));
  }
}
