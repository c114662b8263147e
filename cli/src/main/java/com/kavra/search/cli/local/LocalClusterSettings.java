package com.kavra.search.cli.local;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the nodes of a local cluster are launched. Stored in the cluster's directory.
 *
 * @param basePort the HTTP port of node-0
 * @param heap each node's maximum heap, as for {@code -Xmx}, or null for a share of the memory
 * @param cores the cores to divide among the nodes, or empty to leave the nodes unpinned
 * @param nodeProperties configuration for every node
 */
public record LocalClusterSettings(
    int basePort, @Nullable String heap, List<Integer> cores, Map<String, String> nodeProperties) {
  /** The distance from a node's HTTP port to its transport port, and so the node limit. */
  static final int TRANSPORT_PORT_OFFSET = 1000;

  private static final int MAX_BASE_PORT = 65_536 - 2 * TRANSPORT_PORT_OFFSET;

  public LocalClusterSettings {
    checkArgument(
        basePort > 0 && basePort <= MAX_BASE_PORT,
        "--base-port must be from 1 to %s, got %s",
        MAX_BASE_PORT,
        basePort);
    checkArgument(
        heap == null || heap.matches("[1-9]\\d*[mMgG]"),
        "--heap must be a size such as 512m or 4g, got [%s]",
        heap);
  }

  /** Parses a list of cores such as {@code 0-3,8}. */
  public static List<Integer> parseCores(String list) {
    checkArgument(
        list.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*"),
        "--cores must be a list such as 0-3,8, got [%s]",
        list);
    return Splitter.on(',')
        .splitToStream(list)
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  /** Returns the number of cores that the nodes have together. */
  int getCoreCount() {
    return cores.isEmpty() ? Runtime.getRuntime().availableProcessors() : cores.size();
  }

  /** Returns the cores of one node: an equal slice, or a single shared core if there are few. */
  List<Integer> selectCores(int nodeIndex, int nodeCount) {
    if (cores.isEmpty()) {
      return cores;
    }
    int coresPerNode = Math.max(1, cores.size() / nodeCount);
    int firstIndex = nodeIndex % (cores.size() / coresPerNode) * coresPerNode;
    return cores.subList(firstIndex, firstIndex + coresPerNode);
  }
}
