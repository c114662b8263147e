package com.kavra.search.acceptance.operations;

import com.kavra.search.acceptance.api.ApiTarget;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The resources of config/kubernetes.yml. */
final class KubernetesManifests {
  private KubernetesManifests() {}

  static List<JsonNode> readResources() {
    return new YAMLMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(ApiTarget.getProjectDirectory().resolve("config/kubernetes.yml"))
        .readAll();
  }

  static JsonNode readResource(String kind) {
    return readResources().stream()
        .filter(resource -> resource.get("kind").asString().equals(kind))
        .findFirst()
        .orElseThrow();
  }
}
