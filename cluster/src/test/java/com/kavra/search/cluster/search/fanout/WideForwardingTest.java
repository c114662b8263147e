package com.kavra.search.cluster.search.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.kavra.search.cluster.search.fanout.WideCluster.Period;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the nodes of 20 shards forward with default settings, and the messages that it saves. */
final class WideForwardingTest {
  private static final int SHARD_COUNT = 20;
  private static final int NODE_COUNT = 3 * SHARD_COUNT;
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** Each node has 60 searches a second. */
  private static final double BUSY_LOAD = 0.06;

  private final WideCluster wide = new WideCluster(SHARD_COUNT, Duration.ofNanos(50_000));
  private final Multiset<String> frameSenders = HashMultiset.create();
  private final Multiset<String> frameReceivers = HashMultiset.create();
  private int forwardedCount;

  WideForwardingTest() {
    wide.nodes.forEach(node -> node.barrierDelay = Duration.ofMillis(5));
    wide.cluster.network.addListener(
        message -> {
          if (message.typeName().equals("search.frame")
              || message.typeName().equals("search.query")) {
            frameSenders.add(message.fromHost());
            frameReceivers.add(message.toHost());
          }
          forwardedCount += message.typeName().equals("search.forward") ? 1 : 0;
        });
  }

  @Test
  void fewCoordinatorsSendFewerFramesEvenlyAndSurviveTheLossOfOne() {
    Period before = offerLoad(BUSY_LOAD, PERIOD);
    int earlierFrameCount = frameSenders.size();
    var _ = offerLoad(BUSY_LOAD, Duration.ofSeconds(5));
    Period after = offerLoad(BUSY_LOAD, PERIOD);

    assertThat(frameSenders.entrySet())
        .filteredOn(entry -> entry.getCount() > 5 * SHARD_COUNT)
        .hasSizeLessThanOrEqualTo(NODE_COUNT / 4);
    assertThat(frameSenders.size()).isLessThan(earlierFrameCount * 2 / 3);
    // The two other copies of a shard serve most frames in place of a coordinator.
    assertThat(frameReceivers.entrySet())
        .hasSize(NODE_COUNT)
        .allMatch(entry -> entry.getCount() < 0.55 * frameReceivers.size() / SHARD_COUNT);
    assertThat(after.failedShare()).isZero();
    assertThat(after.p99Millis()).isLessThan(before.p99Millis() + 10);

    String host =
        Collections.max(
                frameSenders.entrySet(), (left, right) -> left.getCount() - right.getCount())
            .getElement();
    ReadNode victim =
        wide.nodes.stream()
            .filter(node -> node.id.toString().equals(host))
            .findFirst()
            .orElseThrow();
    wide.coordinators.remove(victim);
    wide.cluster.simulator.schedule(Duration.ofMillis(100), victim.process::crash);
    Period failure = offerLoad(BUSY_LOAD, PERIOD);

    assertThat(failure.failedShare()).isZero();
    assertThat(failure.p99Millis()).isLessThan(50);
  }

  /** The watchdog alone hedges under 1%. The budget begins full, so over 5% are possible. */
  @Test
  void framesSpendPartOfTheBudgetOnEarlyHedges() {
    wide.cluster.changeSettings("{\"search.coordinator_count\":1000}");
    wide.coordinators.retainAll(List.copyOf(wide.nodes.subList(0, 1)));
    wide.cluster.network.setMinDelay(Duration.ofMillis(1));
    wide.cluster.network.setMaxDelay(Duration.ofMillis(3));
    wide.cluster.network.setLateMessages(0.01, Duration.ofMillis(60));

    var _ = offerLoad(BUSY_LOAD / 10, Duration.ofSeconds(2));

    FanOutMetrics metrics = wide.nodes.getFirst().dispatcher.getMetrics();
    assertThat((double) metrics.hedgedSubRequests().sum() / (double) metrics.subRequests().sum())
        .isBetween(0.02, 0.08);
  }

  @Test
  void idleNodesForwardNothing() {
    var _ = offerLoad(BUSY_LOAD / 10, Duration.ofSeconds(2));

    assertThat(forwardedCount).isZero();
  }

  @Test
  void onlyBusyNodeStopsForwarding() {
    wide.coordinators.retainAll(List.of(wide.nodes.getLast()));
    var _ = offerLoad(2 * BUSY_LOAD / NODE_COUNT, Duration.ofSeconds(11));
    assertThat(forwardedCount).isPositive();

    var _ = offerLoad(2 * BUSY_LOAD / NODE_COUNT, Duration.ofSeconds(2));
    assertThat(forwardedCount).isZero();
  }

  private Period offerLoad(double load, Duration duration) {
    frameSenders.clear();
    frameReceivers.clear();
    forwardedCount = 0;
    return wide.offerLoad(load, duration);
  }
}
