package com.kavra.search.scheduler;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the kernel how to schedule the JVM's own threads. */
public final class JvmThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(JvmThreads.class);
  private static final int CPU_MASK_WORD_COUNT = 128;

  private JvmThreads() {}

  /** Affects the threads that exist, which are all with the options of a dedicated node. */
  public static void configureScheduling() throws IOException {
    if (!KernelPriority.isSupported()) {
      return;
    }

    // The kernel often wakes two collector threads on one core, and a pause ends before it moves
    // either. See journal/pauses.md.
    List<Integer> collectorIds = listThreadIds("GC Thread#");
    if (collectorIds.size() > 1) {
      assignDisjointCpus(collectorIds);
    }
  }

  /**
   * Gives the optimizing compiler the priority of searches, which cannot be undone. After a warm
   * node's first flush or scan, it would take half of four cores from them for seconds. A saturated
   * cold node recovers sooner without this. See journal/restart-warm-up.md.
   */
  public static void lowerCompilerPriority() {
    if (!KernelPriority.isSupported()) {
      return;
    }
    try {
      listThreadIds("C2 Compiler").forEach(KernelPriority.SEARCH::applyToThread);
    } catch (IOException e) {
      LOGGER.warn("Cannot lower the priority of the compiler's threads", e);
    }
  }

  /** Divides the CPUs that this process may use among the threads. */
  private static void assignDisjointCpus(List<Integer> threadIds) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment allowed = arena.allocate(JAVA_LONG, CPU_MASK_WORD_COUNT);
      int status = (int) Libc.GET_AFFINITY.invokeExact(0, allowed.byteSize(), allowed);
      int[] cpus = BitSet.valueOf(allowed.toArray(JAVA_LONG)).stream().toArray();
      for (int threadIndex = 0;
          threadIndex < Math.min(threadIds.size(), cpus.length);
          threadIndex++) {
        BitSet assigned = new BitSet();
        for (int i = threadIndex; i < cpus.length; i += threadIds.size()) {
          assigned.set(cpus[i]);
        }
        MemorySegment mask = arena.allocateFrom(JAVA_LONG, assigned.toLongArray());
        int threadId = threadIds.get(threadIndex);
        status |= (int) Libc.SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
      }
      if (status != 0) {
        LOGGER.debug("The kernel refused the CPU affinity of the collector's threads");
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot set the CPU affinity of the collector's threads", e);
    }
  }

  private static List<Integer> listThreadIds(String namePrefix) throws IOException {
    List<Integer> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith(namePrefix)) {
            threadIds.add(Integer.valueOf(thread.getFileName().toString()));
          }
        } catch (IOException e) {
          LOGGER.debug("Thread {} has ended", thread, e);
        }
      }
    }
    return threadIds;
  }
}
