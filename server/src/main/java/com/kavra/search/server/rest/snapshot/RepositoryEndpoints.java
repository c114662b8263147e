package com.kavra.search.server.rest.snapshot;

import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.snapshot.RepositoryAdmin;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.RepositoryInfo;
import com.kavra.search.model.cluster.RepositoryType;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/** Registers, lists, verifies and unregisters snapshot repositories. */
public record RepositoryEndpoints(ClusterMapSource mapSource, RepositoryAdmin admin) {
  private static final int MAX_BODY_BYTES = 64 << 10;

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    router.register(
        createRoute(Role.ADMIN, "PUT POST", "/_snapshot/{repository}")
            .withParameters("verify")
            .withBody(),
        timeouts.limitHandler(this::putRepository));
    router.register(
        createRoute(Role.SEARCH, "GET", "/_snapshot", "/_snapshot/{repository}")
            .withParameters("local"),
        timeouts.limitHandler(this::getRepositories));
    router.register(
        createRoute(Role.ADMIN, "DELETE", "/_snapshot/{repository}"),
        timeouts.limitHandler(
            request ->
                createTimedAdmin(request)
                    .deleteRepository(request.getPathVariable("repository"))
                    .thenApply(_ -> Responses.ACKNOWLEDGED)));
    router.register(
        createRoute(Role.ADMIN, "POST", "/_snapshot/{repository}/_verify"),
        timeouts.limitHandler(this::verifyRepository));
  }

  static Route createRoute(Role role, String methods, String... paths) {
    return Route.of(role, methods, paths).withParameters(Parameters.CONTROLLER_TIMEOUTS);
  }

  /** Parses the body, which is an empty object if absent. Parts of it go into the cluster map. */
  static <T> T parseBody(RestRequest request, Function<JsonCursor, T> reader) {
    byte[] body = request.getBody();
    if (body.length > MAX_BODY_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "the body may have at most %d bytes, got %d", MAX_BODY_BYTES, body.length);
    }
    return JsonCursor.parse(body.length == 0 ? new byte[] {'{', '}'} : body, reader);
  }

  private CompletableFuture<RestResponse> putRepository(RestRequest request) {
    RepositoryInfo repository =
        new RepositoryInfo(
            request.getPathVariable("repository"),
            parseBody(request, RepositoryEndpoints::readSettings));
    return createTimedAdmin(request)
        .putRepository(repository)
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private static SortedMap<String, String> readSettings(JsonCursor json) {
    String type = null;
    SortedMap<String, String> settings = new TreeMap<>();
    for (String field = json.firstField(); field != null; field = json.nextField()) {
      switch (field) {
        case "type" -> type = json.readString();
        // The Java high-level client repeats the path's name and the URL's parameter.
        case "name" -> json.readString();
        case "verify" -> json.readBoolean();
        case "settings" -> {
          for (String key = json.firstField(); key != null; key = json.nextField()) {
            settings.put(key, json.readString());
          }
        }
        default -> throw JsonCursor.rejectField("repository", field);
      }
    }
    RepositoryType.parseName(JsonCursor.require(type, "repository", "type")).checkKeys(settings);
    return settings;
  }

  private CompletableFuture<RestResponse> getRepositories(RestRequest request) {
    NameExpression names = NameExpression.parse(request.findPathVariable("repository"));
    return mapSource
        .confirmLatestMap()
        .thenApply(
            map -> {
              names.getExactNames().forEach(map::resolveRepository);
              ObjectNode body = Json.MAPPER.createObjectNode();
              for (RepositoryInfo repository : map.getRepositories()) {
                if (names.matches(repository.name())) {
                  repository
                      .settings()
                      .forEach(
                          body.putObject(repository.name())
                                  .put("type", repository.getType().getName())
                                  .putObject("settings")
                              ::put);
                }
              }
              return RestResponse.ofValue(body);
            });
  }

  private CompletableFuture<RestResponse> verifyRepository(RestRequest request) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map ->
                admin.verifyRepository(
                    map.resolveRepository(request.getPathVariable("repository"))))
        .thenApply(
            nodes -> {
              ObjectNode body = Json.MAPPER.createObjectNode();
              nodes.forEach(
                  node ->
                      body.withObjectProperty("nodes")
                          .putObject(node.id().toString())
                          .put("name", node.name()));
              return RestResponse.ofValue(body);
            });
  }

  /** The timeout of {@code request} starts with this call. */
  private RepositoryAdmin createTimedAdmin(RestRequest request) {
    return admin.withTimeout(TimeoutEnforcer.getTimeout(request));
  }
}
