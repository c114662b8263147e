package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.kavra.search.server.http.RouteCoverage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaScriptClientIT {
  @Test
  void runsEverySupportedCall(@TempDir Path directory) throws Exception {
    assumeTrue(NodeScripts.isInstalled(), "Node.js and npm are not installed");
    Path responseLog = directory.resolve("responses.log");
    try (ApiTarget target = ApiTarget.open(directory, 3)) {
      NodeScripts.runTest(
          "client.test.mjs",
          Map.of("KAVRA_URL", target.client().baseUrl(), "RESPONSE_LOG", responseLog.toString()));
    }

    RouteCoverage coverage = new RouteCoverage();
    assertThat(coverage.getMissingCalls()).contains("GET [/]", "HEAD [/]", "PUT [/{index}]");
    for (String line : Files.readAllLines(responseLog)) {
      String[] fields = line.split(" ", -1);
      coverage.recordResponse(fields[0], fields[1], Integer.parseInt(fields[2]));
    }
    assertThat(coverage.getMissingCalls()).as("routes without a successful call").isEmpty();
  }
}
