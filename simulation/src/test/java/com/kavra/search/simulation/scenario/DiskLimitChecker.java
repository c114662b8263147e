package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks that no copy or export of a shard or partition takes the disk space that a node needs to
 * accept writes. Clients must not write meanwhile.
 *
 * <p>The growth of other files is left out. Logs and metadata are as large as the simulated
 * reserve. A node is no longer checked once an export may take its reserve, after repeated
 * failures.
 */
final class DiskLimitChecker {
  private static final int BLOCK_BYTES = 1024;
  private static final Pattern COPIED_FILE =
      Pattern.compile(".*/(partition-\\d+|(imports|exports|download)/.*)");

  /** {@code minOtherBytes} is the lowest size so far of the files that are no copies. */
  private record Sample(long freeBytes, long minOtherBytes, int reserveExportCount) {}

  private final Map<SimulatedNode, Sample> samplesByNode = new LinkedHashMap<>();
  private final Supplier<String> description;

  DiskLimitChecker(Supplier<String> description) {
    this.description = description;
  }

  /** Does nothing if {@code node} refuses writes already. */
  void addNode(SimulatedNode node) {
    if (!lacksDiskReserve(node)) {
      samplesByNode.put(
          node,
          new Sample(
              node.getMachine().measureFreeBytes(),
              measureOtherBytes(node),
              node.getEngines().getReserveExportCount()));
    }
  }

  void removeNode(SimulatedNode node) {
    samplesByNode.remove(node);
  }

  void checkNodes() {
    samplesByNode
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().getEngines().getReserveExportCount()
                    > entry.getValue().reserveExportCount);
    samplesByNode.replaceAll(this::checkNode);
  }

  private Sample checkNode(SimulatedNode node, Sample previous) {
    long freeBytes = node.getMachine().measureFreeBytes();
    if (freeBytes == previous.freeBytes) {
      return previous;
    }
    long otherBytes = measureOtherBytes(node);
    long minOtherBytes = Math.min(otherBytes, previous.minOtherBytes);
    long requiredBytes = node.getEngines().getRequiredFreeBytes();
    assertThat(freeBytes + otherBytes - minOtherBytes)
        .as(() -> "free bytes that copies leave on " + node + ": " + description.get())
        .isGreaterThanOrEqualTo(requiredBytes);
    return new Sample(freeBytes, minOtherBytes, previous.reserveExportCount);
  }

  static boolean lacksDiskReserve(SimulatedNode node) {
    return node.getMachine().measureFreeBytes() < node.getEngines().getRequiredFreeBytes();
  }

  private static long measureOtherBytes(SimulatedNode node) {
    if (!Files.exists(node.getDataDirectory())) {
      return 0;
    }
    try (Stream<Path> paths = Files.walk(node.getDataDirectory())) {
      long totalBytes = 0;
      for (Path path : paths.filter(it -> !COPIED_FILE.matcher(it.toString()).matches()).toList()) {
        totalBytes += Math.ceilDiv(Files.size(path), BLOCK_BYTES) * BLOCK_BYTES;
      }
      return totalBytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
