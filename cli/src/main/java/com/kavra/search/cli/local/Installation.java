package com.kavra.search.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.Path;

/** The release whose JVM options and libraries a node uses. */
public record Installation(Path home, String classPath) {
  /** Returns that of this process. */
  public static Installation getCurrent() {
    return new Installation(
        Path.of(System.getProperty("kavra.home")), System.getProperty("java.class.path"));
  }

  /** Returns the unpacked archive or the built checkout in {@code home}. */
  public static Installation fromDirectory(Path home) {
    Path libraries =
        home.toAbsolutePath().resolve(Files.exists(home.resolve("pom.xml")) ? "target/lib" : "lib");
    checkArgument(
        Files.isDirectory(libraries) && Files.exists(home.resolve("config/jvm.options")),
        "--home must be an unpacked release or a built checkout, got %s",
        home);
    return new Installation(home.toAbsolutePath(), libraries + "/*");
  }

  String getOptionFileArgument(String fileName) {
    return "@" + home.resolve("config").resolve(fileName);
  }
}
