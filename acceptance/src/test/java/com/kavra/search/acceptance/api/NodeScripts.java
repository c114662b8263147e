package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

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
    if (!Files.isDirectory(DIRECTORY.resolve("node_modules"))) {
      runCommand(Map.of(), "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund");
    }
    runCommand(environment, "node", "--test", "--test-reporter=spec", fileName);
  }

  private static void runCommand(Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile("kavra-node", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      assertThat(process.waitFor(10, TimeUnit.MINUTES)).as("%s ended", builder.command()).isTrue();
      assertThat(process.exitValue()).as("exit code of %s", builder.command()).isZero();
    } finally {
      process.destroyForcibly();
      System.out.print(Files.readString(outputFile));
      Files.delete(outputFile);
    }
  }
}
