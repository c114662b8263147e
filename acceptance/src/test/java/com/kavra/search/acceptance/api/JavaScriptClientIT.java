package com.kavra.search.acceptance.api;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaScriptClientIT {
  @Test
  void runsEverySupportedCall(@TempDir Path directory) throws Exception {
    assumeTrue(NodeScripts.isInstalled(), "Node.js and npm are not installed");
    try (ApiTarget target = ApiTarget.open(directory, 3)) {
      NodeScripts.runTest("client.test.mjs", Map.of("KAVRA_URL", target.client().baseUrl()));
    }
  }
}
