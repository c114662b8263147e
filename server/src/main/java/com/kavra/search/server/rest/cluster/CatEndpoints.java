package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.ClusterStatus.ShardStatus;
import com.kavra.search.cluster.NodeRelease;
import com.kavra.search.cluster.UpgradeStatus;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.NodeInfo;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.cluster.CatTable.ByteCount;
import com.kavra.search.server.rest.cluster.CatTable.Column;
import com.kavra.search.server.rest.common.IndexSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** {@code _cat/nodes}, {@code _cat/indices} and {@code _cat/shards}. */
public final class CatEndpoints {
  private record NodeRow(
      NodeInfo node,
      boolean isMetadataVoter,
      boolean isController,
      @Nullable NodeRelease release) {}

  private record IndexRow(IndexMetadata index, ClusterStatus status, @Nullable Long documentCount) {
    @Nullable ByteCount sumBytes(ToLongFunction<ShardStatus> value) {
      return documentCount == null ? null : new ByteCount(sumShards(value));
    }

    long sumShards(ToLongFunction<ShardStatus> value) {
      return status.getShards(index.id()).stream().mapToLong(value).sum();
    }
  }

  /** One replica; {@code node} is null for one that the settings ask for but no node hosts. */
  private record ReplicaRow(IndexMetadata index, ShardStatus shard, @Nullable NodeInfo node) {
    boolean isReported() {
      return node != null && shard.isReported();
    }

    boolean isLeader() {
      return node != null && node.id().equals(shard.leader());
    }

    String getState() {
      if (node == null || !node.reachable()) {
        return "UNASSIGNED";
      }
      return shard.activeReplicas().contains(node.id()) ? "STARTED" : "INITIALIZING";
    }
  }

  private static final List<Column<NodeRow>> NODE_COLUMNS =
      List.of(
          new Column<>("id", row -> row.node().id()),
          new Column<>("ip", row -> row.node().host()),
          new Column<>("http_address", row -> row.node().host() + ":" + row.node().httpPort()),
          new Column<>("zone", row -> row.node().zone()),
          new Column<>("state", row -> row.node().state().name().toLowerCase(Locale.ROOT)),
          new Column<>("node.role", row -> row.isMetadataVoter() ? "dm" : "d"),
          new Column<>("cluster_manager", row -> row.isController() ? "*" : "-"),
          new Column<>("name", row -> row.node().name()),
          new Column<>("release", row -> row.release() == null ? null : row.release().name()));

  private static final List<Column<IndexRow>> INDEX_COLUMNS =
      List.of(
          new Column<>(
              "health",
              row -> HealthReport.formatHealth(row.status().getIndexHealth(row.index().id()))),
          new Column<>("status", _ -> "open"),
          new Column<>("index", row -> row.index().name()),
          new Column<>("uuid", row -> row.index().id()),
          new Column<>("pri", row -> row.sumShards(_ -> 1)),
          new Column<>("rep", row -> row.index().getCopyCount() - 1),
          new Column<>("docs.count", IndexRow::documentCount),
          new Column<>(
              "store.size",
              row -> row.sumBytes(shard -> shard.sizeBytes() * shard.activeReplicas().size())),
          new Column<>("pri.store.size", row -> row.sumBytes(ShardStatus::sizeBytes)));

  private static final List<Column<ReplicaRow>> REPLICA_COLUMNS =
      List.of(
          new Column<>("index", row -> row.index().name()),
          new Column<>("shard", row -> row.shard().id().value()),
          new Column<>("prirep", row -> row.isLeader() ? "p" : "r"),
          new Column<>("state", ReplicaRow::getState),
          new Column<>("docs", row -> row.isReported() ? row.shard().documentCount() : null),
          new Column<>(
              "store", row -> row.isReported() ? new ByteCount(row.shard().sizeBytes()) : null),
          new Column<>("ip", row -> row.node() == null ? null : row.node().host()),
          new Column<>("node", row -> row.node() == null ? null : row.node().name()));

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;
  private final DocumentCounter counter;

  public CatEndpoints(ClusterMapSource mapSource, ClusterAdmin admin, DocumentCounter counter) {
    this.mapSource = mapSource;
    this.admin = admin;
    this.counter = counter;
  }

  public void register(Router router) {
    router.register(createRoute("/_cat/nodes"), this::listNodes);
    router.register(createRoute("/_cat/indices", "/_cat/indices/{index}"), this::listIndices);
    router.register(createRoute("/_cat/shards", "/_cat/shards/{index}"), this::listReplicas);
  }

  private static Route createRoute(String... paths) {
    return Route.of(Role.SEARCH, "GET", paths).withParameters(CatTable.PARAMETERS);
  }

  private CompletableFuture<RestResponse> listNodes(RestRequest request) {
    CatTable<NodeRow> table = new CatTable<>(request, NODE_COLUMNS);
    return admin.fetchUpgradeStatus().thenCompose(upgrade -> renderNodes(request, table, upgrade));
  }

  private CompletableFuture<RestResponse> renderNodes(
      RestRequest request, CatTable<NodeRow> table, UpgradeStatus upgrade) {
    return renderTable(
        request,
        table,
        (status, map) ->
            HealthReport.getLiveNodes(map).stream()
                .map(
                    node ->
                        new NodeRow(
                            node,
                            map.getMetadataGroup().voters().contains(node.id()),
                            node.id().equals(status.controller()),
                            upgrade.releases().get(node.id())))
                .toList());
  }

  private CompletableFuture<RestResponse> listIndices(RestRequest request) {
    IndexSelector selector = IndexSelector.of(request);
    CatTable<IndexRow> table = new CatTable<>(request, INDEX_COLUMNS);
    return request
        .applyInPart(
            admin.fetchStatus(),
            status -> {
              List<IndexMetadata> indices = selector.resolve(mapSource.getMap());
              return counter
                  .countDocuments(request, status, indices)
                  .thenApply(
                      counts ->
                          table.render(
                              indices.stream()
                                  .map(index -> new IndexRow(index, status, counts.get(index.id())))
                                  .toList()));
            })
        .thenCompose(Function.identity());
  }

  private CompletableFuture<RestResponse> listReplicas(RestRequest request) {
    IndexSelector selector = IndexSelector.of(request);
    return renderTable(
        request,
        new CatTable<>(request, REPLICA_COLUMNS),
        (status, map) -> {
          List<ReplicaRow> rows = new ArrayList<>();
          for (IndexMetadata index : selector.resolve(map)) {
            status.getShards(index.id()).forEach(shard -> addReplicas(rows, map, index, shard));
          }
          return rows;
        });
  }

  private static void addReplicas(
      List<ReplicaRow> rows, ClusterMap map, IndexMetadata index, ShardStatus shard) {
    ShardInfo info = map.findShard(shard.id());
    List<NodeId> hosts = info == null ? List.of() : info.membership().getHosts();
    for (int copy = 0; copy < Math.max(hosts.size(), shard.expectedReplicaCount()); copy++) {
      rows.add(
          new ReplicaRow(index, shard, copy < hosts.size() ? map.findNode(hosts.get(copy)) : null));
    }
  }

  private <R> CompletableFuture<RestResponse> renderTable(
      RestRequest request,
      CatTable<R> table,
      BiFunction<ClusterStatus, ClusterMap, List<R>> rowSource) {
    return request.applyInPart(
        admin.fetchStatus(), status -> table.render(rowSource.apply(status, mapSource.getMap())));
  }
}
