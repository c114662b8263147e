package com.kavra.search.cli.local;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Chooses the JVM and its options for a node, from the share of the machine that it has. */
final class NodeCommandLine {
  private static final int MIN_DEDICATED_CORES = 2;
  private static final long MIN_HEAP_MEGABYTES = 512;

  private NodeCommandLine() {}

  /** Returns the command up to and including {@code kavra node}. */
  static List<String> create(LocalClusterSettings settings, int nodeIndex, int nodeCount) {
    List<String> command = new ArrayList<>();
    if (System.getProperty("os.name").equals("Linux")) {
      // A session of its own keeps the node running when the terminal closes.
      command.add("setsid");
    }
    List<Integer> cores = settings.selectCores(nodeIndex, nodeCount);
    if (!cores.isEmpty()) {
      command.addAll(List.of("taskset", "-c", Joiner.on(',').join(cores)));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getOptionFileArgument("jvm.options"));
    int coreCount =
        cores.isEmpty() ? Runtime.getRuntime().availableProcessors() / nodeCount : cores.size();
    if (coreCount >= MIN_DEDICATED_CORES) {
      command.add(getOptionFileArgument("dedicated-node.options"));
      command.add("-XX:ActiveProcessorCount=" + coreCount);
      if (settings.heap() != null) {
        command.addAll(List.of("-Xms" + settings.heap(), "-XX:+AlwaysPreTouch"));
      }
    } else {
      command.add(getOptionFileArgument("shared-node.options"));
    }
    command.add("-Xmx" + (settings.heap() != null ? settings.heap() : computeHeap(nodeCount)));
    Splitter.on(' ')
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("KAVRA_JAVA_OPTS", ""))
        .forEach(command::add);
    command.addAll(List.of("com.kavra.search.cli.KavraCommand", "node"));
    return command;
  }

  private static String getOptionFileArgument(String fileName) {
    return "@" + Path.of(System.getProperty("kavra.home"), "config", fileName);
  }

  /** Divides a third of the machine's memory among the nodes. */
  private static String computeHeap(int nodeCount) {
    long memoryMegabytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return Math.max(MIN_HEAP_MEGABYTES, memoryMegabytes / 3 / nodeCount) + "m";
  }
}
