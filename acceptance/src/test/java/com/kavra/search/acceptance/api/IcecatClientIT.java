package com.kavra.search.acceptance.api;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.kavra.search.acceptance.TestCluster;
import com.kavra.search.cli.local.LocalNode;
import com.kavra.search.client.RestClient;
import com.kavra.search.model.codec.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JavaScript client and Searchkit on real products, checked against OpenSearch. */
@Tag("long")
class IcecatClientIT {
  @ParameterizedTest
  @ValueSource(strings = {"icecat.test.mjs", "searchkit.test.mjs"})
  void agreesWithOpenSearch(String script, @TempDir Path directory) throws Exception {
    assumeTrue(NodeScripts.isInstalled(), "Node.js and npm are not installed");
    List<String> texts = IcecatSearches.readRatedTexts(IcecatIndex.requireDataDirectory());
    RestClient openSearch = IcecatIndex.requireOpenSearch();
    try (TestCluster cluster = TestCluster.start(directory, 3)) {
      IcecatIndex.importProducts(openSearch);
      IcecatIndex.importProducts(cluster.getClient(0));

      NodeScripts.runTest(
          script,
          Map.of(
              "KAVRA_URLS",
                  cluster.getLocalCluster().getNodes().stream()
                      .map(LocalNode::getUrl)
                      .collect(joining(",")),
              "OPENSEARCH_URL", openSearch.baseUrl(),
              "QUERY_TEXTS", Json.MAPPER.writeValueAsString(texts)));
    }
  }
}
