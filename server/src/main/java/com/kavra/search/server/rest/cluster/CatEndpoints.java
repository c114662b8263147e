package com.kavra.search.server.rest.cluster;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.cluster.ClusterStatus.ShardStatus;
import com.kavra.search.cluster.NodeRelease;
import com.kavra.search.cluster.UpgradeStatus;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.cluster.AliasOptions;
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
import com.kavra.search.server.rest.common.AliasSelector;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The tables under {@code _cat}. */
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

  private record AliasRow(String alias, String indexName, AliasOptions options) {}

  private record HealthRow(Instant time, JsonNode report) {}

  private static final List<Column<AliasRow>> ALIAS_COLUMNS =
      List.of(
          new Column<>("alias", AliasRow::alias),
          new Column<>("index", AliasRow::indexName),
          new Column<>("filter", row -> row.options().filter() == null ? "-" : "*"),
          new Column<>("routing.index", _ -> "-"),
          new Column<>("routing.search", _ -> "-"),
          new Column<>(
              "is_write_index", row -> Objects.toString(row.options().isWriteIndex(), "-")));

  private static final List<Column<HealthRow>> TIME_COLUMNS =
      List.of(
          new Column<>("epoch", row -> row.time().getEpochSecond()),
          new Column<>("timestamp", row -> "%tT".formatted(row.time().atZone(ZoneOffset.UTC))));

  private static final List<Column<HealthRow>> HEALTH_COLUMNS =
      List.of(
          createHealthColumn("cluster", "cluster_name"),
          createHealthColumn("status", "status"),
          createHealthColumn("node.total", "number_of_nodes"),
          createHealthColumn("node.data", "number_of_data_nodes"),
          createHealthColumn("discovered_cluster_manager", "discovered_cluster_manager"),
          createHealthColumn("shards", "active_shards"),
          createHealthColumn("pri", "active_primary_shards"),
          createHealthColumn("relo", "relocating_shards"),
          createHealthColumn("init", "initializing_shards"),
          createHealthColumn("unassign", "unassigned_shards"),
          createHealthColumn("pending_tasks", "number_of_pending_tasks"),
          new Column<>("max_task_wait_time", _ -> "-"),
          new Column<>(
              "active_shards_percent",
              row ->
                  String.format(
                      Locale.ROOT,
                      "%.1f%%",
                      row.report().path("active_shards_percent_as_number").asDouble())));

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
    router.register(createRoute("/_cat/nodes").withParameters("full_id"), this::listNodes);
    router.register(
        createRoute("/_cat/indices", "/_cat/indices/{index}")
            .withParameters("expand_wildcards", "health", "pri", "include_unloaded_segments"),
        this::listIndices);
    router.register(createRoute("/_cat/shards", "/_cat/shards/{index}"), this::listReplicas);
    router.register(
        createRoute("/_cat/aliases", "/_cat/aliases/{name}").withParameters("expand_wildcards"),
        this::listAliases);
    router.register(createRoute("/_cat/health").withParameters("ts"), this::reportHealth);
  }

  private static Column<HealthRow> createHealthColumn(String name, String reportKey) {
    return new Column<>(name, row -> row.report().path(reportKey).asString());
  }

  private CompletableFuture<RestResponse> reportHealth(RestRequest request) {
    List<Column<HealthRow>> columns =
        new ArrayList<>(request.getBoolean("ts", true) ? TIME_COLUMNS : List.of());
    columns.addAll(HEALTH_COLUMNS);
    return renderTable(
        request,
        new CatTable<>(request, columns),
        (status, map) -> {
          var report =
              new HealthReport(
                  status,
                  map,
                  IndexSelector.of(request).resolve(map),
                  /* isIndexMissing= */ false,
                  /* coversCluster= */ true);
          return List.of(new HealthRow(Instant.now(), report.toJson()));
        });
  }

  private CompletableFuture<RestResponse> listAliases(RestRequest request) {
    CatTable<AliasRow> table = new CatTable<>(request, ALIAS_COLUMNS);
    AliasSelector aliases = AliasSelector.of(request);
    return request.applyInPart(
        IndexSelector.of(request).fetchIndices(request, mapSource),
        indices ->
            table.render(
                indices.stream()
                    .flatMap(
                        index ->
                            aliases.selectAliases(index).stream()
                                .map(
                                    alias ->
                                        new AliasRow(
                                            alias, index.name(), index.getAliasOptions(alias))))
                    .toList()));
  }

  private static Route createRoute(String... paths) {
    return Route.of(Role.SEARCH, "GET", paths)
        .withParameters(CatTable.PARAMETERS)
        .withParameters("local", "time", "cluster_manager_timeout", "master_timeout");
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
    Parameters.checkChoice(request, "health", "green", "yellow", "red");
    String health = request.findParameter("health");
    CatTable<IndexRow> table = new CatTable<>(request, INDEX_COLUMNS);
    return request
        .applyInPart(
            admin.fetchStatus(),
            status -> {
              List<IndexMetadata> indices =
                  selector.resolve(mapSource.getMap()).stream()
                      .filter(
                          index ->
                              health == null
                                  || health.equals(
                                      HealthReport.formatHealth(status.getIndexHealth(index.id()))))
                      .toList();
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
