package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.deployment.NodeSlowdown;
import com.kavra.search.benchmark.http.ReadinessProber;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Slows a shard's leader for one phase duration. Confined to one thread. */
record SlowNodeScenario(ScenarioContext context, List<Criterion> criteria, StressRunner runner) {

  private static final String PHASE = "slow leader";
  private static final Duration DETECTION_LIMIT = Duration.ofSeconds(5);
  private static final Duration RETURN_LIMIT = Duration.ofSeconds(60);
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(5);

  void runPhase(NodeSlowdown slowdown) {
    ScenarioCluster cluster = context.cluster();
    int nodeIndex = cluster.findLeaderIndex();
    ProcessHandle process = cluster.getLaunchedCluster().getProcess(nodeIndex);
    runner.runPhase(
        PHASE,
        runner.createMainPlan(),
        (timeline, prober) -> {
          Duration start = timeline.waitForNextWindow();
          timeline.exemptWindows(start, DETECTION_LIMIT);
          timeline.recordEvent("slowing node-" + nodeIndex);
          try (Closeable _ = slowdown.applyTo(process)) {
            checkDetection(timeline, prober, nodeIndex);
            timeline.waitFor(start.plus(context.phaseDuration()).minus(timeline.getOffset()));
          }
          timeline.recordEvent("the slowdown has ended");
          double seconds =
              timeline.waitUntil(
                  "health is green",
                  RETURN_LIMIT,
                  () -> prober.isReady(nodeIndex) && cluster.reportsHealth(nodeIndex, "green"));
          criteria.add(
              Criterion.requireAtMost(
                  PHASE, "Seconds until it returns", seconds, (double) RETURN_LIMIT.toSeconds()));
          timeline.waitFor(OBSERVATION_DURATION);
        });
  }

  private void checkDetection(StressTimeline timeline, ReadinessProber prober, int nodeIndex) {
    ScenarioCluster cluster = context.cluster();
    int peerIndex = (nodeIndex + 1) % cluster.getNodeCount();
    List.of(
            measureDetection(timeline, "it gets no clients", () -> !prober.isReady(nodeIndex)),
            measureDetection(
                timeline,
                "it leads no shard",
                () -> !cluster.findLeadership(nodeIndex).orElse(true)),
            measureDetection(
                timeline, "health is yellow", () -> cluster.reportsHealth(peerIndex, "yellow")))
        .forEach(criterion -> criteria.add(criterion.join()));
  }

  private CompletableFuture<Criterion> measureDetection(
      StressTimeline timeline, String description, BooleanSupplier condition) {
    return CompletableFuture.supplyAsync(
        () ->
            Criterion.requireAtMost(
                PHASE,
                "Seconds until " + description,
                timeline.waitUntil(description, context.phaseDuration(), condition),
                (double) DETECTION_LIMIT.toSeconds()),
        Thread.ofPlatform().daemon()::start);
  }
}
