package com.kavra.search.server.rest.index;

import com.google.common.base.Splitter;
import com.kavra.search.cluster.ClusterAdmin;
import com.kavra.search.cluster.ClusterMapSource;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.cluster.IndexTemplate;
import com.kavra.search.model.cluster.IndexTemplate.Kind;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.scheduler.CurrentTask;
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
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Stores, lists and deletes composable, component and legacy templates. */
public final class TemplateEndpoints {
  private final ClusterMapSource mapSource;
  private final ClusterAdmin admin;

  public TemplateEndpoints(ClusterMapSource mapSource, ClusterAdmin admin) {
    this.mapSource = mapSource;
    this.admin = admin;
  }

  public void register(Router router) {
    TimeoutEnforcer timeouts = new TimeoutEnforcer();
    for (Kind kind : Kind.values()) {
      String root = "/_" + kind.getApiName();
      String path = root + "/{name}";
      router.register(
          createRoute(Role.ADMIN, "PUT POST", path).withParameters("create", "cause").withBody(),
          timeouts.limitHandler(request -> putTemplate(request, kind)));
      router.register(
          createRoute(Role.ADMIN, "DELETE", path),
          timeouts.limitHandler(request -> deleteTemplates(request, kind)));
      router.register(
          createRoute(Role.SEARCH, "GET HEAD", root, path).withParameters("flat_settings", "local"),
          timeouts.limitHandler(request -> getTemplates(request, kind)));
    }
  }

  private static Route createRoute(Role role, String methods, String... paths) {
    return Route.of(role, methods, paths).withParameters(Parameters.CONTROLLER_TIMEOUTS);
  }

  private CompletableFuture<RestResponse> putTemplate(RestRequest request, Kind kind) {
    var key = new IndexTemplate.Key(kind, request.getPathVariable("name"));
    IndexTemplate template =
        JsonCursor.parse(
            IndexEndpoints.getDefinitionBody(request), cursor -> IndexTemplate.read(cursor, key));
    return admin
        .withTimeout(TimeoutEnforcer.getTimeout(request))
        .putTemplate(template, request.getBoolean("create", false))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> deleteTemplates(RestRequest request, Kind kind) {
    return admin
        .withTimeout(TimeoutEnforcer.getTimeout(request))
        .deleteTemplates(kind, request.getPathVariable("name"))
        .thenApply(_ -> Responses.ACKNOWLEDGED);
  }

  private CompletableFuture<RestResponse> getTemplates(RestRequest request, Kind kind) {
    String names = request.findPathVariable("name");
    boolean isFlat = request.getBoolean("flat_settings", false);
    return request.applyInPart(
        mapSource.confirmLatestMap(),
        map -> {
          List<IndexTemplate> templates =
              Splitter.on(',')
                  .splitToStream(names == null ? "*" : names)
                  .flatMap(pattern -> map.getTemplates().findByName(kind, pattern).stream())
                  .distinct()
                  .toList();
          boolean isMissing = templates.isEmpty() && names != null;
          if (names != null && isMissing && kind != Kind.LEGACY && !names.contains("*")) {
            throw ErrorType.NOT_FOUND.createException("%s [%s] missing", kind.getApiName(), names);
          }
          return RestResponse.ofJson(
                  isMissing ? 404 : 200, json -> writeTemplates(json, kind, templates, isFlat))
              .asSlow();
        });
  }

  /** Builds the tree of one template at a time. */
  private static void writeTemplates(
      JsonGenerator json, Kind kind, List<IndexTemplate> templates, boolean isFlat) {
    json.writeStartObject();
    if (kind == Kind.LEGACY) {
      templates.forEach(
          template ->
              json.writeName(template.key().name()).writeTree(renderTemplate(template, isFlat)));
    } else {
      json.writeArrayPropertyStart(kind.getApiName() + "s");
      for (IndexTemplate template : templates) {
        json.writeStartObject().writeStringProperty("name", template.key().name());
        json.writeName(kind.getApiName())
            .writeTree(renderTemplate(template, isFlat))
            .writeEndObject();
      }
      json.writeEndArray();
    }
    json.writeEndObject();
  }

  private static ObjectNode renderTemplate(IndexTemplate template, boolean isFlat) {
    CurrentTask.pollPreemption();
    ObjectNode definition = Json.MAPPER.createObjectNode();
    definition.set("settings", SettingsRenderer.renderValues(template.settings().values(), isFlat));
    definition.set("mappings", template.toDefinition().mappings());
    ObjectNode aliases = definition.putObject("aliases");
    template
        .aliases()
        .forEach((alias, options) -> aliases.set(alias, AliasEndpoints.renderOptions(options)));

    ObjectNode json = Json.MAPPER.createObjectNode().put("version", template.version());
    template.patterns().forEach(pattern -> json.withArrayProperty("index_patterns").add(pattern));
    if (template.key().kind() == Kind.LEGACY) {
      json.put("order", template.getEffectivePriority()).setAll(definition);
    } else {
      json.put("priority", template.priority())
          .set("template", definition.removeIf(JsonNode::isEmpty));
    }
    if (template.key().kind() == Kind.COMPOSABLE) {
      template.componentNames().forEach(json.putArray("composed_of")::add);
    }
    if (template.metadata() != null) {
      json.set("_meta", Json.MAPPER.readTree(template.metadata()));
    }
    return json.removeNulls();
  }
}
