package com.kavra.search.acceptance.api;

import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.net.JarURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * OpenSearch's REST specification and YAML tests, read from the {@code rest-api-spec} artifact.
 *
 * @param apis the definition of each API by name
 */
record YamlSuite(Map<String, JsonNode> apis, List<YamlSuite.Case> cases) {
  static final YAMLMapper YAML = new YAMLMapper();

  private static final List<String> UNSUPPORTED_TYPES = List.of("ip", "binary", "half_float");
  private static final List<String> UNSUPPORTED_SETTINGS =
      List.of(
          "number_of_routing_shards",
          "index.max_docvalue_fields_search",
          "index.max_script_fields");
  private static final String API_PREFIX = "rest-api-spec/api/";
  private static final String TEST_PREFIX = "rest-api-spec/test/";

  /**
   * One test.
   *
   * @param name like {@code index/10_with_id: Index with ID}
   * @param steps the file's setup, then the test's own steps
   */
  record Case(String name, List<JsonNode> steps) {
    String getDirectory() {
      return name.substring(0, name.indexOf('/'));
    }

    /** Returns this case without routing, and without unsupported field types and settings. */
    Case adaptSetup() {
      List<JsonNode> adapted = steps.stream().map(JsonNode::deepCopy).toList();
      for (JsonNode step : adapted) {
        if (step.at("/do/index") instanceof ObjectNode write) {
          write.remove("routing");
        }
        JsonNode definition = step.at("/do/indices.create/body");
        for (JsonNode settings :
            List.of(definition.path("settings"), definition.at("/settings/index"))) {
          if (settings instanceof ObjectNode object) {
            object.remove(UNSUPPORTED_SETTINGS);
          }
        }
        for (JsonNode field : definition.findParents("type")) {

          if (UNSUPPORTED_TYPES.contains(field.get("type").asString(""))) {
            ((ObjectNode) field).removeAll().put("enabled", false);
          }
        }
      }
      return new Case(name, adapted);
    }

    /** Returns whether the case's own {@code skip} section excludes OpenSearch 3. */
    boolean isSkippedUpstream() {
      return steps.stream()
          .map(step -> step.path("skip").path("version").asString("").replace(" ", ""))
          .anyMatch(
              range -> range.equals("all") || range.endsWith("-") || range.matches("-[4-9].*"));
    }
  }

  static YamlSuite load(List<String> directories) throws IOException {
    var connection =
        (JarURLConnection)
            YamlSuite.class.getResource("/" + API_PREFIX + "search.json").openConnection();
    connection.setUseCaches(false);
    YamlSuite suite = new YamlSuite(new HashMap<>(), new ArrayList<>());
    try (JarFile jar = connection.getJarFile()) {
      for (String name : jar.stream().map(JarEntry::getName).sorted().toList()) {
        if (name.startsWith(API_PREFIX) && name.endsWith(".json")) {
          Json.MAPPER
              .readTree(jar.getInputStream(jar.getEntry(name)))
              .forEachEntry(suite.apis::put);
        } else if (name.endsWith(".yml")
            && directories.stream().anyMatch(d -> name.startsWith(TEST_PREFIX + d + "/"))) {
          suite.addCases(
              name.substring(TEST_PREFIX.length(), name.length() - ".yml".length()),
              YAML.readerFor(JsonNode.class)
                  .<JsonNode>readValues(jar.getInputStream(jar.getEntry(name)))
                  .readAll());
        }
      }
    }
    return suite;
  }

  /** Teardown sections are left out, since the runner deletes every index after each case. */
  private void addCases(String fileName, List<JsonNode> documents) {
    List<JsonNode> setup = new ArrayList<>();
    for (JsonNode document : documents) {
      for (var section : document.properties()) {
        if (section.getKey().equals("setup")) {
          setup.addAll(section.getValue().values());
        } else if (!section.getKey().equals("teardown")) {
          List<JsonNode> steps = new ArrayList<>(setup);
          steps.addAll(section.getValue().values());
          cases.add(new Case(fileName + ": " + section.getKey(), steps));
        }
      }
    }
  }
}
