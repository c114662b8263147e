package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.kavra.search.cluster.shard.ShardSettings;
import com.kavra.search.cluster.shard.aggregation.AggregationMode;
import com.kavra.search.cluster.shard.protocol.AggregationMessages;
import com.kavra.search.cluster.shard.protocol.ShardMessages;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.replication.ReplicationSettings;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.RandomRun;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import com.kavra.search.simulation.engine.MemoryEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Write batches that pass aggregators. The messages are counted, and the times are simulated. */
final class WriteAggregationScenarioTest {
  private static final int NODE_COUNT = Integer.getInteger("kavra.node.count", 33);
  private static final int SHARD_COUNT = Integer.getInteger("kavra.shard.count", 11);
  private static final int BULK_SIZE = Integer.getInteger("kavra.bulk.size", 20);
  private static final int BULKS_PER_SECOND = Integer.getInteger("kavra.bulk.rate", 2000);
  private static final int ID_COUNT = 1000;

  enum AggregatorFault {
    CRASH,
    PAUSE,
    SLOWNESS
  }

  private final Multiset<String> sentTypeNames = HashMultiset.create();
  private final Multiset<String> aggregatorHosts = HashMultiset.create();
  private final List<SimulatedNode> coordinators = new ArrayList<>();
  private SimulatedCluster cluster;
  private Simulator simulator;
  private int bulkCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("kavra.seed.count", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheInvariantsUnderFaults(long seed) {
    RandomRun.run(
        seed,
        settings ->
            settings.withShard(settings.shard().withAggregationMode(AggregationMode.ALWAYS)));
  }

  @Test
  void aggregatorsServeOnlyAHighRate() {
    startCluster(FeatureVersion.LATEST);
    sendBulks(BULKS_PER_SECOND / 10, Duration.ofMillis(600));
    assertThat(aggregatorHosts).isEmpty();
    sendBulks(BULKS_PER_SECOND, Duration.ofMillis(250));
    double directMessageCount = countBatchMessages() / (BULKS_PER_SECOND / 4.0);
    sendBulks(BULKS_PER_SECOND, Duration.ofMillis(900));

    List<Long> latencyMillis = sendBulks(BULKS_PER_SECOND, Duration.ofMillis(250));

    assertThat(countBatchMessages() / (BULKS_PER_SECOND / 4.0))
        .as("%s", sentTypeNames)
        .isLessThan(directMessageCount / 2.5);
    assertThat(latencyMillis.getLast()).isLessThan(35);
    simulator.runFor(Duration.ofSeconds(1));
    sendBulks(BULKS_PER_SECOND / 10, Duration.ofMillis(100));
    assertThat(aggregatorHosts).isEmpty();
  }

  @Test
  void clusterOfTheEarlierVersionUsesNoAggregator() {
    startCluster(
        FeatureVersion.V5, AggregationMode.ALWAYS, /* nodeCount= */ 4, /* shardCount= */ 2);

    sendBulks(/* bulksPerSecond= */ 100, Duration.ofMillis(300));

    assertThat(sentTypeNames)
        .contains(ShardMessages.WRITE.name())
        .doesNotContain(
            AggregationMessages.ADVISE_AGGREGATION.name(), AggregationMessages.AGGREGATE.name());
  }

  @ParameterizedTest
  @EnumSource
  void coordinatorsReplaceAnAggregator(AggregatorFault fault) {
    startCluster(
        FeatureVersion.LATEST, AggregationMode.ALWAYS, /* nodeCount= */ 9, /* shardCount= */ 9);

    sendBulks(/* bulksPerSecond= */ 200, Duration.ofMillis(500));
    String host = Multisets.copyHighestCountFirst(aggregatorHosts).iterator().next();
    SimulatedNode aggregator =
        cluster.getNodes().stream()
            .filter(node -> node.getName().equals(host))
            .findFirst()
            .orElseThrow();
    coordinators.removeIf(node -> aggregatorHosts.contains(node.getName()));
    coordinators.subList(3, coordinators.size()).clear();
    switch (fault) {
      case CRASH -> aggregator.getProcess().crash();
      case PAUSE -> aggregator.getProcess().pause();
      case SLOWNESS -> cluster.getNetwork().setHostDelay(host, Duration.ofMillis(10));
    }

    List<Long> latencyMillis = sendBulks(/* bulksPerSecond= */ 200, Duration.ofSeconds(4));
    sendBulks(/* bulksPerSecond= */ 200, Duration.ofMillis(500));

    // The node may also have led a shard.
    assertThat(latencyMillis.getLast()).isLessThan(2000);
    assertThat(aggregatorHosts.elementSet()).isNotEmpty().doesNotContain(host);
  }

  private void startCluster(FeatureVersion version) {
    startCluster(version, AggregationMode.AUTO, NODE_COUNT, SHARD_COUNT);
  }

  private void startCluster(
      FeatureVersion version, AggregationMode mode, int nodeCount, int shardCount) {
    cluster =
        SimulatedCluster.start(
            /* seed= */ 1,
            nodeCount,
            SimulationSettings.DEFAULT
                .withShard(ShardSettings.DEFAULT.withAggregationMode(mode))
                .withReplication(ReplicationSettings.DEFAULT)
                .withDiskBytes(1L << 30)
                .withFeatureVersion(version));
    cluster.createIndex(4 * shardCount, shardCount);
    simulator = cluster.getSimulator();
    coordinators.addAll(cluster.getNodes());
    coordinators.stream()
        .flatMap(node -> node.getClusterNode().getShardService().getReplicas().stream())
        .forEach(
            replica -> ((MemoryEngine) replica.getStateMachine().getEngine()).disableDeferrals());
    cluster.getNetwork().setMinDelay(Duration.ofMillis(1));
    cluster
        .getNetwork()
        .addListener(
            message -> {
              sentTypeNames.add(message.typeName());
              if (message.typeName().equals(AggregationMessages.AGGREGATE.name())) {
                aggregatorHosts.add(message.toHost());
              }
            });
  }

  /** Resets the counts of messages, and returns the sorted latencies of the bulk requests in ms. */
  private List<Long> sendBulks(int bulksPerSecond, Duration period) {
    sentTypeNames.clear();
    aggregatorHosts.clear();
    List<Long> latencyMillis = new ArrayList<>();
    List<WriteOutcome> outcomes = new ArrayList<>();
    long requestCount = bulksPerSecond * period.toMillis() / 1000;
    for (int i = 0; i < requestCount; i++) {
      long startNanos = simulator.getNowNanos();
      var _ =
          coordinators
              .get(bulkCount % coordinators.size())
              .getClusterNode()
              .getWriteCoordinator()
              .write(createBulk(), Duration.ofSeconds(30))
              .thenAccept(
                  bulkOutcomes -> {
                    outcomes.addAll(bulkOutcomes);
                    latencyMillis.add(
                        Duration.ofNanos(simulator.getNowNanos() - startNanos).toMillis());
                  });
      simulator.runFor(period.dividedBy(requestCount));
    }
    simulator.waitUntil(() -> latencyMillis.size() == requestCount);
    assertThat(outcomes).allMatch(outcome -> outcome instanceof WriteOutcome.Success);
    Collections.sort(latencyMillis);
    return latencyMillis;
  }

  private List<WriteRequest> createBulk() {
    int firstValue = BULK_SIZE * bulkCount++;
    return IntStream.range(firstValue, firstValue + BULK_SIZE)
        .mapToObj(
            value ->
                new WriteRequest(
                    SimulatedCluster.INDEX_NAME,
                    "id-" + value % ID_COUNT,
                    new WriteAction.Index(Listing.createSource(value, null)),
                    WriteCondition.NONE))
        .toList();
  }

  private int countBatchMessages() {
    return (int) sentTypeNames.stream().filter(name -> name.startsWith("shard.write")).count();
  }
}
