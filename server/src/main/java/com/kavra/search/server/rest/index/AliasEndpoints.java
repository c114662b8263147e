package com.kavra.search.server.rest.index;

import static com.kavra.search.model.codec.JsonCursor.rejectField;
import static com.kavra.search.server.rest.common.Parameters.CONTROLLER_TIMEOUTS;

import com.google.common.base.Splitter;
import com.kavra.search.cluster.AliasAction;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NamePatterns;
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
import com.kavra.search.server.rest.common.IndexSelector;
import com.kavra.search.server.rest.common.Parameters;
import com.kavra.search.server.rest.common.Responses;
import com.kavra.search.server.rest.common.TimeoutEnforcer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Lists and changes aliases. An alias is only a name: it has no filter, routing or write index. */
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

  /** Reads the {@code aliases} object of a new index. */
  static List<String> readAliasNames(JsonCursor cursor) {
    List<String> names = new ArrayList<>();
    for (String name = cursor.firstField(); name != null; name = cursor.nextField()) {
      names.add(readEmptyDefinition(cursor, name));
    }
    return names;
  }

  private static String readEmptyDefinition(JsonCursor cursor, String name) {
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      skipRoutingOption(cursor, "alias", key);
    }
    return name;
  }

  /** Fails for any other option of an alias. */
  private static void skipRoutingOption(JsonCursor cursor, String context, String key) {
    switch (key) {
      case Parameters.ROUTING, "index_routing", "search_routing" -> cursor.skipValue();
      default -> throw rejectField(context, key);
    }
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
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "index", "indices" -> indices.addAll(cursor.readList(cursor::readString));
        case "alias", "aliases" -> aliases.addAll(cursor.readList(cursor::readString));
        default -> skipRoutingOption(cursor, typeName, key);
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
    return createActions(type, String.join(",", indices), removesIndex ? List.of("") : aliases);
  }

  private static List<AliasAction> createActions(
      AliasAction.Type type, String indexExpression, List<String> aliases) {
    for (String alias : aliases) {
      if (type == AliasAction.Type.REMOVE && alias.startsWith("-")) {
        throw ErrorType.ILLEGAL_ARGUMENT.createException(
            "the removal of aliases does not support the exclusion [%.200s]", alias);
      }
    }
    return aliases.stream().map(alias -> new AliasAction(type, indexExpression, alias)).toList();
  }

  private CompletableFuture<RestResponse> putAlias(RestRequest request) {
    String name = request.getPathVariable("name");
    if (request.getBody().length > 0) {
      JsonCursor.parse(request.getBody(), cursor -> readEmptyDefinition(cursor, name));
    }
    return update(
        request,
        createActions(AliasAction.Type.ADD, request.getPathVariable("index"), List.of(name)));
  }

  private CompletableFuture<RestResponse> deleteAliases(RestRequest request) {
    return update(
        request,
        createActions(
            AliasAction.Type.REMOVE,
            request.getPathVariable("index"),
            splitPatterns(request.getPathVariable("name"))));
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
        indices -> describeAliases(indices, names));
  }

  /** Lists every index if {@code names} is null, and otherwise those with a matching alias. */
  private static RestResponse describeAliases(List<IndexMetadata> indices, @Nullable String names) {
    List<String> patterns = splitPatterns(names == null ? "*" : names);
    List<String> missingNames = new ArrayList<>(patterns);
    missingNames.removeIf(name -> IndexNameResolver.isPattern(name) || !isSelected(name, patterns));
    ObjectNode root = Json.MAPPER.createObjectNode();
    for (IndexMetadata index : indices) {
      CurrentTask.pollPreemption();
      List<String> aliases =
          index.aliases().stream().filter(alias -> isSelected(alias, patterns)).toList();
      missingNames.removeAll(aliases);
      if (names == null || !aliases.isEmpty()) {
        aliases.forEach(root.putObject(index.name()).putObject("aliases")::putObject);
      }
    }
    if (!missingNames.isEmpty()) {
      root.put("error", "alias " + missingNames + " missing").put("status", 404);
    }
    return RestResponse.ofJson(missingNames.isEmpty() ? 200 : 404, json -> json.writeTree(root));
  }

  /** The last pattern that matches decides. After the first one, {@code -pattern} excludes. */
  private static boolean isSelected(String alias, List<String> patterns) {
    for (int index = patterns.size() - 1; index >= 0; index--) {
      String pattern = patterns.get(index);
      boolean isExclusion = index > 0 && pattern.startsWith("-");
      if (NamePatterns.matches(isExclusion ? pattern.substring(1) : pattern, alias)) {
        return !isExclusion;
      }
    }
    return false;
  }

  private static List<String> splitPatterns(String names) {
    return names.equals("_all") ? List.of("*") : Splitter.on(',').splitToList(names);
  }

  /** The timeout of {@code request} starts with this call. */
  private ClusterAdmin createTimedAdmin(RestRequest request) {
    return admin.withTimeout(TimeoutEnforcer.getTimeout(request));
  }
}
