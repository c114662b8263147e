package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.fanout.WideCluster.Period;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Credit, routing and hedging under open-loop load, in simulated time. */
final class WideClusterTest {
  private static final Duration TASK_TIME = Duration.ofNanos(600_000);
  private static final Duration SETTLING_TIME = Duration.ofMillis(3500);
  private static final Duration PERIOD = Duration.ofSeconds(2);

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 3, 10})
  void overloadIsRefusedBeforeAnyShardWorksOnIt(double load) {
    WideCluster wide = startCluster();
    var _ = wide.offerLoad(load, SETTLING_TIME);

    Period overload = wide.offerLoad(load, PERIOD);
    var _ = wide.offerLoad(0.6, Duration.ofMillis(200));
    Period recovery = wide.offerLoad(0.6, PERIOD);

    assertThat(overload.answeredLoad()).isGreaterThan(0.95);
    assertThat(overload.wastedShare()).isLessThan(0.02);
    assertThat(overload.p99Millis()).isLessThan(100);
    assertThat(recovery.failedShare()).isLessThan(0.001);
  }

  @Test
  void shardWhoseReplicasAreAllSlowWastesNoWorkOfTheOthers() {
    WideCluster wide = startCluster();
    wide.nodes.subList(0, 3).forEach(node -> node.sliceDelay = TASK_TIME.multipliedBy(2));
    var _ = wide.offerLoad(0.8, SETTLING_TIME);

    Period period = wide.offerLoad(0.8, PERIOD);

    assertThat(period.answeredLoad()).isGreaterThan(0.95 * 0.5);
    assertThat(period.wastedShare()).isLessThan(0.02);
    assertThat(period.p99Millis()).isLessThan(100);
  }

  /** Each coordinator has under one search in flight, and may be refused only for its cost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyCoordinatorsWithFewSearchesKeepTheGoodput(boolean areSearchesCostly) {
    WideCluster wide = new WideCluster(20, Duration.ofMillis(4));
    wide.nodes.forEach(node -> node.hasOnlyCostlyTasks = areSearchesCostly);

    var _ = wide.offerLoad(3, Duration.ofSeconds(4));
    Period period = wide.offerLoad(3, Duration.ofSeconds(3));

    assertThat(period.answeredLoad()).isGreaterThan(0.9);
    assertThat(period.wastedShare()).isLessThan(0.02);
    assertThat(period.p99Millis()).isLessThan(100);
  }

  /** With tasks this long, even a constant rate of 92% of the capacity has a p99 over 160 ms. */
  @ParameterizedTest
  @CsvSource({"false, 250", "true, 275"})
  void manyCoordinatorsWithLongTasksAnswerNinetyPercentOfTheCapacity(
      boolean areSearchesCostly, double maxP99Millis) {
    WideCluster wide = new WideCluster(20, Duration.ofMillis(12));
    wide.nodes.forEach(node -> node.hasOnlyCostlyTasks = areSearchesCostly);

    var _ = wide.offerLoad(3, Duration.ofSeconds(8));
    Period period = wide.offerLoad(3, Duration.ofSeconds(8));

    assertThat(period.answeredLoad()).isGreaterThan(0.9);
    assertThat(period.wastedShare()).isLessThan(0.02);
    assertThat(period.p99Millis()).isLessThan(maxP99Millis);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 10})
  void lateMessagesAndStalledBarriersDoNotProlongAnOverload(long seed) {
    WideCluster wide = startClusterOnSlowNetwork(seed);

    var _ = wide.offerLoad(1.5, Duration.ofSeconds(1));
    var _ = wide.offerLoad(0.8, Duration.ofSeconds(1));

    assertThat(wide.offerLoad(0.8, PERIOD).failedShare()).isLessThan(0.001);
  }

  @Test
  void coldReplicaOfEachShardCausesNoRefusal() {
    WideCluster wide = startClusterOnSlowNetwork(/* seed= */ 1);
    for (int i = 0; i < wide.nodes.size(); i += 3) {
      wide.nodes.get(i).sliceDelay = Duration.ofMillis(8);
    }

    assertThat(wide.offerLoad(0.55, Duration.ofSeconds(4)).failedShare()).isZero();
  }

  @Test
  void nodesAtHalfSpeedKeepTheirShare() {
    WideCluster wide = startCluster();
    wide.nodes.get(0).sliceDelay = TASK_TIME.multipliedBy(2);
    wide.nodes.get(4).sliceDelay = TASK_TIME.multipliedBy(2);

    assertHealthy(wide.offerLoad(0.8, PERIOD));
  }

  @Test
  void nodesThatStallOftenKeepTheLatency() {
    WideCluster wide = startCluster();
    wide.stallPeriodically(wide.nodes.get(0), Duration.ofMillis(20), Duration.ofMillis(100));
    wide.cluster.simulator.runFor(Duration.ofMillis(37));
    wide.stallPeriodically(wide.nodes.get(4), Duration.ofMillis(20), Duration.ofMillis(100));

    assertHealthy(wide.offerLoad(0.6, PERIOD));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchesThroughOtherNodesSurviveAKillOrAPause(boolean isKill) {
    WideCluster wide = startCluster();
    ReadNode victim = wide.coordinators.removeFirst();
    wide.cluster.simulator.schedule(
        Duration.ofMillis(500), isKill ? victim.process::crash : victim.process::pause);

    assertHealthy(wide.offerLoad(0.6, PERIOD));
  }

  /** Counts work: each of 159 nodes coordinates 190 searches a second. */
  @Test
  void messagesOfFiftyThreeShardsAreBoundedByTheTick() {
    WideCluster wide = new WideCluster(53, Duration.ofNanos(20_000));
    wide.nodes.forEach(node -> node.barrierDelay = Duration.ofMillis(5));
    wide.halveSpeedInBursts(wide.nodes.getFirst(), Duration.ofMillis(50));

    Period period = wide.offerLoad(0.2, Duration.ofMillis(120));

    assertHealthy(period);
    assertThat(period.messagesPerNodeAndSecond()).isLessThan(3700);
    assertThat(period.wastedShare()).isLessThan(0.02);
  }

  private static WideCluster startClusterOnSlowNetwork(long seed) {
    WideCluster wide = new WideCluster(seed, 13, Duration.ofMillis(1));
    wide.cluster.network.setMaxDelay(Duration.ofMillis(12));
    wide.cluster.network.setMinDelay(Duration.ofMillis(4));
    wide.cluster.network.setLateMessages(0.01, Duration.ofMillis(40));
    wide.nodes.forEach(node -> node.barrierDelay = Duration.ofMillis(8));
    wide.stallBarriersAtRandom(Duration.ofMillis(40), Duration.ofMillis(150));
    var _ = wide.offerLoad(0.5, Duration.ofSeconds(1));
    return wide;
  }

  private static WideCluster startCluster() {
    WideCluster wide = new WideCluster(4, TASK_TIME);
    var _ = wide.offerLoad(0.5, Duration.ofSeconds(1));
    return wide;
  }

  private static void assertHealthy(Period period) {
    assertThat(period.failedShare()).isZero();
    assertThat(period.p99Millis()).isLessThan(50);
  }
}
