package com.kavra.search.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/** What a test can make happen to the {@link FaultyDisk} of another process. */
public enum DiskCommand {
  FAIL_NEXT_SYNC,
  FAIL_NEXT_WRITE,
  BLOCK_WRITES,
  RESUME_WRITES,
  /** Reverts the files, and ends the process. */
  LOSE_POWER;

  /** Sends this command, which applies to the files whose path contains {@code pathFragment}. */
  public void sendToProcess(Process process, String pathFragment) throws IOException {
    process.outputWriter(UTF_8).append(name() + " " + pathFragment + "\n").flush();
  }

  /** Runs the commands that arrive on the standard input, until it is closed. */
  static void serveCommands(FaultyDisk disk) {
    try (BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] words = line.split(" ", 2);
        valueOf(words[0]).applyToDisk(disk, path -> path.toString().contains(words[1]));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void applyToDisk(FaultyDisk disk, Predicate<Path> filter) throws IOException {
    switch (this) {
      case FAIL_NEXT_SYNC -> disk.failNextSync(filter);
      case FAIL_NEXT_WRITE -> disk.failNextWrite(filter);
      case BLOCK_WRITES -> disk.blockWrites();
      case RESUME_WRITES -> disk.resumeWrites();
      case LOSE_POWER -> disk.losePower(() -> Runtime.getRuntime().halt(1));
    }
  }
}
