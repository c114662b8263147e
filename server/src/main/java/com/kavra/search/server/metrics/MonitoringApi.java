package com.kavra.search.server.metrics;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.util.concurrent.MoreExecutors;
import com.kavra.search.cluster.search.IndexingControl;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** The endpoints that report statistics and readiness, and those that pause and resume indexing. */
public final class MonitoringApi {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  /** {@code acknowledged} is false if any node is in {@code unconfirmedNodes}. */
  record PauseResponse(boolean acknowledged, boolean paused, List<String> unconfirmedNodes) {}

  private MonitoringApi() {}

  public static void register(Router router, StatisticsCollector collector) {
    // The collector asks the file system, which may hang.
    Executor executor =
        MoreExecutors.newSequentialExecutor(
            collector.readiness().node().getEnvironment().fileExecutor());
    router.register(
        Route.of(Role.SEARCH, "GET", "/metrics").asMonitoring(),
        _ -> supplyAsync(() -> renderMetrics(collector), executor));
    router.register(
        Route.of(Role.SEARCH, "GET", "/_kavra/stats").asMonitoring(),
        _ -> supplyAsync(() -> createResponse(collector.collectStatistics()), executor));
    ClusterStatistics cluster =
        new ClusterStatistics(collector.readiness().node().getEnvironment(), collector);
    router.register(
        Route.of(Role.SEARCH, "GET", "/_kavra/cluster/stats").asMonitoring(),
        _ ->
            cluster
                .fetchReport()
                .thenApply(
                    report ->
                        RestResponse.ofJson(200, json -> MAPPER.writeValue(json, report))
                            .asSlow()));
    router.register(
        Route.of(Role.PUBLIC, "GET HEAD OPTIONS", Route.READINESS_PATH).asMonitoring(),
        _ -> renderReadiness(collector.readiness().answerProbe()).toFuture());
    IndexingControl indexing = collector.searches().getIndexingControl();
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/indexing/pause"), _ -> setPaused(indexing, true));
    router.register(
        Route.of(Role.ADMIN, "POST", "/_kavra/indexing/resume"), _ -> setPaused(indexing, false));
  }

  private static CompletableFuture<RestResponse> setPaused(
      IndexingControl indexing, boolean paused) {
    return indexing
        .setPaused(paused)
        .thenApply(nodes -> createResponse(new PauseResponse(nodes.isEmpty(), paused, nodes)));
  }

  private static RestResponse renderMetrics(StatisticsCollector collector) {
    byte[] text =
        PrometheusRenderer.render(
            collector.mapSource().getMap(),
            collector.collectStatistics(),
            collector.collectResourceUsage());
    return RestResponse.ofBytes(200, PrometheusRenderer.CONTENT_TYPE, text);
  }

  private static RestResponse renderReadiness(Readiness.State state) {
    return RestResponse.ofJson(
        state == Readiness.State.READY ? 200 : 503,
        json -> MAPPER.writeValue(json, Map.of("state", state)));
  }

  private static RestResponse createResponse(Object value) {
    return RestResponse.ofValue(MAPPER.valueToTree(value));
  }
}
