package com.kavra.search.acceptance.faults;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.kavra.search.acceptance.PreviousRelease;
import com.kavra.search.acceptance.faults.inject.FaultInjector;
import com.kavra.search.acceptance.faults.inject.FaultKind;
import com.kavra.search.acceptance.faults.inject.MinorityCut;
import com.kavra.search.acceptance.faults.inject.ProxiedCluster;
import com.kavra.search.acceptance.faults.workload.ListingVectors;
import com.kavra.search.acceptance.faults.workload.RecordedWorkload;
import com.kavra.search.acceptance.faults.workload.VoterLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the recorded history of real node processes under faults, moves and rollovers. The seed
 * fixes the faults and each client's choices, but not the timing. A failure keeps the nodes' logs.
 */
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies listen on several loopback addresses")
final class FaultToleranceIT {
  private static final int FAULTS_PER_ROUND = 2 * FaultKind.values().length;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsEveryPromiseUnderEachKindOfFault() throws IOException {
    runFaults(
        1, 4, /* dedicatedNodeCount= */ 0, FaultKind.values().length, List.of(), VoterLimit.THREE);
  }

  @Test
  @Tag("long")
  void keepsEveryPromiseWithVectors() throws IOException {
    runFaultsOnIndex(ListingVectors.INDEX_PREFIX);
  }

  @Test
  @Tag("long")
  void keepsEveryPromiseWithScriptLoops() throws IOException {
    runFaultsOnIndex(RecordedWorkload.SCRIPTED_INDEX_PREFIX);
  }

  private void runFaultsOnIndex(String indexPrefix) throws IOException {
    long seed = getLongRunSeed();
    try (var cluster = new ProxiedCluster(directory, 4, 0, List.of())) {
      cluster.start();
      var injector = new FaultInjector(cluster, new SplittableRandom(seed), CheckedRound::logEvent);
      CheckedRound.runOnIndex(
          indexPrefix + seed,
          cluster.getClients(),
          seed,
          directory,
          VoterLimit.THREE,
          () -> injector.injectUntil(Integer.getInteger("faults.count", FaultKind.values().length)),
          injector::getTimeSinceLastFault);
      cluster.assertNoNodeExited();
    }
  }

  /** The short default repair delay makes replicas be replaced while their node is only cut off. */
  @Test
  @Tag("long")
  void keepsEveryPromiseUnderManyFaults() throws IOException {
    runManyFaults(/* defaultNodeCount= */ 5, VoterLimit.THREE);
  }

  /** With six nodes, shards and the metadata group alternate between three and five voters. */
  @Test
  @Tag("long")
  void keepsEveryPromiseWhileEveryCopyVotes() throws IOException {
    runManyFaults(/* defaultNodeCount= */ 6, VoterLimit.DEFAULT);
  }

  private void runManyFaults(int defaultNodeCount, VoterLimit voterLimit) throws IOException {
    runFaults(
        getLongRunSeed(),
        Integer.getInteger("faults.nodes", defaultNodeCount),
        Integer.getInteger("faults.dedicated.nodes", 2),
        Integer.getInteger("faults.count", 500),
        List.of(
            "cluster.repair_delay=" + System.getProperty("faults.repair.delay", "5s"),
            "shard.write_aggregation=" + System.getProperty("faults.write.aggregation", "auto")),
        voterLimit);
  }

  /** One history spans both releases, so every write that the old one acknowledged is checked. */
  @Test
  @Tag("long")
  @EnabledIfSystemProperty(named = PreviousRelease.PROPERTY, matches = ".+")
  void keepsEveryPromiseAcrossAnUpgrade() throws IOException {
    long seed = getLongRunSeed();
    try (var cluster = new ProxiedCluster(directory, 4, 0, List.of())) {
      cluster.startPreviousRelease();
      var injector = new FaultInjector(cluster, new SplittableRandom(seed), CheckedRound::logEvent);
      CheckedRound.run(
          cluster.getClients(),
          seed,
          directory,
          VoterLimit.THREE,
          () -> {
            sleepUninterruptibly(Duration.ofSeconds(40));
            cluster.upgradeNodes(/* stopInterval= */ Duration.ofSeconds(5));
            CheckedRound.logEvent("upgraded");
            injector.injectUntil(FaultKind.values().length);
          },
          injector::getTimeSinceLastFault);
      cluster.assertNoNodeExited();
    }
  }

  /** Of two shards on six nodes, one has its majority outside the metadata group. */
  @Test
  @Tag("long")
  void keepsEveryPromiseWhileTheMajorityOfAShardServesBehindACut() throws IOException {
    try (var cluster = new ProxiedCluster(directory, 6, 0, List.of("cluster.repair_delay=3s"))) {
      cluster.start();
      for (int seed = 1; seed <= 3; seed++) {
        CheckedRound.run(
            cluster.getClients(),
            seed,
            directory,
            () -> {
              sleepUninterruptibly(Duration.ofSeconds(8));
              MinorityCut.inject(cluster, Duration.ofSeconds(45));
            });
      }
    }
  }

  private static long getLongRunSeed() {
    return Long.getLong("faults.seed", System.currentTimeMillis());
  }

  private void runFaults(
      long seed,
      int nodeCount,
      int dedicatedNodeCount,
      int minFaultCount,
      List<String> nodeProperties,
      VoterLimit voterLimit)
      throws IOException {
    CheckedRound.logEvent("seed %d, %d nodes in %s".formatted(seed, nodeCount, directory));
    var random = new SplittableRandom(seed);
    try (var cluster =
        new ProxiedCluster(directory, nodeCount, dedicatedNodeCount, nodeProperties)) {
      cluster.start();
      var injector = new FaultInjector(cluster, random.split(), CheckedRound::logEvent);
      while (injector.getFaultCount() < minFaultCount) {
        int targetCount = Math.min(minFaultCount, injector.getFaultCount() + FAULTS_PER_ROUND);
        try {
          CheckedRound.run(
              cluster.getClients(),
              random.nextInt(Integer.MAX_VALUE),
              directory,
              voterLimit,
              () -> injector.injectUntil(targetCount),
              injector::getTimeSinceLastFault);
        } catch (ConditionTimeoutException e) {
          // A node that has exited is the likelier cause, and the timeout does not name it.
          cluster.assertNoNodeExited();
          throw e;
        }
        cluster.assertNoNodeExited();
        CheckedRound.logEvent("no violation after " + injector.getFaultCount() + " faults");
      }
    }
  }
}
