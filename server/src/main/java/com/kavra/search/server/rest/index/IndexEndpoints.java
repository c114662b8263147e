package com.kavra.search.server.rest.index;

import static com.kavra.search.server.rest.common.Parameters.CONTROLLER_TIMEOUTS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexDefinition;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.IndexSettings;
import com.kavra.search.model.mapping.MappingRenderer;
import com.kavra.search.scheduler.CurrentTask;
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
            .withParameters("wait_for_active_shards", "include_aliases")
            .withBody(),
        timeouts.limitHandler(this::createIndex));
    router.register(
        createRoute(Role.ADMIN, "DELETE", "/{index}"), timeouts.limitHandler(this::deleteIndices));
    router.registerScoped(
        createRoute(Role.SEARCH, "HEAD", "/{index}").withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::checkExistence));
    router.register(
        createRoute(Role.SEARCH, "GET", "/{index}").withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::getIndices));
    router.registerScoped(
        createRoute(Role.SEARCH, "GET", "/_mapping", "/{index}/_mapping").withParameters("local"),
        timeouts.limitHandler(this::getMappings));
    router.register(
        createRoute(Role.ADMIN, "PUT POST", "/{index}/_mapping")
            .withParameters("write_index_only")
            .withBody(),
        timeouts.limitHandler(this::putMapping));
    router.registerScoped(
        createRoute(Role.SEARCH, "GET", "/_settings", "/{index}/_settings")
            .withParameters(DESCRIPTION_PARAMETERS),
        timeouts.limitHandler(this::getSettings));
    router.register(
        createRoute(Role.ADMIN, "PUT", "/_settings", "/{index}/_settings")
            .withParameters("flat_settings", "preserve_existing")
            .withBody(),
        timeouts.limitHandler(this::putSettings));
    router.register(
        createRoute(Role.ADMIN, "PUT", "/{index}/_block/write"),
        timeouts.limitHandler(this::blockWrites));
    router.register(
        createRoute(Role.ADMIN, "POST", "/{index}/_close").withParameters("wait_for_active_shards"),
        timeouts.limitHandler(this::acknowledgeClose));
    router.register(
        createRoute(Role.ADMIN, "POST", "/{index}/_open").withParameters("wait_for_active_shards"),
        timeouts.limitHandler(this::acknowledgeOpen));
    router.registerScoped(
        createRoute(Role.SEARCH, "GET POST", "/_refresh", "/{index}/_refresh"),
        timeouts.limitHandler(this::acknowledgeMaintenance));
    router.register(
        createRoute(Role.SEARCH, "GET POST", "/_flush", "/{index}/_flush")
            .withParameters("force", "wait_if_ongoing"),
        timeouts.limitHandler(this::acknowledgeMaintenance));
    router.register(
        createRoute(Role.SEARCH, "POST", "/_forcemerge", "/{index}/_forcemerge")
            .withParameters(
                "flush",
                "max_num_segments",
                "only_expunge_deletes",
                "primary_only",
                "wait_for_completion"),
        timeouts.limitHandler(this::acknowledgeMaintenance));
    router.register(
        createRoute(
                Role.SEARCH, "GET", "/_cluster/state/metadata", "/_cluster/state/metadata/{index}")
            .withParameters("flat_settings", "local"),
        timeouts.limitHandler(this::getClusterMetadata));
  }

  private static Route createRoute(Role role, String methods, String... paths) {
    return Route.of(role, methods, paths)
        .withParameters(IndexSelector.PARAMETERS)
        .withParameters(CONTROLLER_TIMEOUTS);
  }

  private CompletableFuture<RestResponse> createIndex(RestRequest request) {
    Parameters.checkChoice(request, "wait_for_active_shards", "0", "1");
    String name = request.getPathVariable("index");
    IndexDefinition definition =
        JsonCursor.parse(
            request.getBody().length == 0 ? new byte[] {'{', '}'} : getDefinitionBody(request),
            cursor -> IndexDefinition.read(cursor, "create index"));
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    return (request.getBoolean("include_aliases", true)
            ? timedAdmin.createIndex(name, definition)
            : timedAdmin.createIndexWithoutAliases(name, definition))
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

  private static JsonNode readTree(JsonCursor cursor) {
    return Json.MAPPER.readTree(cursor.readRawObject());
  }

  static byte[] getDefinitionBody(RestRequest request) {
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
        .applyDeletion(
            mapSource,
            expression ->
                expression.equals(IndexSelector.NO_INDICES)
                    ? completedFuture(null)
                    : timedAdmin.deleteIndices(expression))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> putMapping(RestRequest request) {
    Parameters.checkChoice(request, "write_index_only", "false");
    ClusterAdmin timedAdmin = createTimedAdmin(request);
    JsonNode mappings = JsonCursor.parse(getDefinitionBody(request), IndexEndpoints::readTree);
    return IndexSelector.of(request)
        .applyChange(mapSource, expression -> timedAdmin.putMapping(expression, mappings))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> putSettings(RestRequest request) {
    Parameters.checkChoice(request, "preserve_existing", "false");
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
              ObjectNode body = createShardsAcknowledgement();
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

  /**
   * No index can be closed. Copy tools close a new index only to set its analyzers, which an open
   * index without fields allows, so that request succeeds and reports that the index stays open.
   */
  private CompletableFuture<RestResponse> acknowledgeClose(RestRequest request) {
    Parameters.checkChoice(request, "wait_for_active_shards", "0", "1");
    return IndexSelector.of(request)
        .fetchIndices(request, mapSource)
        .thenApply(
            indices -> {
              ObjectNode body = createShardsAcknowledgement();
              ObjectNode results = body.putObject("indices");
              for (IndexMetadata index : indices) {
                if (!index.schema().mapping().getVisibleFields().isEmpty()) {
                  throw ErrorType.ILLEGAL_ARGUMENT.createException(
                      "[_close] does not support index [%s], which has fields; change its settings while it is open, or use [_block/write]",
                      index.name());
                }
                results.putObject(index.name()).put("closed", false);
              }
              return RestResponse.ofValue(body);
            });
  }

  /** Only checks the names: every index is open. */
  private CompletableFuture<RestResponse> acknowledgeOpen(RestRequest request) {
    Parameters.checkChoice(request, "wait_for_active_shards", "0", "1");
    return IndexSelector.of(request)
        .fetchIndices(request, mapSource)
        .thenApply(_ -> RestResponse.ofValue(createShardsAcknowledgement()));
  }

  private static ObjectNode createShardsAcknowledgement() {
    return Json.MAPPER
        .createObjectNode()
        .put("acknowledged", true)
        .put("shards_acknowledged", true);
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
          description.set("aliases", AliasEndpoints.renderAliases(index, index.aliases()));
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
        description.set("defaults", SettingsRenderer.renderDefaults(index, isFlat));
      }
    };
  }

  private CompletableFuture<RestResponse> describeIndices(
      RestRequest request, BiConsumer<IndexMetadata, ObjectNode> describer) {
    return IndexSelector.of(request)
        .fetchIndices(request, mapSource)
        .thenApply(indices -> renderDescriptions(indices, List.of(), describer));
  }

  private static RestResponse renderDescriptions(
      List<IndexMetadata> indices,
      List<String> parentNames,
      BiConsumer<IndexMetadata, ObjectNode> describer) {
    return RestResponse.ofJson(
            200,
            json -> {
              json.writeStartObject();
              parentNames.forEach(json::writeObjectPropertyStart);
              // The trees of all indices would take many times the reserved size of the response.
              for (IndexMetadata index : indices) {
                CurrentTask.pollPreemption();
                ObjectNode description = Json.MAPPER.createObjectNode();
                describer.accept(index, description);
                json.writeName(index.name()).writeTree(description);
              }
              parentNames.forEach(_ -> json.writeEndObject());
              json.writeEndObject();
            })
        .asSlow();
  }

  private CompletableFuture<RestResponse> getClusterMetadata(RestRequest request) {
    BiConsumer<IndexMetadata, ObjectNode> settingsDescriber = createSettingsDescriber(request);
    return IndexSelector.of(request)
        .withIgnoreUnavailable()
        .fetchIndices(request, mapSource)
        .thenApply(
            indices ->
                renderDescriptions(
                    indices,
                    List.of("metadata", "indices"),
                    (index, description) -> {
                      settingsDescriber.accept(index, description.put("state", "open"));
                      description
                          .putObject("mappings")
                          .set("_doc", MappingRenderer.render(index.schema().mapping()));
                      index.aliases().forEach(description.putArray("aliases")::add);
                    }));
  }

  /**
   * Only checks the names: every acknowledged write is visible and durable, and merges are
   * automatic.
   */
  private CompletableFuture<RestResponse> acknowledgeMaintenance(RestRequest request) {
    Parameters.checkChoice(request, "wait_for_completion", "true", "");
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
