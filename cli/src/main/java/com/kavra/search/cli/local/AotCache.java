package com.kavra.search.cli.local;

import com.google.common.base.Splitter;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;

/**
 * The JVM's ahead-of-time cache for the nodes of one cluster: classes that a training run has
 * already parsed, verified and linked. A node that maps it starts with less CPU time, and its first
 * requests do not wait for class loading. The cache is optional, so a failed training run costs
 * only that gain. See journal/scale-bottlenecks.md.
 */
final class AotCache {
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final Path cacheFile;

  AotCache(Path clusterDirectory) {
    directory = clusterDirectory.resolve("aot-cache");
    cacheFile = directory.resolve(computeBuildFingerprint() + ".aot");
  }

  /** Runs the training unless this build has a cache. Deletes the caches of other builds. */
  void createIfMissing(int basePort) throws IOException {
    if (Files.exists(cacheFile)) {
      return;
    }
    deleteIfExists(directory);
    Files.createDirectories(directory);
    Path dataDirectory = directory.resolve("training-data");
    Path outputFile = directory.resolve("incomplete.aot");
    List<String> command = NodeCommandLine.createTrainingCommand(outputFile);
    command.addAll(
        List.of("--dir", dataDirectory.toString(), "--base-port", Integer.toString(basePort)));
    Process training =
        NodeCommandLine.startProcess(
            Installation.getCurrent(), command, directory.resolve("training.log"));
    if (!Polling.waitUntil(TRAINING_TIMEOUT, () -> !training.isAlive())) {
      training.destroyForcibly().onExit().join();
    }
    deleteIfExists(dataDirectory);
    if (training.exitValue() == 0 && Files.exists(outputFile)) {
      Files.move(outputFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Returns the JVM options that map the cache, or none if this build has no cache. */
  List<String> getJvmOptions() {
    return Files.exists(cacheFile) ? List.of("-XX:AOTCache=" + cacheFile) : List.of();
  }

  /** The JVM refuses a cache from another JDK or from other jar files. */
  private static String computeBuildFingerprint() {
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
    hasher.putUnencodedChars(Runtime.version().toString());
    for (String entry :
        Splitter.on(File.pathSeparatorChar).split(System.getProperty("java.class.path"))) {
      hasher.putUnencodedChars(entry).putLong(new File(entry).lastModified());
    }
    return hasher.hash().toString();
  }

  private static void deleteIfExists(Path path) throws IOException {
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
