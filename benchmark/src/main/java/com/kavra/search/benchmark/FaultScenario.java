package com.kavra.search.benchmark;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.deployment.NodeFault;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.load.LoadSettings;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.report.FaultResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Fails and recovers nodes in turn during one run. The next node fails as soon as the cluster is
 * green. As behind a load balancer, a node gets no requests from just before its fault until it has
 * recovered.
 *
 * @param outageDuration how long a node stays killed or paused
 * @param healthWaiter blocks until the cluster is green
 */
record FaultScenario(
    Target target,
    List<Integer> nodeIndexes,
    Duration outageDuration,
    LoadSettings settings,
    Runnable healthWaiter,
    Consumer<String> progress) {
  /** Lets the requests in flight on a node finish, because a kill would close their connections. */
  private static final Duration DRAIN_DURATION = Duration.ofMillis(250);

  /** {@code traffic} sends requests until its argument becomes true, and returns their results. */
  List<FaultResult> runScenario(NodeFault fault, Function<BooleanSupplier, RunResult> traffic) {
    long startNanos = System.nanoTime() + settings.leadIn().toNanos();
    CompletableFuture<List<Duration>> steps =
        CompletableFuture.supplyAsync(
            () -> runSteps(fault, startNanos), Thread.ofPlatform().daemon()::start);
    List<RunResult.Window> windows = traffic.apply(steps::isDone).windows();
    List<Duration> faultOffsets = steps.join();
    List<FaultResult> results = new ArrayList<>();
    for (int i = 0; i < faultOffsets.size(); i++) {
      long lastWindowIndex =
          i + 1 < faultOffsets.size()
              ? faultOffsets.get(i + 1).dividedBy(settings.window())
              : windows.size();
      results.add(
          FaultResult.summarizeWindows(
              fault,
              nodeIndexes.get(i),
              windows.stream()
                  .limit(lastWindowIndex + 1)
                  .skip(faultOffsets.get(i).dividedBy(settings.window()))
                  .toList()));
    }
    return results;
  }

  /** Fails each node once, with {@code faults} in turn. Does nothing if there are none. */
  void injectFaults(List<NodeFault> faults, Consumer<String> recordEvent) {
    for (int i = 0; i < nodeIndexes.size() && !faults.isEmpty(); i++) {
      injectFault(faults.get(i % faults.size()), nodeIndexes.get(i), recordEvent);
    }
  }

  /** Returns the time of each fault, from the start of the run. */
  private List<Duration> runSteps(NodeFault fault, long startNanos) {
    List<Duration> faultOffsets = new ArrayList<>();
    Uninterruptibles.sleepUninterruptibly(settings.leadIn().plus(settings.window()));
    for (int nodeIndex : nodeIndexes) {
      faultOffsets.add(Duration.ofNanos(System.nanoTime() - startNanos).plus(DRAIN_DURATION));
      injectFault(
          fault,
          nodeIndex,
          description ->
              progress.accept(
                  "%.1f s: %s".formatted((System.nanoTime() - startNanos) / 1e9, description)));
    }
    Uninterruptibles.sleepUninterruptibly(settings.window().multipliedBy(2));
    return faultOffsets;
  }

  private void injectFault(NodeFault fault, int nodeIndex, Consumer<String> recordEvent) {
    ClusterClient client = target.getClient();
    client.excludeNode(nodeIndex);
    Uninterruptibles.sleepUninterruptibly(DRAIN_DURATION);
    recordEvent.accept("%s node-%d".formatted(fault, nodeIndex));
    try {
      fault.failAndRecoverNode(target.getLaunchedCluster(), nodeIndex, outageDuration);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recordEvent.accept("node-%d is running".formatted(nodeIndex));
    client.includeAllNodes();
    healthWaiter.run();
    recordEvent.accept("the cluster is green");
  }
}
