package com.kavra.search.benchmark.isolation;

import com.kavra.search.benchmark.deployment.NodeFault;
import com.kavra.search.benchmark.deployment.NodeSlowdown;
import com.kavra.search.benchmark.load.RequestClass;
import com.kavra.search.benchmark.load.Variant;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * The isolation scenarios of docs/reference/benchmark-scenarios.md, and the stress scenarios of
 * docs/reference/benchmark-scenarios.md.
 */
public enum ScenarioKind {
  EXPENSIVE_SEARCHES(Variant.MAIN),
  BACKLOG_DRAIN(Variant.MAIN),
  BACKLOG_RESTART(Variant.MAIN),
  OVERLOAD(Variant.MAIN),
  SEARCH_OVERLOAD(Variant.SEARCHES_ALONE),
  WRITE_OVERLOAD(Variant.UPDATES_ALONE),
  RAMP_AFTER_LOAD,
  ROLLING_RESTART,
  ROLLING_UPGRADE,
  EMPTY_DISK,
  CLUSTER_CRASH,
  STALLED_NODE,
  CPU_CONTENTION,
  SLOW_DISK,
  HALF_SPEED_NODES,
  STALLING_NODES,
  MOVING_SLOWNESS,
  KILLED_NODE,
  PAUSED_NODE,
  ZONE_LOSS,
  BATCH_WRITES,
  INDEXING_LAG,
  SALE;

  private final Variant peakVariant;
  private final boolean isStress;

  /** Creates an isolation scenario. */
  ScenarioKind(Variant peakVariant) {
    this.peakVariant = peakVariant;
    this.isStress = false;
  }

  /** Creates a stress scenario. */
  ScenarioKind() {
    this.peakVariant = Variant.MAIN;
    this.isStress = true;
  }

  /** Returns whether it uses a {@link StressRunner}, and clients with a short timeout. */
  public boolean isStress() {
    return isStress;
  }

  /** Returns the traffic whose highest sustained rate is the scenario's peak rate. */
  public Variant getPeakVariant() {
    return peakVariant;
  }

  /** Returns the default latency window, which is the resolution of a recovery time. */
  public Duration getWindow() {
    return peakVariant == Variant.MAIN && this != OVERLOAD
        ? Duration.ofSeconds(5)
        : OverloadScenario.WINDOW;
  }

  /** Runs the scenario. If a step fails, the result has the criteria so far and a missed one. */
  public ScenarioResult runScenario(ScenarioContext context) {
    List<Criterion> criteria = new ArrayList<>();
    StressRunner runner = new StressRunner(context, criteria);
    ColdNodeScenario coldNode = new ColdNodeScenario(context, criteria, runner);
    SlowNodeScenario slowNode = new SlowNodeScenario(context, criteria, runner);
    UnevenNodesScenario unevenNodes = new UnevenNodesScenario(context, criteria, runner);
    NodeFailureScenario failure = new NodeFailureScenario(context, criteria, runner);
    AdmissionScenario admission = new AdmissionScenario(context, criteria, runner);
    try {
      switch (this) {
        case EXPENSIVE_SEARCHES -> new ExpensiveSearchScenario(context, criteria).runPhases();
        case BACKLOG_DRAIN -> new BacklogScenario(context, criteria).runDrainPhases();
        case BACKLOG_RESTART -> new BacklogScenario(context, criteria).runRestartPhases();
        case OVERLOAD, SEARCH_OVERLOAD ->
            new OverloadScenario(context, criteria, peakVariant, RequestClass.SIMPLE_SEARCH)
                .runPhases();
        case WRITE_OVERLOAD ->
            new OverloadScenario(context, criteria, peakVariant, RequestClass.WRITE).runPhases();
        case RAMP_AFTER_LOAD -> coldNode.runRampAfterLoad();
        case ROLLING_RESTART -> coldNode.runRollingRestart(context.cluster().getLaunchedCluster());
        case ROLLING_UPGRADE -> new UpgradeScenario(context, criteria, runner).runPhases();
        case EMPTY_DISK -> coldNode.runEmptyDiskRejoin();
        case CLUSTER_CRASH -> coldNode.runClusterCrash();
        case STALLED_NODE -> slowNode.runPhase(NodeSlowdown.STALLS);
        case CPU_CONTENTION -> slowNode.runPhase(NodeSlowdown.CPU_CONTENTION);
        case SLOW_DISK -> slowNode.runPhase(NodeSlowdown.SLOW_DISK);
        case HALF_SPEED_NODES -> unevenNodes.runHalfSpeed();
        case STALLING_NODES -> unevenNodes.runShortStalls();
        case MOVING_SLOWNESS -> unevenNodes.runMovingSlowness();
        case KILLED_NODE -> failure.runLeaderFailure("killed node", NodeFault.KILL);
        case PAUSED_NODE -> failure.runLeaderFailure("paused node", NodeFault.PAUSE);
        case ZONE_LOSS -> failure.runZoneLoss();
        case BATCH_WRITES -> admission.runBatchWrites();
        case INDEXING_LAG -> admission.runIndexingLag();
        case SALE -> admission.runSale();
      }
    } catch (IllegalStateException | UncheckedIOException | CompletionException e) {
      criteria.add(Criterion.requireAtMost("stopped", String.valueOf(e.getMessage()), 1, 0));
    }
    return new ScenarioResult(this, List.copyOf(criteria), runner.getWindows());
  }
}
