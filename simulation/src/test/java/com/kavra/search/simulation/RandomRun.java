package com.kavra.search.simulation;

import com.kavra.search.cluster.controller.context.ControllerSettings;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.fault.FaultInjector;
import com.kavra.search.simulation.fault.RandomOperator;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * The run of one seed: a cluster of random size and settings serves clients while faults and
 * operator requests arrive at random, then the faults end and the cluster must recover.
 */
public final class RandomRun {
  private static final int STEP_COUNT = 30;
  private static final Duration MAX_STEP_INTERVAL = Duration.ofSeconds(2);

  /** What a run did. Two runs of one seed must have equal summaries. */
  public record Summary(long eventCount, long simulatedNanos, int successCount, int failureCount) {}

  private RandomRun() {}

  public static Summary run(long seed) {
    return run(seed, UnaryOperator.identity());
  }

  /** Like {@link #run(long)}, with settings that {@code settingsEditor} has changed. */
  public static Summary run(long seed, UnaryOperator<SimulationSettings> settingsEditor) {
    SplittableRandom random = new SplittableRandom(seed).split();
    SimulatedCluster cluster =
        SimulatedCluster.start(
            seed, random.nextInt(3, 7), settingsEditor.apply(drawSettings(seed, random)));
    cluster.createIndex(random.nextInt(2, 5), random.nextInt(2, 4));
    Simulator simulator = cluster.getSimulator();
    Workload workload = new Workload(cluster);
    Checkers checkers = Checkers.attach(cluster, workload);
    FaultInjector faults = new FaultInjector(cluster);
    RandomOperator operator = new RandomOperator(cluster);

    workload.setWriteTimeout(Duration.ofMillis(random.nextBoolean() ? 30_000 : 1_500));
    workload.setDynamicFieldProbability(random.nextInt(3) == 0 ? 0.02 : 0);
    workload.start(Duration.ofMillis(60));
    faults.degradeNetwork();
    int diskLossStep = random.nextInt(3 * STEP_COUNT);
    double faultProbability = random.nextDouble(0.2, 0.7);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (step == diskLossStep) {
        faults.loseDisk();
        faults.degradeNetwork();
      } else if (random.nextDouble() < faultProbability) {
        faults.injectFault();
      } else {
        operator.sendRandomRequest();
        // Moves and rollovers are quick, so they would otherwise meet few writes.
        cluster.getServingNodes().stream().limit(2).forEach(workload::sendRandomWrites);
      }
      simulator.runFor(Duration.ofNanos(simulator.drawSkewedNanos(MAX_STEP_INTERVAL)));
    }
    faults.endAllFaults();
    workload.stop();
    faults.waitForFreeSpaceDetection();
    operator.stop();
    checkers.checkSettledState();
    return new Summary(
        simulator.getScheduledEventCount(),
        simulator.getNowNanos(),
        workload.getSuccessCount(),
        workload.getFailures().size());
  }

  private static SimulationSettings drawSettings(long seed, SplittableRandom random) {
    SimulationSettings defaults = SimulationSettings.DEFAULT;
    Duration repairDelay = Duration.ofSeconds(random.nextBoolean() ? 60 : 3);
    // With these short periods, a clock jump expires tombstones, and idle sessions expire.
    ShardSettings shard = defaults.shard();
    ShardSettings expiringShard =
        new ShardSettings(
            shard.maxEntryBytes(),
            /* pipelineThresholdBytes= */ 1,
            shard.maxQueuedBytes(),
            shard.maxNodeQueuedBytes(),
            shard.minEntryInterval(),
            Duration.ofSeconds(40),
            Duration.ofSeconds(4),
            shard.comparisonInterval(),
            shard.aggregationMode());
    boolean hasShortPeriods = !random.nextBoolean();
    ShardSettings drawnShard = hasShortPeriods ? expiringShard : shard;
    // Frequent comparisons keep the logs busy, so each retention also runs without them.
    boolean comparesOften = hasShortPeriods != (seed % 4 == 3);
    return defaults
        .withController(ControllerSettings.DEFAULT.withDelays(repairDelay, Duration.ofSeconds(1)))
        .withShard(
            comparesOften ? drawnShard.withComparisonInterval(Duration.ofSeconds(1)) : drawnShard)
        .withWaves(
            (random.nextBoolean() ? WaveSettings.ALWAYS : WaveSettings.DEFAULT)
                .withForcedForwarding(seed % 3 == 1))
        // Only a cluster that is not finalized searches in two waves.
        .withFeatureVersion(seed % 5 == 4 ? FeatureVersion.V5 : FeatureVersion.LATEST);
  }
}
