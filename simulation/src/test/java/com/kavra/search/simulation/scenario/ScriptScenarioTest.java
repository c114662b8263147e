package com.kavra.search.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.search.get.GetRequest;
import com.kavra.search.cluster.search.get.GetResult;
import com.kavra.search.cluster.write.WriteCoordinator;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.ShardId;
import com.kavra.search.model.cluster.ShardInfo;
import com.kavra.search.model.document.WriteAction;
import com.kavra.search.model.document.WriteCondition;
import com.kavra.search.model.document.WriteOutcome;
import com.kavra.search.model.document.WriteRequest;
import com.kavra.search.model.document.WriteResult;
import com.kavra.search.replication.simulated.Simulator;
import com.kavra.search.simulation.cluster.SimulatedCluster;
import com.kavra.search.simulation.cluster.SimulatedNode;
import com.kavra.search.simulation.cluster.SimulationSettings;
import com.kavra.search.simulation.engine.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A script is not idempotent, so its result shows any write that applies twice or is lost. */
final class ScriptScenarioTest {
  private static final String INDEX = SimulatedCluster.INDEX_NAME;
  private static final int CLIENT_COUNT = 64;
  private static final int INITIAL_STOCK = Integer.getInteger("kavra.script.stock", 4_000);

  private static final WriteRequest DECREMENT =
      createScriptRequest(
          "if (ctx._source.value > 0) { ctx._source.value-- } else { ctx.op = 'none' }");

  private final List<Long> acknowledgedVersions = new ArrayList<>();
  private final List<KavraException> errors = new ArrayList<>();
  private int finishedClientCount;

  static LongStream listSeeds() {
    return LongStream.range(0, 3L * Integer.getInteger("kavra.scenario.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyDecrementAppliesOnceWhileLeadersCrashAndThePartitionMoves(long seed) {
    SimulatedCluster cluster = SimulatedCluster.start(seed, 6, SimulationSettings.DEFAULT);
    Simulator simulator = cluster.getSimulator();
    cluster.createIndex(2, 2);
    NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.executeBulk(
        NodeClient.createIndexRequest(INDEX, "lamp", "{'value':" + INITIAL_STOCK + "}"));
    PartitionId partition = new PartitionId(0, cluster.getIndex().computeSlot("lamp"));
    cluster.getNetwork().setDuplicates(0.05, "shard.write"::equals);
    IntStream.range(0, CLIENT_COUNT).forEach(_ -> decrementUntilSoldOut(client));

    Set<ShardId> owners = new HashSet<>();
    int crashCount = 0;
    while (finishedClientCount < CLIENT_COUNT) {
      ShardId owner =
          cluster.getNewestMap().getRouting(cluster.getIndex().id()).findShard(partition);
      ShardId target =
          cluster.getNewestMap().getShards().stream()
              .map(ShardInfo::id)
              .filter(id -> !id.equals(owner))
              .findFirst()
              .orElseThrow();
      owners.add(owner);
      var _ = client.getAdmin().startMove(INDEX, partition, target);
      simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(1000)));
      SimulatedNode leader =
          cluster
              .findLeader(simulator.getRandom().nextBoolean() ? owner : target)
              .orElse(client.node());
      if (!leader.equals(client.node())) {
        leader.crash();
        crashCount++;
        simulator.runFor(Duration.ofMillis(simulator.getRandom().nextInt(3000)));
        leader.ensureRunning();
        simulator.runFor(Duration.ofSeconds(2));
      }
    }

    assertThat(errors).isEmpty();
    assertThat(owners).hasSize(2);
    assertThat(crashCount).isPositive();
    assertThat(acknowledgedVersions.stream().sorted().toList())
        .isEqualTo(LongStream.rangeClosed(2, INITIAL_STOCK + 1).boxed().toList());
    assertThat(readStock(client)).isZero();
  }

  @Test
  void scriptAppliesOnceAfterItsSessionHasExpired() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 4, SimulationSettings.DEFAULT);
    cluster.createIndex(1, 1);
    NodeClient client = NodeClient.connectOutsideMetadataGroup(cluster);
    client.executeBulk(NodeClient.createIndexRequest(INDEX, "lamp", "{'value':5}"), DECREMENT);
    cluster
        .getSimulator()
        .runFor(SimulationSettings.DEFAULT.shard().sessionIdleTimeout().multipliedBy(3));

    assertThat(client.executeBulk(DECREMENT)).containsExactly(200);
    assertThat(readStock(client)).isEqualTo(3);
  }

  @Test
  void scriptIsRefusedUntilTheUpgradeIsFinalized() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1, 3, SimulationSettings.DEFAULT.withFeatureVersion(FeatureVersion.V3));
    cluster.createIndex(1, 1);
    NodeClient client = NodeClient.connectToController(cluster);
    client.executeBulk(NodeClient.createIndexRequest(INDEX, "lamp", "{'value':5}"));
    WriteAction returningUpdate =
        new WriteAction.Update(
            Listing.createSource(9, null),
            null,
            /* detectNoop= */ true,
            /* defersLaterWrites= */ false,
            /* returnsSource= */ true);

    assertThat(
            cluster
                .getSimulator()
                .waitFor(
                    client.startBulk(
                        DECREMENT,
                        new WriteRequest(INDEX, "lamp", returningUpdate, WriteCondition.NONE))))
        .map(outcome -> ((WriteOutcome.Failure) outcome).error().getMessage())
        .allMatch(message -> message.contains("in an update needs feature version 4"));

    var _ = client.getAdmin().finalizeUpgrade();
    cluster
        .getSimulator()
        .waitUntil(() -> cluster.getIndex().schema().featureVersion() == FeatureVersion.LATEST);
    assertThat(client.executeBulk(DECREMENT)).containsExactly(200);
    assertThat(readStock(client)).isEqualTo(4);
  }

  private void decrementUntilSoldOut(NodeClient client) {
    Simulator simulator = client.cluster().getSimulator();
    var _ =
        client
            .node()
            .getClusterNode()
            .getWriteCoordinator()
            .write(List.of(DECREMENT), WriteCoordinator.DEFAULT_TIMEOUT)
            .thenAccept(
                outcomes -> {
                  switch (outcomes.getFirst()) {
                    case WriteOutcome.Success success
                        when success.result() == WriteResult.UPDATED -> {
                      acknowledgedVersions.add(success.version());
                      simulator.schedule(
                          Duration.ofMillis(simulator.getRandom().nextInt(400)),
                          () -> decrementUntilSoldOut(client));
                      return;
                    }
                    case WriteOutcome.Success _ -> {}
                    case WriteOutcome.Failure(KavraException error) -> errors.add(error);
                  }
                  finishedClientCount++;
                });
  }

  private static long readStock(NodeClient client) {
    List<GetResult> results =
        client
            .cluster()
            .getSimulator()
            .waitFor(
                client.getSearchService().getDocuments(List.of(new GetRequest(INDEX, "lamp"))));
    return Listing.readValue(((GetResult.Found) results.getFirst()).source());
  }

  private static WriteRequest createScriptRequest(String source) {
    return NodeClient.createScriptRequest(INDEX, "lamp", source);
  }
}
