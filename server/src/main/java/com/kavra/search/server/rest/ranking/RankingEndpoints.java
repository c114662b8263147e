package com.kavra.search.server.rest.ranking;

import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.model.codec.JsonCursor.require;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.cluster.ranking.RankingStore;
import com.kavra.search.cluster.search.SearchCoordinator;
import com.kavra.search.cluster.search.SearchResponse;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.StoredRankingFile;
import com.kavra.search.model.cluster.StoredRankingFile.Kind;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.codec.RequestTrees;
import com.kavra.search.model.query.LtrClause;
import com.kavra.search.model.ranking.Feature;
import com.kavra.search.model.ranking.FeatureSet;
import com.kavra.search.model.ranking.RankingDefinition;
import com.kavra.search.model.ranking.RankingFile;
import com.kavra.search.model.search.ParsedSearch;
import com.kavra.search.server.http.RawJson;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.Responses;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Stores, returns and deletes feature sets and models, with the requests of OpenSearch's
 * learning-to-rank plugin. There is one store, which always exists.
 */
public record RankingEndpoints(
    ClusterMapSource mapSource,
    ClusterAdmin admin,
    RankingStore store,
    SearchCoordinator searches) {
  /** The plugin's responses name the index of its default store. */
  private static final String INDEX_NAME = ".ltrstore";

  private static final String ROOT = "/_ltr";
  private static final String SET_PATH = ROOT + "/_featureset/{name}";
  private static final String MODEL_PATH = ROOT + "/_model/{name}";

  /** A search that the features must pass before they are stored. */
  private record Validation(String index, ObjectNode params) {}

  /** The members of a request's body. */
  private record Body<T>(T content, boolean replacesFeatures, @Nullable Validation validation) {}

  public void register(Router router) {
    router.register(Route.of(Role.ADMIN, "PUT POST", ROOT), _ -> Responses.ACKNOWLEDGED.toFuture());
    router.register(
        Route.of(Role.ADMIN, "DELETE", ROOT),
        _ -> admin.deleteRankingFiles(null).thenApply(_ -> Responses.ACKNOWLEDGED));
    router.register(Route.of(Role.ADMIN, "PUT POST", SET_PATH).withBody(), this::putFeatureSet);
    router.register(
        Route.of(Role.ADMIN, "POST", SET_PATH + "/_addfeatures").withBody().withParameters("merge"),
        this::addFeatures);
    router.register(
        Route.of(Role.ADMIN, "POST", SET_PATH + "/_createmodel").withBody(),
        this::createModelFromSet);
    router.register(
        Route.of(Role.ADMIN, "PUT POST", MODEL_PATH).withBody(),
        request -> putModel(request, request.getPathVariable("name"), null));
    for (Kind kind : Kind.values()) {
      String path = ROOT + "/_" + kind.getTypeName();
      router.register(
          Route.of(Role.SEARCH, "GET", path).withParameters("prefix"),
          request -> listFiles(request, kind));
      router.register(
          Route.of(Role.ADMIN, "GET", path + "/{name}"), request -> getFile(request, kind));
      router.register(
          Route.of(Role.ADMIN, "DELETE", path + "/{name}"),
          request -> {
            String key = kind.formatKey(request.getPathVariable("name"));
            return admin
                .deleteRankingFiles(key)
                .thenApply(_ -> RestResponse.ofValue(describeFile(key).put("result", "deleted")));
          });
    }
  }

  private CompletableFuture<RestResponse> putFeatureSet(RestRequest request) {
    String name = request.getPathVariable("name");
    Body<FeatureSet> body =
        parseBody(request, "featureset", cursor -> FeatureSet.read(cursor, name));
    checkName(name, body.content.name());
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              StoredRankingFile current =
                  map.getRankingFiles().get(Kind.FEATURESET.formatKey(name));
              if (current != null && request.getMethod().equals("PUT")) {
                throw ErrorType.VERSION_CONFLICT.createException(
                    "[%s]: version conflict, it already exists; replace it with POST",
                    current.formatKey());
              }
              return request.startSlowWrite(
                  () ->
                      publishFile(
                          request,
                          RankingFile.createFeatureSet(body.content),
                          current,
                          body.validation));
            });
  }

  private CompletableFuture<RestResponse> addFeatures(RestRequest request) {
    String name = StoredRankingFile.checkName(request.getPathVariable("name"));
    Body<List<Feature>> body = parseBody(request, "features", FeatureSet::readFeatures);
    boolean replacesFeatures = request.getBoolean("merge", body.replacesFeatures);
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              StoredRankingFile current =
                  map.getRankingFiles().get(Kind.FEATURESET.formatKey(name));
              return (current == null
                      ? completedFuture(new FeatureSet(name, List.of()))
                      : store.obtainDefinition(current).thenApply(RankingDefinition::getFeatureSet))
                  .thenCompose(
                      set ->
                          request.startSlowWrite(
                              () ->
                                  publishFile(
                                      request,
                                      RankingFile.createFeatureSet(
                                          set.addFeatures(body.content, replacesFeatures)),
                                      current,
                                      body.validation)));
            });
  }

  private CompletableFuture<RestResponse> createModelFromSet(RestRequest request) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(map -> store.obtainDefinition(getEntry(map, Kind.FEATURESET, request)))
        .thenCompose(
            set -> request.startSlowWrite(() -> putModel(request, null, set.getFeatureSet())));
  }

  private CompletableFuture<RestResponse> putModel(
      RestRequest request, @Nullable String pathName, @Nullable FeatureSet set) {
    Body<RankingFile> body =
        parseBody(request, "model", cursor -> RankingFile.readModel(cursor, pathName, set));
    String name = body.content.name();
    checkName(requireNonNullElse(pathName, name), name);
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              if (map.getRankingFiles().containsKey(Kind.MODEL.formatKey(name))) {
                throw ErrorType.METHOD_NOT_ALLOWED.createException(
                    "Element of type [model] are not updatable, please create a new one instead. [%s] exists.",
                    name);
              }
              return request.startSlowWrite(
                  () -> publishFile(request, body.content, null, body.validation));
            });
  }

  private CompletableFuture<RestResponse> publishFile(
      RestRequest request,
      RankingFile file,
      @Nullable StoredRankingFile current,
      @Nullable Validation validation) {
    return (validation == null
            ? completedFuture(null)
            : runValidation(request, file.definition().getFeatureSet(), validation))
        .thenCompose(_ -> store.publishFile(file, current == null ? 1 : current.version() + 1))
        .thenApply(
            entry ->
                RestResponse.ofJson(
                    current == null ? 201 : 200,
                    json ->
                        json.writeTree(
                            describeFile(entry.formatKey())
                                .put("_version", entry.version())
                                .put("result", current == null ? "created" : "updated"))));
  }

  /** Logs the features of one hit. */
  private CompletableFuture<SearchResponse> runValidation(
      RestRequest request, FeatureSet set, Validation validation) {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("size", 1)
            .put("_source", false)
            .put("track_total_hits", false);
    body.withObject("/query/sltr")
        .put("_name", "features")
        .putRawValue(
            LtrClause.FEATURES_KEY, new RawValue(set.renderQueries(validation.params, null)));
    body.withObject("/ext/ltr_log/log_specs").put("named_query", "features");
    return searches.search(
        validation::index, ParsedSearch.parseDerived(body), request.getMemoryAccount());
  }

  private CompletableFuture<RestResponse> getFile(RestRequest request, Kind kind) {
    return mapSource
        .confirmLatestMap()
        .thenCompose(
            map -> {
              StoredRankingFile entry = getEntry(map, kind, request);
              return store
                  .readFile(entry)
                  .thenApply(
                      bytes -> {
                        request.getMemoryAccount().reserve(2L * bytes.length);
                        return RestResponse.ofJson(
                                200,
                                json -> {
                                  json.writeStartObject();
                                  describeFile(entry.formatKey())
                                      .put("_version", entry.version())
                                      .put("found", true)
                                      .forEachEntry(json::writePOJOProperty);
                                  RawJson.writeValue(
                                      json.writeName("_source"), RankingFile.extractJson(bytes));
                                  json.writeEndObject();
                                })
                            .withExpectedBytes(bytes.length);
                      });
            });
  }

  private CompletableFuture<RestResponse> listFiles(RestRequest request, Kind kind) {
    String prefix = requireNonNullElse(request.findParameter("prefix"), "");
    return mapSource
        .confirmLatestMap()
        .thenApply(
            map -> {
              ObjectNode response = Json.MAPPER.createObjectNode();
              ArrayNode hits = response.withArray("/hits/hits");
              for (StoredRankingFile file : map.getRankingFiles().values()) {
                if (file.kind() == kind && file.name().startsWith(prefix)) {
                  ObjectNode hit = describeFile(file.formatKey()).put("_version", file.version());
                  hit.putObject("_source").put("name", file.name()).put("type", kind.getTypeName());
                  hits.add(hit);
                }
              }
              response.withObject("/hits/total").put("value", hits.size()).put("relation", "eq");
              return RestResponse.ofValue(response);
            });
  }

  private static StoredRankingFile getEntry(ClusterMap map, Kind kind, RestRequest request) {
    String name = request.getPathVariable("name");
    StoredRankingFile entry = map.getRankingFiles().get(kind.formatKey(name));
    if (entry == null) {
      throw ErrorType.NOT_FOUND.createException(
          "Stored %s [%.300s] does not exist", kind.getTypeName(), name);
    }
    return entry;
  }

  private static ObjectNode describeFile(String key) {
    return Json.MAPPER.createObjectNode().put("_index", INDEX_NAME).put("_id", key);
  }

  private static void checkName(String pathName, String bodyName) {
    if (!pathName.equals(bodyName)) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "Name mismatch, send request with [%.300s] but [%s] used in the body",
          pathName, bodyName);
    }
  }

  private static <T> Body<T> parseBody(
      RestRequest request, String contentKey, Function<JsonCursor, T> reader) {
    byte[] json = request.getRequiredBody();
    if (json.length > RankingFile.MAX_BYTES) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[%s] may have at most %d bytes, got %d", contentKey, RankingFile.MAX_BYTES, json.length);
    }
    return JsonCursor.parsePage(
        json,
        cursor -> {
          T content = null;
          boolean replacesFeatures = false;
          Validation validation = null;
          for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
            if (key.equals(contentKey)) {
              content = reader.apply(cursor);
            } else if (key.equals("validation")) {
              validation =
                  JsonCursor.parse(cursor.readRawObject(), RankingEndpoints::readValidation);
            } else if (key.equals("merge") && contentKey.equals("features")) {
              replacesFeatures = cursor.readBoolean();
            } else {
              throw rejectField("_ltr", key);
            }
          }
          return new Body<>(require(content, "_ltr", contentKey), replacesFeatures, validation);
        });
  }

  private static Validation readValidation(JsonCursor cursor) {
    String index = null;
    ObjectNode params = Json.MAPPER.createObjectNode();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "index" -> index = cursor.readString();
        case "params" -> params = RequestTrees.readObject(cursor);
        default -> throw rejectField("validation", key);
      }
    }
    return new Validation(require(index, "validation", "index"), params);
  }
}
