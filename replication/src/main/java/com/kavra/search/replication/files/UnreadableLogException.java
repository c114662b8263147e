package com.kavra.search.replication.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A log, or a file that its replay needs, cannot be read. If that repeats, the replica must be
 * replaced.
 */
public final class UnreadableLogException extends IOException {
  private static final long serialVersionUID = 1;

  public UnreadableLogException(Path file, IOException cause) {
    super("cannot read " + file + ": " + cause.getMessage(), cause);
  }

  /** Returns the content of a log's {@code file}, or throws this exception. */
  public static byte[] readFile(Path file) throws UnreadableLogException {
    try (InputStream input = Files.newInputStream(file)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UnreadableLogException(file, e);
    }
  }
}
