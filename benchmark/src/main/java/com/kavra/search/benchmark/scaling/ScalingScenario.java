package com.kavra.search.benchmark.scaling;

import com.google.common.util.concurrent.Uninterruptibles;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.load.RateLimits;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.RunResult;
import com.kavra.search.benchmark.scaling.ClusterTimeline.Sample;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * Grows a cluster, rolls its index over and shrinks it again while traffic runs. The steps run on a
 * thread of their own, which samples the cluster map whenever it waits.
 */
public final class ScalingScenario {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_REBALANCE_DURATION = Duration.ofMinutes(10);
  private static final Duration MAX_RESIZE_DURATION = Duration.ofMinutes(30);

  /** The planner may be idle for a moment between two rounds of moves. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(5);

  private static final Executor NEW_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  /** Fails nodes, and returns when they have recovered. */
  @FunctionalInterface
  public interface FaultInjector {
    void injectFaults(Consumer<String> recordEvent);
  }

  private final ScalingPlan plan;
  private final ClusterClient client;
  private final String index;
  private final NodeResizer resizer;
  private final FaultInjector faultInjector;
  private final Consumer<String> progress;
  private final ClusterTimeline timeline;
  private final PlacementMeter placementMeter;
  private final List<ScalingResult.Event> events = new CopyOnWriteArrayList<>();
  private final List<String> missedLimits = new CopyOnWriteArrayList<>();
  private final long startNanos = System.nanoTime();

  public ScalingScenario(
      ScalingPlan plan,
      ClusterClient client,
      String index,
      NodeResizer resizer,
      FaultInjector faultInjector,
      Consumer<String> progress) {
    this.plan = plan;
    this.client = client;
    this.index = index;
    this.resizer = resizer;
    this.faultInjector = faultInjector;
    this.progress = progress;
    this.timeline = new ClusterTimeline(index);
    this.placementMeter = new PlacementMeter(index);
  }

  /** {@code traffic} sends requests until its argument becomes true, and returns their results. */
  public ScalingResult runScenario(Function<BooleanSupplier, RunResult> traffic) {
    CompletableFuture<Void> steps =
        CompletableFuture.runAsync(this::runSteps, NEW_THREAD)
            .exceptionally(
                failure -> {
                  missedLimits.add("the scenario stopped: " + failure.getMessage());
                  return null;
                });
    RunResult run = traffic.apply(steps::isDone);
    missedLimits.addAll(run.missedLimits());
    for (RunResult.Window window : run.windows()) {
      double p99 = window.getLatency(RequestClass.SIMPLE_SEARCH).p99();
      if (p99 > RateLimits.MAX_P99_MILLIS) {
        missedLimits.add(
            "simple search p99 %.0f ms in the window at %.0f s"
                .formatted(p99, window.startSeconds()));
      }
    }
    return new ScalingResult(List.copyOf(events), timeline.getSamples(), List.copyOf(missedLimits));
  }

  /** Rollovers take turns at three points: during the growth, at the peak, and at the end. */
  private void runSteps() {
    waitUntil(_ -> false, plan.steadyDuration());
    resizeCluster(plan.initialNodeCount(), plan.peakNodeCount());
    rollOver((plan.rolloverCount() + 2) / 3);
    runWithFaults(this::waitForBalance);
    rollOver((plan.rolloverCount() + 1) / 3);
    waitUntil(_ -> false, plan.steadyDuration());
    if (plan.finalNodeCount() != plan.peakNodeCount()) {
      runWithFaults(() -> resizeCluster(plan.peakNodeCount(), plan.finalNodeCount()));
    }
    rollOver(plan.rolloverCount() / 3);
    waitForBalance();
    waitUntil(_ -> false, plan.steadyDuration());
  }

  private void runWithFaults(Runnable step) {
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(() -> faultInjector.injectFaults(this::recordEvent), NEW_THREAD);
    try {
      step.run();
    } finally {
      faults.join();
    }
  }

  private void resizeCluster(int currentNodeCount, int targetNodeCount) {
    if (currentNodeCount == targetNodeCount) {
      return;
    }
    recordEvent("Resizing from %d to %d nodes".formatted(currentNodeCount, targetNodeCount));
    CompletableFuture<Void> resize =
        CompletableFuture.runAsync(
            () -> resizer.resizeCluster(currentNodeCount, targetNodeCount), NEW_THREAD);
    Predicate<Sample> isResized =
        sample ->
            resize.isCompletedExceptionally()
                || (resize.isDone() && sample.nodeCount() == targetNodeCount);
    if (!waitUntil(isResized, MAX_RESIZE_DURATION)) {
      throw new IllegalStateException(
          "the cluster did not reach %d nodes in %d s"
              .formatted(targetNodeCount, MAX_RESIZE_DURATION.toSeconds()));
    }
    resize.join();
    recordEvent("Reached %d nodes".formatted(targetNodeCount));
  }

  private void rollOver(int count) {
    for (int rollover = 0; rollover < count; rollover++) {
      client.fetchBody("POST", "/_kavra/" + index + "/rollover", "");
      recordEvent("Rolled over");
      waitUntil(_ -> false, IDLE_DURATION);
    }
  }

  private void waitForBalance() {
    double deadlineSeconds = getSeconds() + MAX_REBALANCE_DURATION.toSeconds();
    while (waitUntil(Sample::isRebalancing, IDLE_DURATION)) {
      if (getSeconds() > deadlineSeconds) {
        missedLimits.add(
            "rebalancing took more than %d s".formatted(MAX_REBALANCE_DURATION.toSeconds()));
        return;
      }
    }
    Sample last = timeline.getSamples().getLast();
    recordEvent("Balanced, after %d partition moves in all".formatted(last.movedPartitionCount()));
    progress.accept("  " + placementMeter.finishRebalancing());
    if (last.nodesWithDataCount() < last.nodeCount()) {
      missedLimits.add(
          "%d of %d nodes hold data".formatted(last.nodesWithDataCount(), last.nodeCount()));
    }
  }

  /** Takes samples until one satisfies {@code condition}, and returns false on a timeout. */
  private boolean waitUntil(Predicate<Sample> condition, Duration timeout) {
    double deadlineSeconds = getSeconds() + timeout.toSeconds();
    while (getSeconds() < deadlineSeconds) {
      Uninterruptibles.sleepUninterruptibly(SAMPLE_INTERVAL);
      if (takeSample().filter(condition).isPresent()) {
        return true;
      }
    }
    return false;
  }

  private Optional<Sample> takeSample() {
    try {
      JsonNode cluster = client.fetchJson("GET", "/_kavra/cluster", "");
      placementMeter.addSample(cluster);
      return Optional.of(timeline.addSample(getSeconds(), cluster));
    } catch (UncheckedIOException e) {
      return Optional.empty(); // The node was killed in mid-request; the next sample asks another.
    }
  }

  private void recordEvent(String description) {
    events.add(new ScalingResult.Event(getSeconds(), description));
    progress.accept("%.0f s: %s".formatted(getSeconds(), description));
  }

  private double getSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
