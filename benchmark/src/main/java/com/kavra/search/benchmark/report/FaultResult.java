package com.kavra.search.benchmark.report;

import com.kavra.search.benchmark.deployment.NodeFault;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import java.util.List;

/**
 * What clients saw from the fault of one node to that of the next, which includes its recovery.
 *
 * @param simpleP99Millis of the worst window
 */
public record FaultResult(
    NodeFault fault,
    int nodeIndex,
    double simpleP99Millis,
    long searchErrorCount,
    double longestWriteMillis,
    long writeErrorCount) {

  public static FaultResult summarizeWindows(
      NodeFault fault, int nodeIndex, List<RunResult.Window> windows) {
    double p99Millis = 0;
    long searchErrorCount = 0;
    double longestWriteMillis = 0;
    long writeErrorCount = 0;
    for (RunResult.Window window : windows) {
      p99Millis = Math.max(p99Millis, window.getLatency(RequestClass.SIMPLE_SEARCH).p99());
      searchErrorCount +=
          window.getTraffic(RequestClass.SIMPLE_SEARCH).getErrorCount()
              + window.getTraffic(RequestClass.PROBE).getErrorCount();
      longestWriteMillis =
          Math.max(longestWriteMillis, window.getLatency(RequestClass.WRITE).max());
      writeErrorCount += window.getTraffic(RequestClass.WRITE).getErrorCount();
    }
    return new FaultResult(
        fault, nodeIndex, p99Millis, searchErrorCount, longestWriteMillis, writeErrorCount);
  }
}
