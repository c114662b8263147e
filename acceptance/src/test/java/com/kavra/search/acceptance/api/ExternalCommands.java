package com.kavra.search.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the programs that drive clients and tools. */
final class ExternalCommands {
  private ExternalCommands() {}

  /** Prints the output of {@code command}, and fails unless it exits with 0. */
  static void runCommand(Path directory, Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile("kavra-command", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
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
