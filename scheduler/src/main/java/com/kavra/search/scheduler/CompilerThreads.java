package com.kavra.search.scheduler;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the JVM's optimizing compiler. After a node's first flush or first scan it
 * recompiles for seconds, and would take up to half of four cores from the search workers. See
 * journal/scheduler.md.
 */
public final class CompilerThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerThreads.class);

  private CompilerThreads() {}

  /** Affects the threads that exist, which are all with -XX:-UseDynamicNumberOfCompilerThreads. */
  public static void lowerPriority() throws IOException {
    if (!KernelPriority.isSupported()) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isOptimizingCompiler(thread)) {
          KernelPriority.SEARCH.applyToThread(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
  }

  private static boolean isOptimizingCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException e) {
      LOGGER.debug("Thread {} has ended", thread, e);
      return false;
    }
  }
}
