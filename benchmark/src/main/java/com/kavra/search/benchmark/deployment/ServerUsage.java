package com.kavra.search.benchmark.deployment;

import com.google.common.collect.Streams;
import java.util.List;

/**
 * What the nodes used during one run, summed over the nodes. A figure that could not be observed is
 * 0: OpenSearch has only the process figures, and only with the cluster directory.
 *
 * @param seconds the interval that the CPU figures cover
 * @param residentBytes the peak resident memory, mapped files included
 * @param anonymousBytes the peak resident memory without mapped files
 * @param diskBytes the size of the data directories at the end
 * @param bufferedDocuments the documents that await indexing, once a second
 * @param segmentCounts the segments of all replicas, once a second
 */
public record ServerUsage(
    double seconds,
    double cpuSeconds,
    long residentBytes,
    long anonymousBytes,
    long diskBytes,
    double shardSearchCpuSeconds,
    List<Long> bufferedDocuments,
    List<Long> segmentCounts) {
  /** Returns the sum with the usage of other nodes in the same run. */
  public ServerUsage addUsage(ServerUsage other) {

    return new ServerUsage(
        seconds,
        cpuSeconds + other.cpuSeconds,
        residentBytes + other.residentBytes,
        anonymousBytes + other.anonymousBytes,
        diskBytes + other.diskBytes,
        shardSearchCpuSeconds + other.shardSearchCpuSeconds,
        addSamples(bufferedDocuments, other.bufferedDocuments),
        addSamples(segmentCounts, other.segmentCounts));
  }

  private static List<Long> addSamples(List<Long> first, List<Long> second) {
    return Streams.zip(first.stream(), second.stream(), Long::sum).toList();
  }

  public double getCpuCores() {
    return cpuSeconds / seconds;
  }
}
