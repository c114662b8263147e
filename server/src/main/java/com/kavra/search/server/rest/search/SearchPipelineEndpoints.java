package com.kavra.search.server.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.StoredPipeline;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores, lists and deletes search pipelines. */
public record SearchPipelineEndpoints(ClusterMapSource mapSource, ClusterAdmin admin) {
  private static final String ROOT = "/_search/pipeline";
  private static final String PATH = ROOT + "/{id}";

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    router.register(
        createRoute(Role.ADMIN, "PUT", PATH).withBody(), timeouts.limitHandler(this::putPipeline));
    router.register(
        createRoute(Role.ADMIN, "DELETE", PATH), timeouts.limitHandler(this::deletePipelines));
    router.register(
        createRoute(Role.SEARCH, "GET", ROOT, PATH), timeouts.limitHandler(this::getPipelines));
  }

  private static Route createRoute(Role role, String methods, String... paths) {
    return Route.of(role, methods, paths).withParameters(Parameters.CONTROLLER_TIMEOUTS);
  }

  private CompletableFuture<RestResponse> putPipeline(RestRequest request) {
    return admin
        .withTimeout(TimeoutEnforcer.getTimeout(request))
        .putSearchPipeline(
            StoredPipeline.parse(request.getPathVariable("id"), request.getRequiredBody()))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> deletePipelines(RestRequest request) {
    return admin
        .withTimeout(TimeoutEnforcer.getTimeout(request))
        .deleteSearchPipelines(request.getPathVariable("id"))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> getPipelines(RestRequest request) {
    String names = request.findPathVariable("id");
    List<String> patterns = Splitter.on(',').splitToList(requireNonNullElse(names, "*"));
    return request.applyInPart(
        mapSource.confirmLatestMap(),
        map -> {
          List<StoredPipeline> pipelines =
              map.getSearchPipelines().values().stream()
                  .filter(
                      each ->
                          Iterables.any(
                              patterns, pattern -> NamePatterns.matches(pattern, each.name())))
                  .toList();
          return RestResponse.ofJson(
                  pipelines.isEmpty() && names != null ? 404 : 200,
                  json -> {
                    json.writeStartObject();
                    pipelines.forEach(
                        each ->
                            RawJson.writeValue(
                                json.writeName(each.name()), each.json().getBytes(UTF_8)));
                    json.writeEndObject();
                  })
              .asSlow();
        });
  }
}
