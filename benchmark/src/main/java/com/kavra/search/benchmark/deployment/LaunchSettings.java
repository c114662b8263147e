package com.kavra.search.benchmark.deployment;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How to start a local cluster. Node {@code i} serves HTTP on port {@code basePort + i}.
 *
 * @param cores the cores that the nodes divide among themselves, or null for no pinning
 * @param heap each node's heap size, or null for the launcher's default
 * @param kavraHome the build of Kavra Search that the nodes run, or null for this one
 */
public record LaunchSettings(
    ClusterDirectory directory,
    int nodeCount,
    int basePort,
    @Nullable CoreList cores,
    @Nullable String heap,
    @Nullable Path kavraHome) {

  /** Returns the URLs of the first {@code count} nodes. */
  public List<URI> getUrls(int count) {
    return IntStream.range(0, count)
        .mapToObj(nodeIndex -> URI.create("http://127.0.0.1:" + (basePort + nodeIndex)))
        .toList();
  }
}
