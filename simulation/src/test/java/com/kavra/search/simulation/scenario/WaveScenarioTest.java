package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.WaveSettings;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.check.Checkers;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two-wave searches of 13 shards, with 10 ms on every link. */
final class WaveScenarioTest {
  private static final int SHARD_COUNT = 13;
  private static final int PAGE_SIZE = 20;
  private static final Duration ROUND_TRIP = Duration.ofMillis(20);

  private final Multiset<String> sentTypeNames = HashMultiset.create();
  private SimulatedCluster cluster;
  private Simulator simulator;
  private Workload workload;
  private SimulatedNode coordinator;

  @ParameterizedTest
  @CsvSource({"V3, 2", "V4, 2"})
  void takesTwoRoundTrips(FeatureVersion version, long expectedCount) {
    startCluster(version);

    long[] counts = LongStream.generate(this::countRoundTrips).limit(200).sorted().toArray();

    assertThat(counts[counts.length / 2]).isEqualTo(expectedCount);
    assertThat(counts[counts.length * 3 / 4]).isEqualTo(expectedCount);
  }

  @Test
  void busyCoordinatorRarelySendsAMessageForABarrier() {
    startCluster(FeatureVersion.V5);

    for (int i = 0; i < 1500; i++) {
      workload.searchPage(coordinator, 1 + i % 40);
      simulator.runFor(Duration.ofNanos(250_000));
    }

    assertThat(sentTypeNames.count("read.start_barrier"))
        .isPositive()
        .isLessThan(sentTypeNames.count("search.prepared_query") / 10);
  }

  @Test
  void busyCoordinatorTakesTwoRoundTrips() {
    startCluster(FeatureVersion.V5);
    List<Long> counts = new ArrayList<>();

    for (int i = 0; i < 400; i++) {
      long startNanos = simulator.getNowNanos();
      var _ =
          workload
              .searchPage(coordinator, PAGE_SIZE)
              .thenRun(
                  () -> counts.add((simulator.getNowNanos() - startNanos) / ROUND_TRIP.toNanos()));
      simulator.runFor(Duration.ofMillis(1));
    }

    assertThat(counts.subList(100, 300)).containsOnly(2L);
  }

  /** The searches are 5 ms apart, so the fault meets each of their phases. */
  @ParameterizedTest
  @CsvSource({"V5, false", "V5, true", "V6, false", "V6, true"})
  void noSearchFailsWhenAnotherNodeStops(FeatureVersion version, boolean isCrash) {
    startCluster(version);
    for (SimulatedNode node : cluster.getNodes().subList(0, 6)) {
      simulator.schedule(
          ROUND_TRIP.multipliedBy(4), isCrash ? node::crash : node.getProcess()::pause);
      List<CompletableFuture<?>> searches = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        searches.add(workload.searchPage(coordinator, 1 + i));
        simulator.runFor(Duration.ofMillis(5));
      }

      simulator.runFor(ROUND_TRIP.multipliedBy(20));

      assertThat(searches).allMatch(CompletableFuture::isDone);
      assertThat(workload.getFailures()).isEmpty();
      node.ensureRunning();
      cluster.waitUntilSettled();
    }
  }

  private void startCluster(FeatureVersion version) {
    cluster =
        SimulatedCluster.start(
            1,
            SHARD_COUNT,
            SimulationSettings.DEFAULT.withWaves(WaveSettings.ALWAYS).withFeatureVersion(version));
    cluster.createIndex(SHARD_COUNT, SHARD_COUNT);
    simulator = cluster.getSimulator();
    workload = new Workload(cluster);
    Checkers.attach(cluster, workload);
    coordinator = cluster.getNodes().getLast();
    for (int i = 0; i < 300; i++) {
      simulator.waitFor(workload.indexDocument(coordinator, "id-" + i));
    }
    cluster.getNetwork().setMinDelay(ROUND_TRIP.dividedBy(2));
    cluster.getNetwork().setMaxDelay(Duration.ofNanos(100_000));
    // The hedge delays adapt to the network.
    for (int i = 0; i < 100; i++) {
      simulator.waitFor(workload.searchPage(coordinator, PAGE_SIZE));
    }
    cluster.getNetwork().addListener(message -> sentTypeNames.add(message.typeName()));
  }

  /** Changes the first page, and times its search. The checkers verify that it has the writes. */
  private long countRoundTrips() {
    simulator
        .getRandom()
        .ints(0, 300)
        .distinct()
        .limit(60)
        .mapToObj(number -> workload.indexDocument(coordinator, "id-" + number))
        .toList()
        .forEach(simulator::waitFor);
    long startNanos = simulator.getNowNanos();
    simulator.waitFor(workload.searchPage(coordinator, PAGE_SIZE));
    return (simulator.getNowNanos() - startNanos) / ROUND_TRIP.toNanos();
  }
}
