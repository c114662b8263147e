package com.kavra.search.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The earlier release that is unpacked in the directory named by {@code -Dprevious.release}. */
public final class PreviousRelease {
  public static final String PROPERTY = "previous.release";

  /** Names the directory of a release before 0.5.0, which does not roll to this build. */
  public static final String OLDER_PROPERTY = "older.release";

  private PreviousRelease() {}

  public static Path getOlderDirectory() {
    return Path.of(System.getProperty(OLDER_PROPERTY));
  }

  public static Path getDirectory() {
    return Path.of(System.getProperty(PROPERTY));
  }

  /** Returns the libraries of an unpacked archive, or of a built checkout. */
  public static String getClassPath(Path directory) {
    return directory.resolve("lib/*") + File.pathSeparator + directory.resolve("target/lib/*");
  }

  /** Runs that release's {@code kavra cluster}, which must succeed. */
  public static void runClusterCommand(String subcommand, Path clusterDirectory, String... options)
      throws IOException, InterruptedException {
    runClusterCommand(getDirectory(), subcommand, clusterDirectory, options);
  }

  /** Like {@link #runClusterCommand}, for the release in {@link #OLDER_PROPERTY}. */
  public static void runOlderClusterCommand(
      String subcommand, Path clusterDirectory, String... options)
      throws IOException, InterruptedException {
    runClusterCommand(getOlderDirectory(), subcommand, clusterDirectory, options);
  }

  private static void runClusterCommand(
      Path home, String subcommand, Path clusterDirectory, String... options)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                home.resolve("bin/kavra").toString(),
                "cluster",
                subcommand,
                "--dir",
                clusterDirectory.toString()));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
