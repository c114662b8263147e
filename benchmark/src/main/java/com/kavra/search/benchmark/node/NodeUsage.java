package com.kavra.search.benchmark.node;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * The resource use and background work of the measured node in a period.
 *
 * @param cpuNanosByPool by thread name without its number
 * @param pauseNanos each safepoint, including the time to reach it
 * @param mergingSeconds the seconds in which a merge ran or waited
 * @param segmentCount at the end of the period
 */
record NodeUsage(
    Map<String, Long> cpuNanosByPool,
    long generatorCpuNanos,
    List<Long> pauseNanos,
    int flushCount,
    int mergeCount,
    int mergingSeconds,
    long checkpointCount,
    int segmentCount) {
  long getCpuNanos() {
    return cpuNanosByPool.values().stream().mapToLong(Long::longValue).sum();
  }

  LongSummaryStatistics summarizePauses() {
    return pauseNanos.stream().mapToLong(Long::longValue).summaryStatistics();
  }

  NodeUsage addUsage(NodeUsage later) {
    Map<String, Long> cpuNanos = new TreeMap<>(cpuNanosByPool);
    later.cpuNanosByPool.forEach((pool, nanos) -> cpuNanos.merge(pool, nanos, Long::sum));
    return new NodeUsage(
        cpuNanos,
        generatorCpuNanos + later.generatorCpuNanos,
        ImmutableList.copyOf(Iterables.concat(pauseNanos, later.pauseNanos)),
        flushCount + later.flushCount,
        mergeCount + later.mergeCount,
        mergingSeconds + later.mergingSeconds,
        checkpointCount + later.checkpointCount,
        later.segmentCount);
  }
}
