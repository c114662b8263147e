package com.kavra.search.testing;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Finds the optional programs that some tests need. */
public final class Programs {
  private Programs() {}

  public static Optional<File> findOnPath(String programName) {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .map(entry -> Path.of(entry, programName))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst();
  }
}
