package com.kavra.search.benchmark.deployment;

import java.util.List;

/**
 * What the nodes used during one run, summed over the nodes. A figure that could not be observed is
 * 0: process figures need the cluster directory, and the last two need Kavra Search.
 *
 * @param seconds the interval that the CPU figures cover
 * @param residentBytes the peak resident memory, mapped files included
 * @param anonymousBytes the peak resident memory without mapped files
 * @param diskBytes the size of the data directories at the end
 * @param bufferedDocuments the documents that await indexing, once a second
 */
public record ServerUsage(
    double seconds,
    double cpuSeconds,
    long residentBytes,
    long anonymousBytes,
    long diskBytes,
    double shardSearchCpuSeconds,
    List<Long> bufferedDocuments) {

  public double getCpuCores() {
    return cpuSeconds / seconds;
  }
}
