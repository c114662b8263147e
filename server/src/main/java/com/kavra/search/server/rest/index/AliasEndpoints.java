package com.kavra.search.server.rest.index;

import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.server.rest.common.Parameters.CONTROLLER_TIMEOUTS;

import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.AliasOptions;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.cluster.IndexNameResolver;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.scheduler.CurrentTask;
import com.kavra.search.server.http.RestRequest;
import com.kavra.search.server.http.RestResponse;
import com.kavra.search.server.http.Role;
import com.kavra.search.server.http.Route;
import com.kavra.search.server.http.Router;
import com.kavra.search.server.rest.common.AliasSelector;
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Lists and changes aliases. */
public final class AliasEndpoints {
  private static final int MAX_ACTION_COUNT = 1000;

  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;

  public AliasEndpoints(ClusterMapSource mapSource, ClusterAdmin admin) {
    this.mapSource = mapSource;
    this.admin = admin;
  }

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    String[] aliasPaths = {"/{index}/_alias/{name}", "/{index}/_aliases/{name}"};
    router.register(
        Route.of(Role.ADMIN, "POST", "/_aliases").withParameters(CONTROLLER_TIMEOUTS).withBody(),
        timeouts.limitHandler(
            request ->
                update(
                    request,
                    JsonCursor.parse(request.getRequiredBody(), AliasEndpoints::readActions))));
    router.register(
        Route.of(Role.ADMIN, "PUT POST", aliasPaths).withParameters(CONTROLLER_TIMEOUTS).withBody(),
        timeouts.limitHandler(this::putAlias));
    router.register(
        Route.of(Role.ADMIN, "DELETE", aliasPaths).withParameters(CONTROLLER_TIMEOUTS),
        timeouts.limitHandler(this::deleteAliases));
    router.register(
        Route.of(
                Role.SEARCH,
                "GET HEAD",
                "/_alias",
                "/_aliases",
                "/_alias/{name}",
                "/{index}/_alias",
                "/{index}/_alias/{name}")
            .withParameters(IndexSelector.PARAMETERS)
            .withParameters("local"),
        this::getAliases);
  }

  /** Renders {@code aliases} of {@code index} with their options. */
  static ObjectNode renderAliases(IndexMetadata index, List<String> aliases) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    aliases.forEach(alias -> json.set(alias, renderOptions(index.getAliasOptions(alias))));
    return json;
  }

  /** Copies the filter as text, since its tree takes over ten times the heap. */
  static ObjectNode renderOptions(AliasOptions options) {
    ObjectNode json = Json.MAPPER.createObjectNode();
    if (options.filter() != null) {
      json.putRawValue("filter", new RawValue(options.filter()));
    }
    return json.setAll(new AliasOptions(null, options.isWriteIndex()).toJson());
  }

  private static List<AliasAction> readActions(JsonCursor cursor) {
    List<AliasAction> actions = new ArrayList<>();
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      if (!key.equals("actions")) {
        throw rejectField("aliases", key);
      }
      cursor.readArray(() -> readAction(cursor)).forEach(actions::addAll);
    }
    return actions;
  }

  /** Reads one entry of {@code actions}, which gives one action for each of its aliases. */
  private static List<AliasAction> readAction(JsonCursor cursor) {
    String typeName = JsonCursor.require(cursor.firstField(), "actions", "an action");
    AliasAction.Type type =
        switch (typeName) {
          case "add" -> AliasAction.Type.ADD;
          case "remove" -> AliasAction.Type.REMOVE;
          case "remove_index" -> AliasAction.Type.REMOVE_INDEX;
          default -> throw rejectField("actions", typeName);
        };
    List<String> indices = new ArrayList<>();
    List<String> aliases = new ArrayList<>();
    AliasOptions options = AliasOptions.NONE;
    Boolean mustExist = null;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "index", "indices" -> indices.addAll(cursor.readList(cursor::readString));
        case "alias", "aliases" -> aliases.addAll(cursor.readList(cursor::readString));
        case "must_exist" -> mustExist = cursor.readBoolean();
        default -> options = options.readOption(cursor, typeName, key);
      }
    }
    String otherTypeName = cursor.nextField();
    if (otherTypeName != null) {
      throw JsonCursor.createError(
          "an entry of [actions] has both [%s] and [%s]", typeName, otherTypeName);
    }
    boolean removesIndex = type == AliasAction.Type.REMOVE_INDEX;
    if (indices.isEmpty() || aliases.isEmpty() != removesIndex) {
      throw JsonCursor.createError(
          "[%s] requires [index] and %s [alias]", typeName, removesIndex ? "no" : "an");
    }
    return createActions(
        type, String.join(",", indices), removesIndex ? List.of("") : aliases, options, mustExist);
  }

  private static List<AliasAction> createActions(
      AliasAction.Type type,
      String indexExpression,
      List<String> aliases,
      AliasOptions options,
      @Nullable Boolean mustExist) {
    for (String alias : aliases) {
      if (type == AliasAction.Type.REMOVE && alias.startsWith("-")) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "the removal of aliases does not support the exclusion [%.200s]", alias);
      }
    }
    return aliases.stream()
        .map(alias -> new AliasAction(type, indexExpression, alias, options, mustExist))
        .toList();
  }

  private CompletableFuture<RestResponse> putAlias(RestRequest request) {
    String name = request.getPathVariable("name");
    AliasOptions options =
        request.getBody().length == 0
            ? AliasOptions.NONE
            : JsonCursor.parse(request.getBody(), AliasOptions::read);
    return update(
        request,
        createActions(
            AliasAction.Type.ADD,
            request.getPathVariable("index"),
            List.of(name),
            options,
            /* mustExist= */ null));
  }

  private CompletableFuture<RestResponse> deleteAliases(RestRequest request) {
    return update(
        request,
        createActions(
            AliasAction.Type.REMOVE,
            request.getPathVariable("index"),
            AliasSelector.of(request).patterns(),
            AliasOptions.NONE,
            /* mustExist= */ null));
  }

  private CompletableFuture<RestResponse> update(RestRequest request, List<AliasAction> actions) {
    if (actions.isEmpty() || actions.size() > MAX_ACTION_COUNT) {
      throw ErrorType.VALIDATION.createException(
          "[actions] must have 1 to %d entries, got %d", MAX_ACTION_COUNT, actions.size());
    }
    return createTimedAdmin(request).updateAliases(actions).thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> getAliases(RestRequest request) {
    String names = request.findPathVariable("name");
    return request.applyInPart(
        IndexSelector.of(request).fetchIndices(request, mapSource),
        indices -> describeAliases(indices, AliasSelector.of(request), names == null));
  }

  /** Lists every index with {@code listsAllIndices}, and otherwise those with a matching alias. */
  private static RestResponse describeAliases(
      List<IndexMetadata> indices, AliasSelector selector, boolean listsAllIndices) {
    List<String> missingNames = new ArrayList<>(selector.patterns());
    missingNames.removeIf(name -> IndexNameResolver.isPattern(name) || !selector.isSelected(name));
    for (IndexMetadata index : indices) {
      if (!missingNames.isEmpty()) {
        missingNames.removeAll(selector.selectAliases(index));
      }
    }
    return RestResponse.ofJson(
            missingNames.isEmpty() ? 200 : 404,
            json -> {
              json.writeStartObject();
              for (IndexMetadata index : indices) {
                CurrentTask.pollPreemption();
                List<String> aliases = selector.selectAliases(index);
                if (listsAllIndices || !aliases.isEmpty()) {
                  json.writeObjectPropertyStart(index.name()).writeName("aliases");
                  json.writeTree(renderAliases(index, aliases)).writeEndObject();
                }
              }
              if (!missingNames.isEmpty()) {
                json.writeStringProperty("error", "alias " + missingNames + " missing");
                json.writeNumberProperty("status", 404);
              }
              json.writeEndObject();
            })
        .asSlow();
  }

  /** The timeout of {@code request} starts with this call. */
  private ClusterAdmin createTimedAdmin(RestRequest request) {
    return admin.withTimeout(TimeoutEnforcer.getTimeout(request));
  }
}
