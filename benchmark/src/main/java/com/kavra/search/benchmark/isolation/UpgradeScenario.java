package com.kavra.search.benchmark.isolation;

import static com.google.common.base.Preconditions.checkState;

import com.kavra.search.benchmark.deployment.KavraCluster;
import com.kavra.search.benchmark.http.ClusterClient;
import com.kavra.search.benchmark.http.ReadinessProber;
import com.kavra.search.benchmark.load.RunResult;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/**
 * Rolls a cluster of an earlier release to this build, back and forward again, and finalizes it, at
 * half of the peak rate. A partition move and a snapshot start before each step.
 */
record UpgradeScenario(ScenarioContext context, List<Criterion> criteria, StressRunner runner) {
  private static final double LOAD_SHARE = 0.5;
  private static final String REPOSITORY_PATH = "/_snapshot/upgrade";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  /** Lets the requests to a disabled node finish. */
  void runPhases() {
    KavraCluster launcher = context.cluster().getLaunchedCluster();
    checkState(launcher.isOtherBuild(), "this scenario needs --home with the previous release");
    getClient()
        .fetchJson(
            "PUT", REPOSITORY_PATH, "{\"type\":\"fs\",\"settings\":{\"location\":\"upgrade\"}}");
    runPhase(
        "roll forward", (timeline, prober) -> rollNodes(timeline, prober, /* isRollback= */ false));
    runPhase(
        "roll back", (timeline, prober) -> rollNodes(timeline, prober, /* isRollback= */ true));
    runPhase(
        "roll forward again",
        (timeline, prober) -> rollNodes(timeline, prober, /* isRollback= */ false));
    runPhase("finalize", (timeline, _) -> finalizeUpgrade(timeline));
  }

  private void runPhase(String phase, StressRunner.Steps steps) {
    RunResult run = runner.runPhase(phase, runner.createMainPlan(LOAD_SHARE), steps);
    criteria.addAll(Criterion.requireMainJobLimits(phase, run));
  }

  private void rollNodes(StressTimeline timeline, ReadinessProber prober, boolean isRollback) {
    ScenarioCluster cluster = context.cluster();
    timeline.waitForNextWindow();
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      startMoveAndSnapshot(timeline);
      if (isRollback) {
        cluster.getLaunchedCluster().rollBackNode(nodeIndex);
      } else {

        cluster.getLaunchedCluster().upgradeNode(nodeIndex);
      }
      waitUntil(
          timeline,
          "health is green",
          () -> prober.areAllReady() && cluster.reportsHealth(0, "green"));
    }
    timeline.waitForNextWindow();
  }

  private void finalizeUpgrade(StressTimeline timeline) {
    timeline.waitForNextWindow();
    startMoveAndSnapshot(timeline);
    getClient().fetchJson("POST", "/_kavra/upgrade/finalize", "");
    waitUntil(
        timeline,
        "the upgrade is finalized",
        () ->
            getClient().fetchJson("GET", "/_kavra/upgrade", "").required("finalized").asBoolean());
    timeline.waitFor(context.phaseDuration());
  }

  /** Either is refused while an earlier one runs, so the event records the statuses. */
  private void startMoveAndSnapshot(StressTimeline timeline) {
    String indexName = context.cluster().getIndex();
    List<JsonNode> owners =
        getClient()
            .fetchJson("GET", "/_kavra/cluster", "")
            .required("indices")
            .valueStream()
            .filter(index -> index.required("name").asString().equals(indexName))
            .flatMap(index -> index.requiredAt("/generations/0/shards_by_slot").valueStream())
            .distinct()
            .toList();
    checkState(owners.size() > 1, "a move needs two shards, but the index has one; use --nodes 5");
    String move = "{\"generation\":0,\"slot\":0,\"target_shard\":%s}".formatted(owners.get(1));
    timeline.recordEvent(
        "move %d, snapshot %d"
            .formatted(
                getClient().sendRequest("POST", "/_kavra/" + indexName + "/move", move).status(),
                getClient()
                    .sendRequest("PUT", REPOSITORY_PATH + "/" + UUID.randomUUID(), "")
                    .status()));
  }

  private static void waitUntil(
      StressTimeline timeline, String description, BooleanSupplier condition) {
    checkState(
        Double.isFinite(timeline.waitUntil(description, STEP_TIMEOUT, condition)),
        "waited %s s until %s",
        STEP_TIMEOUT.toSeconds(),
        description);
  }

  private ClusterClient getClient() {
    return context.cluster().getClient();
  }
}
