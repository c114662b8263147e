package com.kavra.search.cli.local;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Chooses the JVM and its options for a node, from the share of the machine that it has. */
final class NodeCommandLine {
  private static final int MIN_DEDICATED_CORES = 2;
  private static final long MIN_HEAP_MEGABYTES = 512;

  private static final long MAX_SMALL_HEAP_MEGABYTES = 10 << 10;
  private static final Pattern HEAP_OR_FILE_OPTION =
      Pattern.compile("^(-Xmx|-XX:MaxHeapSize|-XX:VMOptionsFile|@)");
  private static final String SHARED_OPTIONS_FILE_NAME = "shared-node.options";
  private static final String LARGE_HEAP_OPTIONS_FILE_NAME = "large-heap.options";

  private NodeCommandLine() {}

  /** Returns the command up to and including {@code kavra node}. */
  static List<String> create(
      Installation installation,
      LocalClusterSettings settings,
      int nodeIndex,
      int nodeCount,
      AotCache aotCache) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("os.name").equals("Linux")) {
      // A session of its own keeps the node running when the terminal closes. It is also a
      // scheduling group, in which a low-priority thread cannot starve and hold up a safepoint.
      command.add("setsid");
    }
    List<Integer> cores = settings.selectCores(nodeIndex, nodeCount);
    if (!cores.isEmpty()) {
      command.addAll(List.of("taskset", "-c", Joiner.on(',').join(cores)));
    }
    long heapMegabytes = computeHeapMegabytes(settings.heap(), nodeCount);
    List<String> jvmOptions = new ArrayList<>();
    if (hasDedicatedCores(settings, nodeCount)) {
      jvmOptions.add(installation.getOptionFileArgument("dedicated-node.options"));
      if (heapMegabytes > MAX_SMALL_HEAP_MEGABYTES && !mayOverrideWithSmallHeap()) {
        jvmOptions.add(installation.getOptionFileArgument(LARGE_HEAP_OPTIONS_FILE_NAME));
      }
      jvmOptions.add("-XX:ActiveProcessorCount=" + countCoresPerNode(settings, nodeCount));
      if (settings.heap() != null) {
        jvmOptions.addAll(List.of("-Xms" + settings.heap(), "-XX:+AlwaysPreTouch"));
      }
    } else {
      jvmOptions.add(installation.getOptionFileArgument(SHARED_OPTIONS_FILE_NAME));
      jvmOptions.addAll(aotCache.getJvmOptions());
    }
    jvmOptions.add("-Xmx" + (settings.heap() != null ? settings.heap() : heapMegabytes + "m"));
    command.addAll(createJavaCommand(installation, jvmOptions, "node"));
    return command;
  }

  /** Returns the command up to and including {@code kavra train}, for nodes that share cores. */
  static List<String> createTrainingCommand(Path cacheFile) {
    Installation installation = Installation.getCurrent();
    return createJavaCommand(
        installation,
        List.of(
            installation.getOptionFileArgument(SHARED_OPTIONS_FILE_NAME),
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:AOTCacheOutput=" + cacheFile,
            "-Xmx" + MIN_HEAP_MEGABYTES + "m"),
        "train");
  }

  /**
   * Starts {@code command} with the class path of {@code installation}, and appends its output to a
   * file.
   */
  static Process startProcess(Installation installation, List<String> command, Path logFile)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    // Not an argument, because the JDK truncates the command line that identifies a node's process.
    builder.environment().put("CLASSPATH", installation.classPath());
    return builder.start();
  }

  static boolean hasDedicatedCores(LocalClusterSettings settings, int nodeCount) {
    return countCoresPerNode(settings, nodeCount) >= MIN_DEDICATED_CORES;
  }

  private static int countCoresPerNode(LocalClusterSettings settings, int nodeCount) {
    return settings.getCoreCount() / nodeCount;
  }

  private static List<String> createJavaCommand(
      Installation installation, List<String> jvmOptions, String subcommand) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(installation.getOptionFileArgument("jvm.options"));
    command.addAll(jvmOptions);
    command.addAll(listUserOptions());
    command.addAll(List.of("com.kavra.search.cli.KavraCommand", subcommand));
    return command;
  }

  private static List<String> listUserOptions() {
    return Splitter.on(' ')
        .omitEmptyStrings()
        .splitToList(System.getenv().getOrDefault("KAVRA_JAVA_OPTS", ""));
  }

  /** A heap size in the user's options applies to this process too. */
  private static boolean mayOverrideWithSmallHeap() {
    return listUserOptions().stream().anyMatch(HEAP_OR_FILE_OPTION.asPredicate())
        && Runtime.getRuntime().maxMemory() <= (MAX_SMALL_HEAP_MEGABYTES << 20);
  }

  /** Without {@code heap}, divides a third of the machine's memory among the nodes. */
  private static long computeHeapMegabytes(@Nullable String heap, int nodeCount) {
    if (heap != null) {
      long number = Long.parseLong(heap.substring(0, heap.length() - 1));
      return Ascii.toLowerCase(heap).endsWith("g") ? number << 10 : number;
    }
    long memoryMegabytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.max(MIN_HEAP_MEGABYTES, memoryMegabytes / 3 / nodeCount);
  }
}
