package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Sets;
import com.kavra.search.server.http.RouteCoverage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Takes the URL parameters of each API from OpenSearch's REST specification and from the JavaScript
 * client, which is generated from the same source as the other official clients.
 */
class ClientParametersTest {
  private static final Pattern CLIENT_PARAMETER =
      Pattern.compile("@param \\{.*?} \\[?params\\.(\\w+)");

  @Test
  void everyParameterOfAServedEndpointIsAcceptedOrDocumented() throws Exception {
    assumeTrue(NodeScripts.isInstalled(), "Node.js and npm are not installed");
    Path clientDirectory =
        NodeScripts.installPackages().resolve("@opensearch-project/opensearch/api");
    assertThat(readClientParameters(clientDirectory, "delete_by_query")).contains("conflicts");
    List<String> rows = new ArrayList<>();
    for (var api : new TreeMap<>(YamlSuite.load(List.of()).apis()).entrySet()) {
      Set<String> refused =
          findRefusedParameters(
              api.getValue(), readClientParameters(clientDirectory, api.getKey()));
      if (!refused.isEmpty()) {
        rows.add("| `%s` | `%s` |".formatted(api.getKey(), String.join("`, `", refused)));
      }
    }

    List<String> lines =
        Files.readAllLines(ApiTarget.getProjectDirectory().resolve("docs/reference/tools.md"));
    assertThat(
            lines.stream()
                .dropWhile(line -> !line.startsWith("| API |"))
                .skip(2)
                .takeWhile(line -> line.startsWith("|")))
        .containsExactlyElementsOf(rows);
  }

  private static Set<String> findRefusedParameters(JsonNode api, List<String> clientParameters) {
    Set<String> parameters = new TreeSet<>(clientParameters);
    parameters.addAll(api.path("params").propertyNames());
    parameters.remove("body");
    api.at("/url/paths").forEach(path -> parameters.removeAll(path.path("parts").propertyNames()));
    RouteCoverage routes = new RouteCoverage();
    Set<String> refused = new TreeSet<>();
    for (JsonNode path : api.at("/url/paths")) {
      // Valid as any name, and the only metric of the cluster state that is served.
      String uri = path.get("path").asString().replaceAll("\\{\\w+}", "metadata");
      for (JsonNode method : path.get("methods")) {
        routes
            .findParameters(method.asString(), uri)
            .ifPresent(accepted -> refused.addAll(Sets.difference(parameters, accepted)));
      }
    }
    return refused;
  }

  private static List<String> readClientParameters(Path clientDirectory, String apiName)
      throws IOException {
    String name = CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.LOWER_CAMEL, apiName);
    Path file =
        clientDirectory.resolve(
            (name.contains(".") ? name.replace('.', '/') : "_core/" + name) + ".js");
    return Files.exists(file)
        ? CLIENT_PARAMETER
            .matcher(Files.readString(file))
            .results()
            .map(match -> match.group(1))
            .toList()
        : List.of();
  }
}
