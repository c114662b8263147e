package com.kavra.search.benchmark.report;

import com.kavra.search.benchmark.deployment.NodeFault;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;

/**
 * What clients of the other nodes saw while one node was down.
 *
 * @param simpleP99Millis of the searches that were due in the window that starts with the fault
 * @param longestWriteMillis over the whole run; it shows how long writes stalled
 */
public record FaultResult(
    NodeFault fault,
    int nodeIndex,
    double simpleP99Millis,
    long searchErrorCount,
    double longestWriteMillis,
    long writeErrorCount) {

  public static FaultResult summarizeRun(
      NodeFault fault, int nodeIndex, RunResult run, int faultWindow) {
    // A window in which nothing succeeded may be absent. The error counts then tell why.
    double p99 =
        faultWindow < run.windows().size()
            ? run.windows().get(faultWindow).getLatency(RequestClass.SIMPLE_SEARCH).p99()
            : 0;
    RunResult.Traffic writes = run.getTraffic(RequestClass.WRITE);
    return new FaultResult(
        fault,
        nodeIndex,
        p99,
        run.getTraffic(RequestClass.SIMPLE_SEARCH).getErrorCount()
            + run.getTraffic(RequestClass.PROBE).getErrorCount(),
        writes.latency().max(),
        writes.getErrorCount());
  }
}
