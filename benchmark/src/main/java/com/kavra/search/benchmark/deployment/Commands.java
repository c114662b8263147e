package com.kavra.search.benchmark.deployment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs external commands. */
final class Commands {
  private Commands() {}

  /** Waits for {@code command}, and throws with its output if it fails. */
  static void runCommand(List<String> command) {
    try {
      // A file rather than a pipe, which a background child of the command would keep open.
      Path output = Files.createTempFile("kavra-bench", ".log");
      try {
        Process process =
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        int exitCode = process.onExit().join().exitValue();
        if (exitCode != 0) {
          throw new IllegalStateException(
              "'%s' exited with %d: %s"
                  .formatted(String.join(" ", command), exitCode, Files.readString(output)));
        }
      } finally {
        Files.delete(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot run '%s': %s".formatted(String.join(" ", command), e.getMessage()), e);
    }
  }
}
