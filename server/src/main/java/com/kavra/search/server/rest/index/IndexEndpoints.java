package com.kavra.search.server.rest.index;

import static com.kavra.search.server.rest.common.Parameters.CONTROLLER_TIMEOUTS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingRenderer;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Creates, describes, changes and deletes indices. */
public final class IndexEndpoints {
  /** The largest mapping or settings. They are parsed into a tree and sent to every node. */
  private static final int MAX_DEFINITION_BYTES = 4 << 20;

  /** Every description comes from the latest cluster map, so {@code local} changes nothing. */
  private static final List<String> DESCRIPTION_PARAMETERS =
      List.of("flat_settings", "include_defaults", "local");

  private record Definition(JsonNode settings, JsonNode mappings, List<String> aliases) {}

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;

  public IndexEndpoints(ClusterMapSource mapSource, ClusterAdmin admin) {
    this.mapSource = mapSource;
    this.admin = admin;
  }

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    router.register(
        createRoute(Role.ADMIN, "PUT", "/{index}")
            .withParameters("wait_for_active_shards")
            .withBody(),
        timeouts.limitHandler(this::createIndex));
    router.register(
        createRoute(Role.ADMIN, "DELETE", "/{index}"), timeouts.limitHandler(this::deleteIndices));
    router.register(
        createRoute(Role.SEARCH, "HEAD", "/{index}").withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::checkExistence));
    router.register(
        createRoute(Role.SEARCH, "GET", "/{index}").withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::getIndices));
    router.register(
        createRoute(Role.SEARCH, "GET", "/_mapping", "/{index}/_mapping"),
        timeouts.limitHandler(this::getMappings));
    router.register(
        createRoute(Role.ADMIN, "PUT POST", "/{index}/_mapping").withBody(),
        timeouts.limitHandler(this::putMapping));
    router.register(
        createRoute(Role.SEARCH, "GET", "/_settings", "/{index}/_settings")
            .withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::getSettings));
    router.register(
        createRoute(Role.ADMIN, "PUT", "/_settings", "/{index}/_settings").withBody(),
        timeouts.limitHandler(this::putSettings));
    router.register(
        createRoute(Role.ADMIN, "PUT", "/{index}/_block/write"),
        timeouts.limitHandler(this::blockWrites));
    router.register(
        createRoute(Role.SEARCH, "GET POST", "/_refresh", "/{index}/_refresh"),
        timeouts.limitHandler(this::refresh));
    router.register(
        Route.of(
                Role.SEARCH,
                "HEAD",
                "/_template/{name}",
                "/_index_template/{name}",
                "/_component_template/{name}")
            .withParameters(CONTROLLER_TIMEOUTS)
            .withParameters(DESCRIPTION_PARAMETERS),
        _ -> Responses.ofExistence(false).toFuture());
  }

  private static Route createRoute(Role role, String methods, String... paths) {
    return Route.of(role, methods, paths)
        .withParameters(IndexSelector.PARAMETERS)
        .withParameters(CONTROLLER_TIMEOUTS);
  }

  private CompletableFuture<RestResponse> createIndex(RestRequest request) {
    Parameters.checkChoice(request, "wait_for_active_shards", "0", "1");
    String name = request.getPathVariable("index");
    Definition definition =
        JsonCursor.parse(
            request.getBody().length == 0 ? new byte[] {'{', '}'} : getDefinitionBody(request),
            IndexEndpoints::readDefinition);
    return createTimedAdmin(request)
        .createIndex(name, definition.settings(), definition.mappings(), definition.aliases())
        .thenApply(
            _ ->
                RestResponse.ofJson(
                    200,
                    json ->
                        json.writeStartObject()
                            .writeBooleanProperty("acknowledged", true)
                            .writeBooleanProperty("shards_acknowledged", true)
                            .writeStringProperty("index", name)
                            .writeEndObject()));
  }

  private static Definition readDefinition(JsonCursor cursor) {
    JsonNode settings = Json.MAPPER.createObjectNode();
    JsonNode mappings = Json.MAPPER.createObjectNode();
    List<String> aliases = List.of();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "settings" -> settings = readTree(cursor);
        case "mappings" -> mappings = readTree(cursor);
        case "aliases" -> aliases = AliasEndpoints.readAliasNames(cursor);
        default -> throw JsonCursor.rejectField("create index", key);
      }
    }
    return new Definition(settings, mappings, aliases);
  }

  private static JsonNode readTree(JsonCursor cursor) {
    return Json.MAPPER.readTree(cursor.readRawObject());
  }

  private static byte[] getDefinitionBody(RestRequest request) {
    byte[] body = request.getRequiredBody();
    if (body.length > MAX_DEFINITION_BYTES) {
      throw ErrorType.TOO_LARGE.createException(
          "an index definition may have at most %d bytes, got %d",
          MAX_DEFINITION_BYTES, body.length);
    }
    return body;
  }

  private CompletableFuture<RestResponse> deleteIndices(RestRequest request) {
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    return IndexSelector.of(request)
        .applyChange(
            mapSource,
            expression ->
                expression.equals(IndexSelector.NO_INDICES)
                    ? completedFuture(null)
                    : timedAdmin.deleteIndices(expression))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> putMapping(RestRequest request) {
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    JsonNode mappings = JsonCursor.parse(getDefinitionBody(request), IndexEndpoints::readTree);
    return IndexSelector.of(request)
        .applyChange(mapSource, expression -> timedAdmin.putMapping(expression, mappings))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> putSettings(RestRequest request) {
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    JsonNode body = JsonCursor.parse(getDefinitionBody(request), IndexEndpoints::readTree);
    JsonNode settings = body.size() == 1 && body.has("settings") ? body.get("settings") : body;
    if (settings.isEmpty()) {
      throw ErrorType.VALIDATION.createException("no settings to update");
    }
    return IndexSelector.of(request)
        .applyChange(mapSource, expression -> timedAdmin.updateSettings(expression, settings))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> blockWrites(RestRequest request) {
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    JsonNode settings = Json.MAPPER.createObjectNode().put(IndexSettings.WRITE_BLOCK_KEY, true);
    IndexSelector selector = IndexSelector.of(request);
    return selector
        .applyChange(mapSource, expression -> timedAdmin.updateSettings(expression, settings))
        .thenApply(
            _ -> {
              ObjectNode body =
                  Json.MAPPER
                      .createObjectNode()
                      .put("acknowledged", true)
                      .put("shards_acknowledged", true);
              ArrayNode indices = body.putArray("indices");
              selector
                  .resolve(mapSource.getMap())
                  .forEach(
                      index ->
                          indices
                              .addObject()
                              .put("name", index.name())
                              .put("blocked", index.settings().isWriteBlocked()));
              return RestResponse.ofValue(body);
            });
  }

  /** An unknown name fails with 404, which is also the answer to {@code HEAD}. */
  private CompletableFuture<RestResponse> checkExistence(RestRequest request) {
    return IndexSelector.of(request)
        .fetchIndices(request, mapSource)
        .thenApply(indices -> Responses.ofExistence(!indices.isEmpty()));
  }

  private CompletableFuture<RestResponse> getIndices(RestRequest request) {
    BiConsumer<IndexMetadata, ObjectNode> settingsDescriber = createSettingsDescriber(request);
    return describeIndices(
        request,
        (index, description) -> {
          index.aliases().forEach(description.putObject("aliases")::putObject);
          description.set("mappings", MappingRenderer.render(index.schema().mapping()));
          settingsDescriber.accept(index, description);
        });
  }

  private CompletableFuture<RestResponse> getMappings(RestRequest request) {
    return describeIndices(
        request,
        (index, description) ->
            description.set("mappings", MappingRenderer.render(index.schema().mapping())));
  }

  private CompletableFuture<RestResponse> getSettings(RestRequest request) {
    return describeIndices(request, createSettingsDescriber(request));
  }

  private static BiConsumer<IndexMetadata, ObjectNode> createSettingsDescriber(
      RestRequest request) {
    boolean isFlat = request.getBoolean("flat_settings", false);
    boolean includesDefaults = request.getBoolean("include_defaults", false);
    return (index, description) -> {
      description.set("settings", SettingsRenderer.render(index, isFlat));
      if (includesDefaults) {
        description.set("defaults", SettingsRenderer.renderDefaults(index.settings(), isFlat));
      }
    };
  }

  private CompletableFuture<RestResponse> describeIndices(
      RestRequest request, BiConsumer<IndexMetadata, ObjectNode> describer) {
    return IndexSelector.of(request)
        .fetchIndices(request, mapSource)
        .thenApply(indices -> renderDescriptions(indices, describer));
  }

  private static RestResponse renderDescriptions(
      List<IndexMetadata> indices, BiConsumer<IndexMetadata, ObjectNode> describer) {
    return RestResponse.ofJson(
            200,
            json -> {
              ObjectNode root = Json.MAPPER.createObjectNode();
              indices.forEach(index -> describer.accept(index, root.putObject(index.name())));
              json.writeTree(root);
            })
        .asSlow();
  }

  /** Changes nothing, since every acknowledged write is visible, but still checks the names. */
  private CompletableFuture<RestResponse> refresh(RestRequest request) {
    IndexSelector selector = IndexSelector.of(request);
    return request.applyInPart(
        selector.fetchMapWithNames(mapSource),
        map -> {
          int shardCount =
              selector.resolve(map).stream()
                  .mapToInt(index -> map.getShards(index.id()).size())
                  .sum();
          return RestResponse.ofJson(
              200,
              json -> {
                Responses.writeShards(json.writeStartObject(), shardCount);
                json.writeEndObject();
              });
        });
  }

  /** The timeout of {@code request} starts with this call. */
  private ClusterAdmin createTimedAdmin(RestRequest request) {
    return admin.withTimeout(TimeoutEnforcer.getTimeout(request));
  }
}
