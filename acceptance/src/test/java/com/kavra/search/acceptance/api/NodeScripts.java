package com.kavra.search.acceptance.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Runs the tests in {@code src/test/js}, which use the official JavaScript client. */
final class NodeScripts {
  private static final Path DIRECTORY =
      ApiTarget.getProjectDirectory().resolve("acceptance/src/test/js");

  private NodeScripts() {}

  /** Returns whether Node.js and npm are on the {@code PATH}. */
  static boolean isInstalled() throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", "command -v node && command -v npm").start().waitFor()
        == 0;
  }

  /** Runs one test file, prints its output, and fails if it does. */
  static void runTest(String fileName, Map<String, String> environment)
      throws IOException, InterruptedException {
    installPackages();
    ExternalCommands.runCommand(
        DIRECTORY, environment, "node", "--test", "--test-reporter=spec", fileName);
  }

  /** Returns the {@code node_modules} directory. */
  static Path installPackages() throws IOException, InterruptedException {
    if (!Files.isDirectory(DIRECTORY.resolve("node_modules"))) {
      ExternalCommands.runCommand(
          DIRECTORY, Map.of(), "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund");
    }
    return DIRECTORY.resolve("node_modules");
  }
}
